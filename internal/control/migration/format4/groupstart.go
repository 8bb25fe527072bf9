package format4

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// prepareGroupStart needs no signature, because a false record only makes orders wait for that group.
func (s *State) prepareGroupStart(data []byte) (func(), error) {
	var group uint16
	if err := codec.Unmarshal(data, &group); err != nil {
		return nil, err
	}
	if s.Scope.Group != 0 || int(group) >= len(s.topology.Groups) || slices.Contains(s.StartedGroups, group) {
		return nil, fmt.Errorf("group start: group %d is unknown or has started, or this is not the log of group 0", group)
	}
	return func() { s.StartedGroups = append(s.StartedGroups, group) }, nil
}

// assumeGroupStarts follows a recovery order, which may have given up the record of any group's start.
func (s *State) assumeGroupStarts(next *topology.Topology) {
	for group := range uint16(len(next.Groups)) {
		if s.Scope.Group == 0 && next.Groups[group].RecordsStart && !slices.Contains(s.StartedGroups, group) {
			s.StartedGroups = append(s.StartedGroups, group)
		}
	}
}
