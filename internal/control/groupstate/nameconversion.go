package groupstate

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// In a fleet that began with log format 1, a group can have keys of a name that its home group does not know. Each home
// therefore logs the names of every other such group once, in pages, and records a shortcut for each. Until then it decides no name.

const (
	// NamePageSize keeps a page within the size limit of a command. A shorter page is the last one.
	NamePageSize = 256
	// ambiguousGroup is the NextGroup of a request ID that format 1 gave keys in several groups.
	ambiguousGroup = math.MaxUint16
)

// Homes holds the values of a topology on which the pages depend. Groups that disagree on them exchange no page.
type Homes struct {
	_ struct{} `cbor:",toarray"`
	// Limit is Topology.HomeGroupCount. Setting it adds the earlier placements even if Count stays.
	Count, Limit int
}

// NameConversion is a home group's progress. It counts only while Homes is that of the logged topology.
type NameConversion struct {
	_     struct{} `cbor:",toarray"`
	Homes Homes
	// Sources is indexed by group.
	Sources map[uint16]SourceProgress
}

// SourceProgress counts the logged pages of one group.
type SourceProgress struct {
	_          struct{} `cbor:",toarray"`
	PageCount  uint32
	IsComplete bool
}

// NamePageID selects a page of the names that have keys in Source and belong to Home.
type NamePageID struct {
	_            struct{} `cbor:",toarray"`
	Homes        Homes
	Source, Home uint16
	Index        uint32
}

// NamePage is the same on every member of its source.
type NamePage struct {
	_          struct{} `cbor:",toarray"`
	ID         NamePageID
	Format1IDs []auth.IDHash
	// KeysKeys holds the keys of placements from before State.HomeChangeIndex. Those do not show their home, so each home gets all.
	KeysKeys []RequestKey
}

// ComputeDigest returns what a member of scope signs: in the source as an attestation, and in the home as an endorsement.
func (p *NamePage) ComputeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("name-page", scope, p)
}

// EndorsedNamePage is the command that converts a page.
type EndorsedNamePage struct {
	_           struct{} `cbor:",toarray"`
	Page        NamePage
	Endorsement roster.Signatures
}

// GetKeysKey returns the key in Placements under which a request ID has the keys of its first batch.
func GetKeysKey(idHash auth.IDHash) RequestKey { return computePlacementKey(idHash, nil, 0, finalStep) }

