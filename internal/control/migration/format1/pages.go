package format1

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A group can have keys of a name that its home group does not know. Each home therefore logs the names
// of every other such group once, in pages, and records a shortcut for each. Until then it decides no name.

const (
	// PageSize keeps a page within the size limit of a command. A shorter page is the last one.
	PageSize = 256
	// ambiguousGroup is the target of the shortcut of a request ID that has keys in several groups.
	ambiguousGroup = math.MaxUint16

	// idShortcut is for a request ID whose client chose the group.
	idShortcut ShortcutKind = "format-1"
	// formerHomeShortcut is for a name that got its keys under another number of home groups.
	formerHomeShortcut ShortcutKind = "former-home"
)

// KeysKey identifies the placement with which a name has its keys.
type KeysKey = [16]byte

// ShortcutKind separates the shortcuts of one name.
type ShortcutKind string

// getHolderKind returns the kind of the shortcut to one of the groups of an ambiguous request ID.
func getHolderKind(group uint16) ShortcutKind {
	return ShortcutKind(fmt.Sprint(idShortcut, " in group ", group))
}

// Homes holds the values of a topology on which the pages depend. Groups that disagree on them exchange no page.
type Homes struct {
	_ struct{} `cbor:",toarray"`
	// Limit is Topology.HomeGroupCount. Setting it adds the earlier placements even if Count stays.
	Count, Limit int
}

// Conversion is a home group's progress. It counts only while Homes is that of the logged topology.
type Conversion struct {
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

// PageID selects a page of the names that have keys in Source and belong to Home.
type PageID struct {
	_            struct{} `cbor:",toarray"`
	Homes        Homes
	Source, Home uint16
	Index        uint32
}

// Page is the same on every member of its source.
type Page struct {
	_   struct{} `cbor:",toarray"`
	ID  PageID
	IDs []auth.IDHash
	// KeysKeys holds the results of Names.ListEarlierKeysKeys. Those do not show their home, so each home gets all.
	KeysKeys []KeysKey
}

// ComputeDigest returns what a member of scope signs: in the source as an attestation, and in the home as an endorsement.
func (p *Page) ComputeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("name-page", scope, p)
}

// EndorsedPage is the command that converts a page.
type EndorsedPage struct {
	_           struct{} `cbor:",toarray"`
	Page        Page
	Endorsement roster.Signatures
}

// Names is a group's table of names.
type Names interface {
	// GetKeysKey returns the key of the first batch of a request ID.
	GetKeysKey(auth.IDHash) KeysKey
	// ListEarlierKeysKeys returns those of the names that got keys here before the number of home groups last changed.
	ListEarlierKeysKeys() []KeysKey
	FindShortcut(ShortcutKind, KeysKey) (group uint16, isFound bool)
	SetShortcut(kind ShortcutKind, key KeysKey, group uint16)
}

// Group is the part of a group's state that the pages concern.
type Group struct {
	Number uint16
	// Topology is the logged one, or nil.
	Topology *topology.Topology
	// IDs holds, in ascending order, the request IDs that got keys here in format 1.
	IDs        []auth.IDHash
	Conversion *Conversion
	Names      Names
}

