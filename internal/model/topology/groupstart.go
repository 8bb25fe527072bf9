package topology

import "github.com/dilmun-keyvault/dilmun/internal/model/seat"

// GroupStarts holds one byte per group of a logged topology: 1 if the log has recorded the group's start, and otherwise 0.
type GroupStarts string

// HasStarted is false for a group that s does not cover.
func (s GroupStarts) HasStarted(group int) bool { return group < len(s) && s[group] == 1 }

// IsUnstarted reports whether group has no key, and will adopt s before its first one. receipts are from distinct members of the root.
func (s *Signed) IsUnstarted(group int, receipts []Receipt) bool {
	count := 0
	for _, receipt := range receipts {
		if receipt.HasLogged(s) && group < len(receipt.GroupStarts) && !receipt.GroupStarts.HasStarted(group) {
			count++
		}
	}
	return s.Groups[group].RecordsStart && group != int(s.Root.Group) && count >= seat.Threshold
}
