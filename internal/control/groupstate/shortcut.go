package groupstate

import (
	"cmp"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// shortcutKind separates the records with which a home group points straight at the group of a name's keys.
type shortcutKind string

// routeShortcut replaces a route through a third group. Package format1 has the other kinds.
const routeShortcut shortcutKind = "route"

// getKey returns the key of the shortcut to the placement whose key is keysKey.
func (kind shortcutKind) getKey(keysKey RequestKey) RequestKey {
	digest := codec.ComputeDigest("shortcut-key", kind, keysKey)
	return RequestKey(digest[:])
}

func (s *State) findShortcut(kind shortcutKind, keysKey RequestKey) *Placement {
	return s.Placements.Find(kind.getKey(keysKey))
}

func (s *State) setShortcut(kind shortcutKind, keysKey RequestKey, group uint16) {
	s.SetPlacement(kind.getKey(keysKey), &Placement{Outcome: Outcome{BodyDigest: keysKey, Index: s.Index}, NextGroup: group, IsShortcut: true})
}

// findFirstStep returns the home group's decision on a name, or nil.
func (s *State) findFirstStep(name *auth.Request, batchIndex uint32) *Placement {
	recorded, keysKey := s.locateRecordedStep(name, batchIndex, 0)
	if kind := s.GetFormat1Group().SelectShortcut(name, keysKey, recorded != nil); kind != "" {
		return s.findShortcut(shortcutKind(kind), keysKey)
	}
	if recorded == nil || recorded.hasKeys() || name.StepOptions.SkipsShortcut {
		return recorded
	}
	return cmp.Or(s.findShortcut(routeShortcut, keysKey), recorded)
}

// findShortcutDecision returns nil if the route of the request's name has yet to get a shortcut.
func (s *State) findShortcutDecision(request *auth.Request) *Decision {
	first := s.findFirstStep(request.SplitNames()[0], request.GetRoute().BatchIndex)
	if first == nil || !first.IsShortcut {
		return nil
	}
	return &Decision{Index: first.Outcome.Index, Outcome: &first.Outcome, NextGroup: first.NextGroup, Flags: StepFlags{IsShortcut: true}}
}

// prepareShortcut rejects nothing, because the request itself has its answer.
func (s *State) prepareShortcut(request *auth.Request) (func(), error) {
	if err := cmp.Or(request.ValidateStep(s.topology), s.checkEndorsement(request)); err != nil {
		return nil, errors.New("shortcut: " + err.Error())
	}
	names, route := request.SplitNames(), request.GetRoute()
	if pass := s.findRecordedStep(names[0], route.BatchIndex, 0); len(names) > 1 || route.Step > 0 || pass == nil || pass.hasKeys() {
		return nil, errors.New("shortcut: the step is not the first of one name that this group has passed on")
	}
	keysKey := getPlacementKey(names[0], route.BatchIndex, finalStep)
	return func() { s.setShortcut(routeShortcut, keysKey, route.NextGroup) }, nil
}
