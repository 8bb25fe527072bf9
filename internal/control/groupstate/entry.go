package groupstate

import (
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// MaxCommandCount bounds the commands of one entry.
const MaxCommandCount = 512

// Entry is the content of one log entry. The record is applied first.
type Entry struct {
	Format   int       `cbor:"1,keyasint"`
	Record   *Record   `cbor:"2,keyasint,omitempty"`
	Commands []Command `cbor:"3,keyasint,omitempty"`
}

// Command has exactly one field set. Each carries its own authorization.
type Command struct {
	// Topology is a signed topology document.
	Topology  []byte        `cbor:"1,keyasint,omitempty"`
	Tick      []Report      `cbor:"2,keyasint,omitempty"`
	Request   *auth.Request `cbor:"3,keyasint,omitempty"`
	Rotation  *Rotation     `cbor:"4,keyasint,omitempty"`
	Rejoin    *Rejoin       `cbor:"5,keyasint,omitempty"`
	Freeze    *Freeze       `cbor:"6,keyasint,omitempty"`
	Repaired  *Repaired     `cbor:"7,keyasint,omitempty"`
	KeyOrigin *KeyOrigin    `cbor:"20,keyasint,omitempty"`
}

// EncodeEntry returns the data of an entry. The record may be nil.
func EncodeEntry(record *Record, commands []Command) []byte {
	return codec.Marshal(Entry{Format: formatVersion, Record: record, Commands: commands})
}

// DecodeEntry decodes untrusted data. Raft's empty entries decode as empty.
func DecodeEntry(data []byte) (Entry, error) {
	var entry Entry
	if len(data) == 0 {
		return entry, nil
	}
	if err := codec.Unmarshal(data, &entry); err != nil {
		return Entry{}, fmt.Errorf("decode log entry: %w", err)
	}
	if entry.Format < firstFormatVersion || entry.Format > formatVersion || len(entry.Commands) > MaxCommandCount {
		return Entry{}, fmt.Errorf("log entry has format %d and %d commands, expected format %d to %d and at most %d",
			entry.Format, len(entry.Commands), firstFormatVersion, formatVersion, MaxCommandCount)
	}
	if entry.Record != nil {
		entry.Record.isLegacy = entry.Format < 3
	}
	for _, command := range entry.Commands {
		if command.Rotation != nil {
			command.Rotation.isLegacy = entry.Format < 3
		}
	}
	return entry, nil
}

// HasCurrentFormat reports whether data is an entry that ends the rules of all earlier formats.
func HasCurrentFormat(data []byte) bool {
	entry, _ := DecodeEntry(data) // A malformed entry is empty.
	return entry.Format == formatVersion
}

// HasCurrentFormat reports whether the rules of all earlier formats have ended.
func (s *State) HasCurrentFormat() bool { return s.Format == formatVersion }

// ApplyEntry applies the entry at s.Index+1. logHash is the log's running hash after it.
func (s *State) ApplyEntry(data []byte, logHash [32]byte) Effects {
	s.Index++
	s.effects = Effects{}
	run := func(change func(), err error) {
		if err != nil {
			s.effects.Errors = append(s.effects.Errors, err)
			return
		}
		change()
	}
	entry, err := DecodeEntry(data)
	run(func() {}, err)
	if s.Format < 3 && entry.Format >= 3 {
		s.Format3Index = s.Index
	}
	s.Format = max(s.Format, entry.Format)
	s.entryFormat = s.Format
	if entry.Record != nil {
		run(s.prepareRecord(entry.Record))
	}
	for i := range entry.Commands {
		recordChange := s.observeRequest(entry.Commands[i].Request)
		run(s.prepareCommand(&entry.Commands[i]))
		recordChange()
	}
	s.applyRoster(s.advanceRoster(s.Roster, entry, logHash))
	s.entryFormat = 0
	return s.effects
}

// isEntryBefore reports whether ApplyEntry is applying an entry of an earlier format. Some
// members applied it with that format's rules, so the others must as well.
func (s *State) isEntryBefore(format int) bool { return s.entryFormat != 0 && s.entryFormat < format }

// CheckCommand returns the error that ApplyEntry would report for a command, and changes nothing.
func (s *State) CheckCommand(command *Command) error {
	_, err := s.prepareCommand(command)
	return err
}

// CheckRecord returns the error that ApplyEntry would report for a record, and changes nothing.
func (s *State) CheckRecord(record *Record) error {
	_, err := s.prepareRecord(record)
	return err
}

// prepareCommand validates a command and returns the function that applies it.
func (s *State) prepareCommand(command *Command) (func(), error) {
	switch {
	case len(command.Topology) > 0:
		return s.prepareTopology(command.Topology)
	case command.Rotation != nil:
		// applyRoster makes the change.
		return func() {}, s.verifyRotation(command.Rotation, &s.Roster)
	case s.topology == nil:
		return nil, errors.New("the log has no topology yet")
	case len(command.Tick) > 0:
		return s.prepareTick(command.Tick)
	case command.Request != nil:
		return s.prepareRequest(command.Request)
	case command.Rejoin != nil:
		return s.prepareRejoin(command.Rejoin)
	case command.Freeze != nil:
		return s.prepareFreeze(command.Freeze)
	case command.Repaired != nil:
		return s.prepareRepaired(command.Repaired)
	case command.KeyOrigin != nil:
		return s.prepareKeyOrigin(command.KeyOrigin)
	}
	return nil, errors.New("empty command")
}

// AdvanceRoster returns the roster after an entry. It reads only the constant
// parts of s, so members can sign the result before they apply the entry.
func (s *State) AdvanceRoster(before roster.Roster, data []byte, logHash [32]byte) roster.Roster {
	entry, _ := DecodeEntry(data) // A malformed entry is empty.
	return s.advanceRoster(before, entry, logHash)
}
