package format4

import (
	"errors"
	"fmt"
	"slices"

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

// Command has exactly one field set, apart from RecoversKeys. Each carries its own authorization.
type Command struct {
	// Topology is a signed topology document.
	Topology  []byte        `cbor:"1,keyasint,omitempty"`
	Tick      []Report      `cbor:"2,keyasint,omitempty"`
	Request   *auth.Request `cbor:"3,keyasint,omitempty"`
	Rotation  *Rotation     `cbor:"4,keyasint,omitempty"`
	Rejoin    *Rejoin       `cbor:"5,keyasint,omitempty"`
	Fence     *Fence        `cbor:"6,keyasint,omitempty"`
	Repaired  *Repaired     `cbor:"7,keyasint,omitempty"`
	KeyOrigin *KeyOrigin    `cbor:"20,keyasint,omitempty"`
	// ShareClaim is decoded only when it is applied, because the formats before 4 ignore this key whatever its type.
	ShareClaim codec.RawMessage `cbor:"70,keyasint,omitzero"`
	// RecoversKeys, whatever its value, limits Topology to its key recovery for the present roster. The formats before 4 ignore it.
	RecoversKeys codec.RawMessage `cbor:"71,keyasint,omitzero"`
	// GroupStart is a group's number, and is decoded like ShareClaim.
	GroupStart codec.RawMessage `cbor:"90,keyasint,omitzero"`

	// isBeforeFormat4 is set by DecodeEntry. Unlike State.Format, it is known to a member that signs the roster after the entry.
	isBeforeFormat4 bool
}

// IsKeyRecovery reports whether the command is a result of NewKeyRecovery.
func (c Command) IsKeyRecovery() bool {
	return len(c.Topology) > 0 && len(c.RecoversKeys) > 0 && !c.isBeforeFormat4
}

// DecodeEntry decodes untrusted data. Raft's empty entries decode as empty.
func DecodeEntry(data []byte) (Entry, error) {
	var entry Entry
	if len(data) == 0 {
		return entry, nil
	}
	if err := unmarshalEntry(data, &entry); err != nil {
		return Entry{}, fmt.Errorf("decode log entry: %w", err)
	}
	if entry.Format < firstFormatVersion || entry.Format > formatVersion || len(entry.Commands) > MaxCommandCount {
		return Entry{}, fmt.Errorf("log entry has format %d and %d commands, expected format %d to %d and at most %d",
			entry.Format, len(entry.Commands), firstFormatVersion, formatVersion, MaxCommandCount)
	}
	if entry.Record != nil {
		entry.Record.isLegacy = entry.Format < formatWithKeyTweaks
	}
	for i, command := range entry.Commands {
		entry.Commands[i].isBeforeFormat4 = entry.Format < formatWithShareClaims
		if command.Rotation != nil {
			command.Rotation.isLegacy = entry.Format < formatWithKeyTweaks
		}
		if entry.Format < formatWithShareClaims && slices.ContainsFunc(command.Tick, func(report Report) bool { return report.hasFlag() }) {
			return Entry{}, fmt.Errorf("log entry of format %d has a report of format 4", entry.Format)
		}
	}
	return entry, nil
}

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
	if s.Format < formatWithKeyTweaks && entry.Format >= formatWithKeyTweaks {
		s.Format3Index = s.Index
	}
	if s.Format < formatWithShareClaims && entry.Format >= formatWithShareClaims {
		s.Format4Index = s.Index
		s.startDelayClock()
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
	s.applyRoster(s.advanceRoster(s.Roster, entry, logHash), len(entry.Commands) == 1 && entry.Commands[0].IsKeyRecovery())
	s.entryFormat = 0
	return s.effects
}

// isEntryBefore reports whether ApplyEntry is applying an entry of an earlier format. Some
// members applied it with that format's rules, so the others must as well.
func (s *State) isEntryBefore(format int) bool { return s.entryFormat != 0 && s.entryFormat < format }

// prepareCommand validates a command and returns the function that applies it.
func (s *State) prepareCommand(command *Command) (func(), error) {
	switch {
	case command.IsKeyRecovery():
		// applyRoster makes the change.
		_, err := s.parseTopology(command, s.Roster.Authority)
		return func() {}, err
	case len(command.Topology) > 0:
		return s.prepareTopology(command)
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
	case command.Fence != nil:
		return s.prepareFence(command.Fence)
	case command.Repaired != nil:
		return s.prepareRepaired(command.Repaired)
	case command.KeyOrigin != nil:
		return s.prepareKeyOrigin(command.KeyOrigin)
	case len(command.ShareClaim) > 0 && !s.isEntryBefore(formatWithShareClaims):
		return s.prepareShareClaim(command.ShareClaim)
	case len(command.GroupStart) > 0 && !s.isEntryBefore(formatWithShareClaims):
		return s.prepareGroupStart(command.GroupStart)
	}
	return nil, errors.New("empty command")
}

// AdvanceRoster returns the roster after an entry. It reads only the constant
// parts of s, so members can sign the result before they apply the entry.
func (s *State) AdvanceRoster(before roster.Roster, data []byte, logHash [32]byte) roster.Roster {
	entry, _ := DecodeEntry(data) // A malformed entry is empty.
	return s.advanceRoster(before, entry, logHash)
}