func compareHashes[Hash ~[16]byte](a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// convertsNames reports whether this group is a home, and another group may have keys that it does not know.
func (g Group) convertsNames() bool {
	return g.Topology != nil && g.Topology.HasFormat1Groups() && g.Topology.CountOldestGroups() > 1 && int(g.Number) < g.Topology.CountHomeGroups()
}

func (g Group) getHomes() Homes {
	return Homes{Count: g.Topology.CountHomeGroups(), Limit: g.Topology.HomeGroupCount}
}

// ListMissingPages returns the next page of each group whose last one the log lacks.
func (g Group) ListMissingPages() (missing []PageID) {
	if !g.convertsNames() {
		return nil
	}
	homes, sources := g.getHomes(), g.Conversion.Sources
	if g.Conversion.Homes != homes {
		sources = nil
	}
	for source := range uint16(g.Topology.CountOldestGroups()) {
		if source != g.Number && !sources[source].IsComplete {
			missing = append(missing, PageID{Homes: homes, Source: source, Home: g.Number, Index: sources[source].PageCount})
		}
	}
	return missing
}

// AwaitsPages reports whether a missing page could change the answer to a step. None changes that for a label which this group has decided.
func (g Group) AwaitsPages(step *auth.Request, isDecided func(label *auth.Request) bool) bool {
	return step.HomeGroup == nil && len(g.ListMissingPages()) > 0 && slices.ContainsFunc(step.SplitNames(), func(name *auth.Request) bool {
		return name.GetRoute().Step == 0 && (name.Label == "" || !isDecided(name))
	})
}

// BuildPages returns all pages of this group for a home group.
func (g Group) BuildPages(homes Homes, home uint16) ([]Page, error) {
	if g.Topology == nil || homes != g.getHomes() || int(home) >= homes.Count {
		return nil, apierror.New(apierror.Unavailable, "the log of group %d lacks a topology in which group %d is one of %d home groups; give the order `dilmun fleet checkpoint`", g.Number, home, homes.Count)
	}
	ids := slices.DeleteFunc(slices.Clone(g.IDs), func(id auth.IDHash) bool { return id.GetHomeGroup(g.Topology) != home })
	keysKeys := g.Names.ListEarlierKeysKeys()
	slices.SortFunc(keysKeys, compareHashes)
	pages := make([]Page, (len(ids)+len(keysKeys))/PageSize+1)
	for index := range pages {
		idCount := min(len(ids), PageSize)
		keyCount := min(len(keysKeys), PageSize-idCount)
		pages[index] = Page{
			ID:  PageID{Homes: homes, Source: g.Number, Home: home, Index: uint32(index)},
			IDs: append([]auth.IDHash{}, ids[:idCount]...), KeysKeys: append([]KeysKey{}, keysKeys[:keyCount]...),
		}
		ids, keysKeys = ids[idCount:], keysKeys[keyCount:]
	}
	return pages, nil
}

// CheckPage returns an error unless the page is the next one of its source.
func (g Group) CheckPage(page *Page) error {
	if !slices.Contains(g.ListMissingPages(), page.ID) {
		return fmt.Errorf("name page: page %d of group %d is not the next one", page.ID.Index, page.ID.Source)
	}
	return nil
}

// ApplyPage records an endorsed page that CheckPage has accepted.
func (g Group) ApplyPage(page *Page) {
	id := page.ID
	for _, idHash := range page.IDs {
		g.addIDShortcut(idHash, id.Source)
	}
	for _, keysKey := range page.KeysKeys {
		// The lowest group prevails, in whichever order the pages arrive.
		if present, isFound := g.Names.FindShortcut(formerHomeShortcut, keysKey); !isFound || id.Source < present {
			g.Names.SetShortcut(formerHomeShortcut, keysKey, id.Source)
		}
	}
	if g.Conversion.Homes != id.Homes {
		*g.Conversion = Conversion{Homes: id.Homes, Sources: map[uint16]SourceProgress{}}
	}
	g.Conversion.Sources[id.Source] = SourceProgress{PageCount: id.Index + 1, IsComplete: len(page.IDs)+len(page.KeysKeys) < PageSize}
}

func (g Group) addIDShortcut(idHash auth.IDHash, source uint16) {
	keysKey, other := g.Names.GetKeysKey(idHash), source
	if present, isFound := g.Names.FindShortcut(idShortcut, keysKey); isFound {
		other = present
	} else if _, isOwn := slices.BinarySearchFunc(g.IDs, idHash, compareHashes); isOwn {
		other = g.Number
	}
	if other == source {
		g.Names.SetShortcut(idShortcut, keysKey, source)
		return
	}
	if other != ambiguousGroup {
		g.Names.SetShortcut(getHolderKind(other), keysKey, other)
		g.Names.SetShortcut(idShortcut, keysKey, ambiguousGroup)
	}
	g.Names.SetShortcut(getHolderKind(source), keysKey, source)
}

// SelectShortcut returns the kind of the shortcut that decides a name's first step, or "". Keys of format 1 prevail over the home's recorded
// step, and that prevails over keys under another number of home groups. If several groups have keys of format 1, the request can name one.
func (g Group) SelectShortcut(name *auth.Request, keysKey KeysKey, hasRecordedStep bool) ShortcutKind {
	if !g.convertsNames() {
		return ""
	}
	group, isFound := g.Names.FindShortcut(idShortcut, keysKey)
	switch {
	case isFound && group == ambiguousGroup && name.HasGroup && g.isHolder(keysKey, name.Group):
		return getHolderKind(name.Group)
	case isFound:
		return idShortcut
	case !hasRecordedStep:
		return formerHomeShortcut
	}
	return ""
}

func (g Group) isHolder(keysKey KeysKey, group uint16) bool {
	_, isFound := g.Names.FindShortcut(getHolderKind(group), keysKey)
	return isFound
}

// CheckAmbiguity returns a conflict if a name's step leads to no single group. That is no rejection, because the same statement can name group 0.
func (g Group) CheckAmbiguity(name *auth.Request, nextGroup uint16) *apierror.Error {
	if nextGroup != ambiguousGroup {
		return nil
	}
	var groups []uint16
	for group := range uint16(g.Topology.CountOldestGroups()) {
		if g.isHolder(g.Names.GetKeysKey(name.HashID()), group) {
			groups = append(groups, group)
		}
	}
	return apierror.New(apierror.Conflict, "before the upgrade, request ID %q got different keys in the groups %v; name one of them", name.RequestID, groups)
}
