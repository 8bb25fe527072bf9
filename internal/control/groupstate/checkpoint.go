package groupstate

import (
	"math"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// maxCheckpointCount bounds State.Checkpoints. A further one replaces the last.
const maxCheckpointCount = 64

// LoggedCheckpoint is a checkpoint of the group in a logged topology.
type LoggedCheckpoint struct {
	_      struct{} `cbor:",toarray"`
	Roster roster.Roster
	// Index is not before the entry that made Roster. It is math.MaxUint64 if an earlier format has logged the checkpoint.
	Index uint64
}

// GetRetainedCheckpoint returns the last checkpoint that precedes every entry that a member needs, as far as the state knows one.
// It authenticates the certificates that are kept for absent members, and nothing else: its keys may have been stolen since.
func (s *State) GetRetainedCheckpoint() LoggedCheckpoint {
	switch {
	case len(s.Checkpoints) > 0:
		return s.Checkpoints[0]
	case s.topology == nil:
		return LoggedCheckpoint{Index: math.MaxUint64}
	}
	return newLoggedCheckpoint(s.topology.Groups[s.Scope.Group].Checkpoint, math.MaxUint64)
}

func newLoggedCheckpoint(members roster.Roster, index uint64) LoggedCheckpoint {
	if members.Authority = (roster.Authority{}); members.Version == 0 {
		index = 0
	}
	return LoggedCheckpoint{Roster: members, Index: index}
}

// recordCheckpoint runs before next replaces the logged topology.
func (s *State) recordCheckpoint(next *topology.Topology) {
	checkpoint := next.Groups[s.Scope.Group].Checkpoint
	if s.topology == nil || s.topology.Groups[s.Scope.Group].Checkpoint == checkpoint {
		return
	}
	if len(s.Checkpoints) == 0 {
		s.Checkpoints = []LoggedCheckpoint{s.GetRetainedCheckpoint()}
	}
	s.Checkpoints = append(s.Checkpoints[:min(len(s.Checkpoints), maxCheckpointCount-1)], newLoggedCheckpoint(checkpoint, s.Index))
}

// forgetCheckpoints runs in a tick, after its reports.
func (s *State) forgetCheckpoints() {
	for len(s.Checkpoints) > 1 && s.Checkpoints[1].Index <= s.GetCompactionIndex() {
		s.Checkpoints = s.Checkpoints[1:]
	}
}