func compareHashes[Hash ~[16]byte](a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// convertFormat1Digest returns a copy of placement with the result of digestParameters,
// if it is a creation of format 1 with the scheme and owner of name. Otherwise it returns nil.
func (s *State) convertFormat1Digest(name *auth.Request, placement *Placement) *Placement {
	if placement == nil || name.Label != "" || !placement.Outcome.MatchesRequest(name.BuildFormat1Batch(0, s.Scope.Group, int(placement.countKeys()))) {
		return nil
	}
	converted, original := *placement, *name
	original.Count = placement.countKeys()
	converted.Outcome.BodyDigest, converted.BatchSize = digestParameters(&original), original.Count
	return &converted
}

// convertsNames reports whether this group is a home, and another group may have keys that it does not know.
func (s *State) convertsNames() bool {
	return s.topology != nil && s.topology.HasFormat1Groups() && s.topology.CountOldestGroups() > 1 && int(s.Scope.Group) < s.topology.CountHomeGroups()
}

func (s *State) getHomes() Homes {
	return Homes{Count: s.topology.CountHomeGroups(), Limit: s.topology.HomeGroupCount}
}

// ListMissingNamePages returns the next page of each group whose last one the log lacks.
func (s *State) ListMissingNamePages() (missing []NamePageID) {
	if !s.convertsNames() {
		return nil
	}
	homes, sources := s.getHomes(), s.NameConversion.Sources
	if s.NameConversion.Homes != homes {
		sources = nil
	}
	for source := range uint16(s.topology.CountOldestGroups()) {
		if source != s.Scope.Group && !sources[source].IsComplete {
			missing = append(missing, NamePageID{Homes: homes, Source: source, Home: s.Scope.Group, Index: sources[source].PageCount})
		}
	}
	return missing
}

// awaitsConversion reports whether a missing page could change the answer to a step. None changes that for a label which this group has decided.
func (s *State) awaitsConversion(step *auth.Request) bool {
	return step.HomeGroup == nil && len(s.ListMissingNamePages()) > 0 && slices.ContainsFunc(step.SplitNames(), func(name *auth.Request) bool {
		return name.GetRoute().Step == 0 && (name.Label == "" || s.findRecordedStep(name, 0, 0) == nil)
	})
}

// BuildNamePages returns all pages of this group for a home group.
func (s *State) BuildNamePages(homes Homes, home uint16) ([]NamePage, error) {
	if s.topology == nil || homes != s.getHomes() || int(home) >= homes.Count {
		return nil, apierror.New(apierror.Unavailable, "the log of group %d lacks a topology in which group %d is one of %d home groups; give the order `dilmun fleet checkpoint`", s.Scope.Group, home, homes.Count)
	}
	ids := slices.DeleteFunc(slices.Clone(s.Format1IDs), func(id auth.IDHash) bool { return id.GetHomeGroup(s.topology) != home })
	var keysKeys []RequestKey
	if s.HomeChangeIndex > 0 {
		for key := range s.Placements.Filter(func(p *Placement) bool { return p.hasKeys() && p.Outcome.Index <= s.HomeChangeIndex }) {
			keysKeys = append(keysKeys, key)
		}
		slices.SortFunc(keysKeys, compareHashes)
	}
	pages := make([]NamePage, (len(ids)+len(keysKeys))/NamePageSize+1)
	for index := range pages {
		idCount := min(len(ids), NamePageSize)
		keyCount := min(len(keysKeys), NamePageSize-idCount)
		pages[index] = NamePage{
			ID:         NamePageID{Homes: homes, Source: s.Scope.Group, Home: home, Index: uint32(index)},
			Format1IDs: append([]auth.IDHash{}, ids[:idCount]...), KeysKeys: append([]RequestKey{}, keysKeys[:keyCount]...),
		}
		ids, keysKeys = ids[idCount:], keysKeys[keyCount:]
	}
	return pages, nil
}

func (s *State) prepareNamePage(command *EndorsedNamePage) (func(), error) {
	page, id := &command.Page, command.Page.ID
	if !slices.Contains(s.ListMissingNamePages(), id) {
		return nil, fmt.Errorf("name page: page %d of group %d is not the next one", id.Index, id.Source)
	}
	if err := s.verifyEndorsement(page.ComputeDigest(s.Scope), &command.Endorsement); err != nil {
		return nil, err
	}
	return func() {
		for _, idHash := range page.Format1IDs {
			s.addFormat1Shortcut(idHash, id.Source)
		}
		for _, keysKey := range page.KeysKeys {
			// The lowest group prevails, in whichever order the pages arrive.
			key := formerHomeShortcut.getKey(keysKey)
			if present := s.Placements.Find(key); present == nil || id.Source < present.NextGroup {
				s.SetPlacement(key, s.newShortcut(keysKey, id.Source))
			}
		}
		if s.NameConversion.Homes != id.Homes {
			s.NameConversion = NameConversion{Homes: id.Homes, Sources: map[uint16]SourceProgress{}}
		}
		s.NameConversion.Sources[id.Source] = SourceProgress{PageCount: id.Index + 1, IsComplete: len(page.Format1IDs)+len(page.KeysKeys) < NamePageSize}
	}, nil
}

// getHolderKey returns the key of the shortcut to one of the groups of an ambiguous request ID.
func getHolderKey(keysKey RequestKey, group uint16) RequestKey {
	return shortcutKind(fmt.Sprint(format1Shortcut, " in group ", group)).getKey(keysKey)
}

func (s *State) addFormat1Shortcut(idHash auth.IDHash, source uint16) {
	keysKey := GetKeysKey(idHash)
	key, other := format1Shortcut.getKey(keysKey), source
	if present := s.Placements.Find(key); present != nil {
		other = present.NextGroup
	} else if _, isOwn := slices.BinarySearchFunc(s.Format1IDs, idHash, compareHashes); isOwn {
		other = s.Scope.Group
	}
	if other == source {
		s.SetPlacement(key, s.newShortcut(keysKey, source))
		return
	}
	if other != ambiguousGroup {
		s.SetPlacement(getHolderKey(keysKey, other), s.newShortcut(keysKey, other))
		s.SetPlacement(key, s.newShortcut(keysKey, ambiguousGroup))
	}
	s.SetPlacement(getHolderKey(keysKey, source), s.newShortcut(keysKey, source))
}

// findFormat1Shortcut returns nil unless another group gave the name keys in format 1. If several groups did, the request can name one.
func (s *State) findFormat1Shortcut(name *auth.Request, keysKey RequestKey) *Placement {
	shortcut := s.Placements.Find(format1Shortcut.getKey(keysKey))
	if shortcut != nil && shortcut.NextGroup == ambiguousGroup && name.HasGroup {
		if holder := s.Placements.Find(getHolderKey(keysKey, name.Group)); holder != nil {
			return holder
		}
	}
	return shortcut
}

// newAmbiguityConflict is no rejection, because the same statement can name group 0.
func (s *State) newAmbiguityConflict(name *auth.Request) *apierror.Error {
	var groups []uint16
	for group := range uint16(s.topology.CountOldestGroups()) {
		if s.Placements.Find(getHolderKey(getPlacementKey(name, 0, finalStep), group)) != nil {
			groups = append(groups, group)
		}
	}
	return apierror.New(apierror.Conflict, "before the upgrade, request ID %q got different keys in the groups %v; name one of them", name.RequestID, groups)
}
