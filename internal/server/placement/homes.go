package placement

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// findEarlierPlacement returns the step to the keys that a name got under another number of home groups, or nil.
// step is its first one, and this group's own decision on that prevails.
//
// An undecided name needs the lists of all groups of release 51e2c67. Their digest covers
// the number of home groups, so a group that counts more than another decides no name.
func (s *Service) findEarlierPlacement(ctx context.Context, step, name *auth.Request) (*decision, error) {
	route := step.GetRoute()
	listPlacements := func() ([]groupstate.Format1Creation, error) {
		return s.searchFormat1Lists(ctx, route.Group, groupstate.HashPlacement(name, route.BatchIndex))
	}
	if s.hasFormat1Lists() {
		if placements, err := listPlacements(); len(placements) == 0 && err == nil {
			return nil, nil
		}
	}
	options := step.StepOptions
	options.IsQuery = true
	if reply, err := s.config.Backend.Submit(ctx, step.WithStepOptions(options)); err != nil || !reply.Flags.IsOpen {
		return nil, err
	}
	placements, err := listPlacements()
	if len(placements) == 0 || err != nil {
		return nil, err
	}
	return &decision{route: auth.Route{Group: placements[0].Group, Step: 1, BatchIndex: route.BatchIndex, BatchSize: route.BatchSize}}, nil
}

// hasFormat1Lists reports whether this home group's lists of all other groups are in memory.
func (s *Service) hasFormat1Lists() bool {
	current := s.config.Backend.GetTopology()
	for group := range uint16(current.CountOldestGroups()) {
		if _, isCached := s.format1Lists.getEntry(s.getFormat1Key(format1Query{Group: group, Home: s.config.Group})); !isCached && group != s.config.Group {
			return false
		}
	}
	return true
}
