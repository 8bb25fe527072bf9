package groupstate

import (
	"cmp"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// shortcutKind separates the records with which a home group points straight at the group of a name's keys.
type shortcutKind string

const (
	// routeShortcut replaces a route through a third group.
	routeShortcut shortcutKind = "route"
	// format1Shortcut is for a request ID that got its keys in log format 1, whose client chose the group.
	format1Shortcut shortcutKind = "format-1"
	// formerHomeShortcut is for a name that got its keys under another number of home groups.
	formerHomeShortcut shortcutKind = "former-home"
)

// getKey returns the key of the shortcut to the placement whose key is keysKey.
func (kind shortcutKind) getKey(keysKey RequestKey) RequestKey {
	digest := codec.ComputeDigest("shortcut-key", kind, keysKey)
	return RequestKey(digest[:])
}

func (s *State) newShortcut(keysKey RequestKey, group uint16) *Placement {
	return &Placement{Outcome: Outcome{BodyDigest: keysKey, Index: s.Index}, NextGroup: group, IsShortcut: true}
}

// findFirstStep returns the home group's decision on a name, or nil. Keys of format 1 prevail over
// the steps that it has recorded, and those prevail over keys under another number of home groups.
func (s *State) findFirstStep(name *auth.Request, batchIndex uint32) *Placement {
	recorded, keysKey := s.locateRecordedStep(name, batchIndex, 0)
	if s.convertsNames() {
		if shortcut := s.findFormat1Shortcut(name, keysKey); shortcut != nil {
			return shortcut
		} else if recorded == nil {
			return s.Placements.Find(formerHomeShortcut.getKey(keysKey))
		}
	}
	if recorded == nil || recorded.hasKeys() || name.StepOptions.SkipsShortcut {
		return recorded
	}
	return cmp.Or(s.Placements.Find(routeShortcut.getKey(keysKey)), recorded)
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
	return func() { s.SetPlacement(routeShortcut.getKey(keysKey), s.newShortcut(keysKey, route.NextGroup)) }, nil
}
