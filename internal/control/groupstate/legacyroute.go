package groupstate

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// ObserveLegacySteps lets exports relate the keys of a name to its passes, for the creations in an applied entry of format 2 or 3.
// Those formats store the two under unrelated hashes.
func (s *State) ObserveLegacySteps(entry Entry) {
	if entry.Format < 2 || entry.Format > 3 || s.topology == nil {
		return
	}
	if s.legacySteps == nil {
		s.legacySteps = map[RequestKey]RequestKey{}
	}
	for _, command := range entry.Commands {
		if command.Request == nil || command.Request.Operation != auth.CreateKey {
			continue
		}
		unlabelled, _ := command.Request.RemoveLabel(s.topology)
		for _, name := range []*auth.Request{command.Request, unlabelled} {
			if name != nil {
				route := name.GetRoute()
				s.legacySteps[getPlacementKey(name, route.BatchIndex, encodeStep(route.Step))] = getPlacementKey(name, route.BatchIndex, finalStep)
			}
		}
	}
}

// addLegacySteps gives each of items the observed steps that concern its placements.
func (s *State) addLegacySteps(items []exportedKeys) {
	passes := map[RequestKey][]RequestKey{}
	for pass, name := range s.legacySteps {
		// The branch has the keys at a step that it has not passed on.
		if s.Placements[pass] == nil {
			passes[name] = append(passes[name], pass)
		}
	}
	for i, item := range items {
		items[i].LegacySteps = map[RequestKey]RequestKey{}
		for key := range item.Placements {
			for _, pass := range append(slices.Clip(passes[key]), key) {
				if name, isObserved := s.legacySteps[pass]; isObserved {
					items[i].LegacySteps[pass] = name
				}
			}
		}
	}
}
