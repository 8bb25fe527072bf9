package groupstate

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// This file gives package format1 its access to the state. The rules for converted names are there.

// GetFormat1Group returns a view that is valid until the next entry.
func (s *State) GetFormat1Group() format1.Group {
	return format1.Group{Number: s.Scope.Group, Topology: s.topology, IDs: s.Format1IDs, Conversion: &s.NameConversion, Names: convertedNames{s}}
}

// GetKeysKey returns the key in Placements under which a request ID has the keys of its first batch.
func GetKeysKey(idHash auth.IDHash) RequestKey { return computePlacementKey(idHash, nil, 0, finalStep) }

// convertedNames implements format1.Names.
type convertedNames struct{ *State }

func (convertedNames) GetKeysKey(idHash auth.IDHash) format1.KeysKey { return GetKeysKey(idHash) }

func (n convertedNames) ListEarlierKeysKeys() (keys []format1.KeysKey) {
	if n.HomeChangeIndex > 0 {
		for key := range n.Placements.Filter(func(p *Placement) bool { return p.hasKeys() && p.Outcome.Index <= n.HomeChangeIndex }) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (n convertedNames) FindShortcut(kind format1.ShortcutKind, keysKey format1.KeysKey) (group uint16, isFound bool) {
	if shortcut := n.findShortcut(shortcutKind(kind), keysKey); shortcut != nil {
		return shortcut.NextGroup, true
	}
	return 0, false
}

func (n convertedNames) SetShortcut(kind format1.ShortcutKind, keysKey format1.KeysKey, group uint16) {
	n.setShortcut(shortcutKind(kind), keysKey, group)
}

// convertFormat1Digest returns nil unless format1.MatchesBatch accepts placement, and otherwise a copy with the result of digestParameters.
func (s *State) convertFormat1Digest(name *auth.Request, placement *Placement) *Placement {
	if placement == nil || !format1.MatchesBatch(name, s.Scope.Group, placement.countKeys(), placement.Outcome.BodyDigest) {
		return nil
	}
	converted, original := *placement, *name
	original.Count = placement.countKeys()
	converted.Outcome.BodyDigest, converted.BatchSize = digestParameters(&original), original.Count
	return &converted
}

// isUnrelatedID is format1.IsUnrelatedID for the placement of name.
func (s *State) isUnrelatedID(request, name *auth.Request, placement *Placement) bool {
	return format1.IsUnrelatedID(request, name, func() format1.IDKey {
		return format1.IDKey{
			IsIndependent: placement.IsIndependent, HasTweak: s.hasBinding(placement.Outcome.Slots[0]),
			IsOfOtherCreation: placement.Outcome.BodyDigest != digestParameters(name) || s.findOtherLabel(request, name) != nil,
		}
	})
}

func (s *State) awaitsConversion(step *auth.Request) bool {
	return s.GetFormat1Group().AwaitsPages(step, func(label *auth.Request) bool { return s.findRecordedStep(label, 0, 0) != nil })
}

func (s *State) prepareNamePage(command *format1.EndorsedPage) (func(), error) {
	group := s.GetFormat1Group()
	if err := group.CheckPage(&command.Page); err != nil {
		return nil, err
	}
	return func() { group.ApplyPage(&command.Page) }, s.verifyEndorsement(command.Page.ComputeDigest(s.Scope), &command.Endorsement)
}
