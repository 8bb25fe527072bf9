// Package migration applies a log that may begin in the formats 1 to 4. No other package knows their rules.
//
// Start with Applier. The barrier is the first entry of groupstate.EntryFormat. Package format4 applies the entries
// before it, convert.go converts their state, and package groupstate applies the rest. The conversion writes
// nothing, so a restart repeats it from the stored snapshot.
package migration

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// Applier is the only writer of a member's state.
type Applier struct {
	// State keeps its address. Before the barrier it is a read-only view without names and requests, whose HasCurrentFormat is false.
	State *groupstate.State
	// UpgradeIndex is the last entry that an earlier release has applied on this member. No entry through it
	// is the barrier, although a corrupt leader may have logged one that now decodes as such.
	UpgradeIndex uint64
	// earlier is nil from the barrier on.
	earlier *format4.State
}

// New returns the applier of an empty log. That log may turn out to begin in any format.
func New(scope roster.Scope, genesis roster.Roster, operatorKey roster.Key) *Applier {
	return newEarlierApplier(format4.New(scope, genesis, operatorKey), operatorKey)
}

func newEarlierApplier(earlier *format4.State, operatorKey roster.Key) *Applier {
	a := &Applier{State: groupstate.New(earlier.Scope, earlier.Roster, operatorKey), earlier: earlier}
	convertView(earlier, a.State)
	return a
}

// ApplyEntry applies the entry at State.Index+1. logHash is the log's running hash after it.
func (a *Applier) ApplyEntry(data []byte, logHash [32]byte) groupstate.Effects {
	if a.earlier != nil && a.State.Index >= a.UpgradeIndex && HasCurrentFormat(data) {
		a.CrossBarrier()
	}
	if a.earlier == nil {
		return a.State.ApplyEntry(data, logHash)
	}
	effects := a.earlier.ApplyEntry(data, logHash)
	convertView(a.earlier, a.State)
	return convertEffects(effects)
}

// CrossBarrier converts the state, unless that has happened. Only a reader at the end of a log may call it without a barrier entry.
func (a *Applier) CrossBarrier() {
	if a.earlier != nil {
		convertState(a.earlier, a.State)
		a.earlier = nil
	}
}

// VerifyAhead is groupstate.State.VerifyAhead for the entries on the present side of the barrier.
func (a *Applier) VerifyAhead(entries [][]byte) {
	if a.earlier != nil {
		a.earlier.VerifyAhead(entries)
	} else {
		a.State.VerifyAhead(entries)
	}
}

// AdvanceRoster returns the roster after an entry, which may be ahead of the state. isPastBarrier says whether
// that entry or an earlier one has the current format.
func (a *Applier) AdvanceRoster(before roster.Roster, data []byte, logHash [32]byte, isPastBarrier bool) roster.Roster {
	if isPastBarrier || a.earlier == nil {
		return a.State.AdvanceRoster(before, data, logHash)
	}
	return a.earlier.AdvanceRoster(before, data, logHash)
}
