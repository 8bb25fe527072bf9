package groupstate

import (
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// MaxCommandCount bounds the commands of one entry.
const MaxCommandCount = 512

// Entry is the content of one log entry. The record is applied first.
type Entry struct {
	Format   int       `cbor:"1,keyasint"`
	Record   *Record   `cbor:"2,keyasint,omitempty"`
	Commands []Command `cbor:"3,keyasint,omitempty"`
	// IsSnapshotPoint asks the members to sign the state after this entry. It changes no state.
	IsSnapshotPoint bool `cbor:"130,keyasint,omitempty"`
}

// Command has exactly one field set, apart from RecoversKeys. Each carries its own authorization.
type Command struct {
	// Topology is a signed topology document.
	Topology   []byte        `cbor:"1,keyasint,omitempty"`
	Tick       []Report      `cbor:"2,keyasint,omitempty"`
	Request    *auth.Request `cbor:"3,keyasint,omitempty"`
	Rotation   *Rotation     `cbor:"4,keyasint,omitempty"`
	Rejoin     *Rejoin       `cbor:"5,keyasint,omitempty"`
	Fence      *Fence        `cbor:"6,keyasint,omitempty"`
	Repaired   *Repaired     `cbor:"7,keyasint,omitempty"`
	KeyOrigin  *KeyOrigin    `cbor:"20,keyasint,omitempty"`
	ShareClaim *ShareClaim   `cbor:"70,keyasint,omitempty"`
	// RecoversKeys limits Topology to its key recovery for the present roster.
	RecoversKeys bool `cbor:"71,keyasint,omitempty"`
	// GroupStart is the number of an added group that may have keys from now on.
	GroupStart *uint16               `cbor:"90,keyasint,omitempty"`
	NamePage   *format1.EndorsedPage `cbor:"170,keyasint,omitempty"`
	// Candidate is an approved topology that awaits the root's certificate.
	Candidate []byte `cbor:"220,keyasint,omitempty"`
}

// NewKeyRecovery returns the command that applies the key recovery in a topology document, and none of its other orders.
func NewKeyRecovery(document []byte) Command {
	return Command{Topology: document, RecoversKeys: true}
}

// IsKeyRecovery reports whether the command is a result of NewKeyRecovery.
func (c Command) IsKeyRecovery() bool {
	return len(c.Topology) > 0 && c.RecoversKeys
}

// EncodeEntry returns the data of an entry. The record may be nil.
func EncodeEntry(record *Record, commands []Command) []byte {
	return codec.Marshal(Entry{Format: EntryFormat, Record: record, Commands: commands})
}

// EncodeSnapshotPoint is EncodeEntry for an entry with IsSnapshotPoint.
func EncodeSnapshotPoint(record *Record, commands []Command) []byte {
	return codec.Marshal(Entry{Format: EntryFormat, Record: record, Commands: commands, IsSnapshotPoint: true})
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
	if entry.Format != EntryFormat || len(entry.Commands) > MaxCommandCount {
		return Entry{}, fmt.Errorf("log entry has format %d and %d commands, expected format %d and at most %d",
			entry.Format, len(entry.Commands), EntryFormat, MaxCommandCount)
	}
	return entry, nil
}

func (e *Entry) listRequests() (requests []*auth.Request) {
	for _, command := range e.Commands {
		if command.Request != nil {
			requests = append(requests, command.Request)
		}
	}
	return requests
}

// HasCurrentFormat is false for the view of an earlier state, which lacks all names and requests.
func (s *State) HasCurrentFormat() bool { return s.Format >= EntryFormat }

// ApplyEntry applies the entry at s.Index+1. logHash is the log's running hash after it.
func (s *State) ApplyEntry(data []byte, logHash [32]byte) Effects {
	s.Index++
	s.effects, s.entryAnchor = Effects{}, keyring.SessionAnchor(logHash[:])
	run := func(change func(), err error) {
		if err != nil {
			s.effects.Errors = append(s.effects.Errors, err)
			return
		}
		change()
	}
	entry, err := DecodeEntry(data)
	if err != nil {
		if after, isBarrier := s.advanceRosterAtBarrier(s.Roster, data); isBarrier {
			s.crossBarrier(after)
			return s.effects
		}
	}
	if !s.storesImportOrigins() {
		entry.dropImportOrigins()
	}
	run(func() { s.effects.IsSnapshotPoint = entry.IsSnapshotPoint }, err)
	if entry.Record != nil {
		run(s.prepareRecord(entry.Record))
	}
	s.VerifyRequests(entry.listRequests())
	for i := range entry.Commands {
		recordChange := s.observeRequest(entry.Commands[i].Request)
		run(s.prepareCommand(&entry.Commands[i]))
		recordChange()
	}
	s.completeCreations()
	s.applyRoster(s.advanceRoster(s.Roster, entry, logHash), len(entry.Commands) == 1 && entry.Commands[0].IsKeyRecovery())
	s.advanceOverview(&entry)
	return s.effects
}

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
	case command.IsKeyRecovery():
		// applyRoster makes the change.
		_, err := s.parseTopology(command, s.Roster.Authority, &s.Roster)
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
	case command.NamePage != nil:
		return s.prepareNamePage(command.NamePage)
	case command.Rejoin != nil:
		return s.prepareRejoin(command.Rejoin)
	case command.Fence != nil:
		return s.prepareFence(command.Fence)
	case command.Repaired != nil:
		return s.prepareRepaired(command.Repaired)
	case command.KeyOrigin != nil:
		return s.prepareKeyOrigin(command.KeyOrigin)
	case command.ShareClaim != nil:
		return s.prepareShareClaim(command.ShareClaim)
	case len(command.Candidate) > 0:
		return s.prepareCandidate(command.Candidate)
	case command.GroupStart != nil:
		return s.prepareGroupStart(*command.GroupStart)
	}
	return nil, errors.New("empty command")
}

// AdvanceRoster returns the roster after an entry. It reads only the constant
// parts of s, so members can sign the result before they apply the entry.
func (s *State) AdvanceRoster(before roster.Roster, data []byte, logHash [32]byte) roster.Roster {
	entry, err := DecodeEntry(data)
	if err != nil {
		after, _ := s.advanceRosterAtBarrier(before, data)
		return after
	}
	return s.advanceRoster(before, entry, logHash)
}
