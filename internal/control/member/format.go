package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// These methods tell the log on which side of the format barrier an entry is. See package migration.

func (h host) HasCurrentFormat(data []byte) bool { return migration.HasCurrentFormat(data) }

func (h host) IsPastBarrier(index uint64) bool {
	return h.m.state.HasCurrentFormat() || h.hasUnappliedEntry(index, migration.HasCurrentFormat)
}

func (h host) EndsInEarlierFormat(index uint64) bool {
	// Each election adds an empty entry.
	return !h.IsPastBarrier(index) && h.hasUnappliedEntry(index, func(data []byte) bool { return len(data) > 0 })
}

// hasUnappliedEntry reports whether a stored entry after the state and through index matches.
func (h host) hasUnappliedEntry(index uint64, matches func(data []byte) bool) bool {
	for ; index > h.m.state.Index; index-- {
		if matches(h.m.store.GetEntry(index).Data) {
			return true
		}
	}
	return false
}

func (h host) AdvanceRoster(before roster.Roster, data []byte, logHash [32]byte, isPastBarrier bool) roster.Roster {
	return h.m.applier.AdvanceRoster(before, data, logHash, isPastBarrier)
}
