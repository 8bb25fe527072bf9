package topology

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// GroupStarts holds one byte per group of a logged topology: 1 if the log has recorded the group's start, and otherwise 0.
type GroupStarts string

// HasStarted is false for a group that s does not cover.
func (s GroupStarts) HasStarted(group int) bool { return group < len(s) && s[group] == 1 }

// IsUnstarted reports whether group has no key, and will adopt t before its first one. receipts are from
// distinct members of group 0, for t or a successor. It is false once t has an order that the group itself must apply.
// A readmission or a withdrawn replacement is none, because it refuses no machine.
func (t *Topology) IsUnstarted(group int, receipts []Receipt) bool {
	entry := &t.Groups[group]
	hasOrder := slices.ContainsFunc(entry.Members[:], func(member Member) bool {
		if member.Replacement.IsWithdrawn {
			member.Replacement = Replacement{}
		}
		return member != Member{Zone: member.Zone, PeerAddress: member.PeerAddress, APIAddress: member.APIAddress, ReadmitSerial: member.ReadmitSerial}
	})
	count := 0
	for _, receipt := range receipts {
		if receipt.IsLogged && group < len(receipt.GroupStarts) && !receipt.GroupStarts.HasStarted(group) {
			count++
		}
	}
	return entry.RecordsStart && !hasOrder && entry.KeyRestore == nil && entry.Recovery.Serial == 0 && count >= seat.Threshold
}
