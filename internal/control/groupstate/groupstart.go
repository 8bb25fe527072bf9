package groupstate

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// prepareGroupStart needs no signature, because a false record only makes orders wait for that group.
func (s *State) prepareGroupStart(group uint16) (func(), error) {
	if s.Scope.Group != s.topology.Root.Group || int(group) >= len(s.topology.Groups) || slices.Contains(s.StartedGroups, group) {
		return nil, fmt.Errorf("group start: group %d is unknown or has started, or this is not the root's log", group)
	}
	return func() { s.StartedGroups = append(s.StartedGroups, group) }, nil
}

// assumeGroupStarts follows a recovery order or a move of the root, either of which may have given up the record of any group's start.
func (s *State) assumeGroupStarts(next *topology.Topology) {
	for group := range uint16(len(next.Groups)) {
		if s.Scope.Group == next.Root.Group && next.Groups[group].RecordsStart && !slices.Contains(s.StartedGroups, group) {
			s.StartedGroups = append(s.StartedGroups, group)
		}
	}
}

// GetGroupStarts returns an empty result outside the root.
func (s *State) GetGroupStarts() topology.GroupStarts {
	if s.topology == nil || s.Scope.Group != s.topology.Root.Group {
		return ""
	}
	starts := make([]byte, topology.MaxGroupCount)
	for _, group := range s.StartedGroups {
		starts[group%topology.MaxGroupCount] = 1
	}
	return topology.GroupStarts(starts[:len(s.topology.Groups)])
}
