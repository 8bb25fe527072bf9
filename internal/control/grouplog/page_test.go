package grouplog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

// requireCatchUp has a new member fetch the whole log of source, in pages that fit into a message.
func requireCatchUp(t require.TestingT, node *testNode, source *Store) {
	for node.Store.GetCertifiedIndex() < source.GetCertifiedIndex() {
		before := node.Store.GetCertifiedIndex()
		page := source.ReadPageAfter(before)
		require.Less(t, len(codec.Marshal(page)), maxPageSize)
		require.NoError(t, node.ReceivePage(page))
		node.flushLog()
		require.Greater(t, node.Store.GetCertifiedIndex(), before)
	}
}

func TestEntriesOfOneCommitFitIntoPages(t *testing.T) {
	require.Less(t, pageSize+certificateInterval*largeEntrySize+getPageCost(MaxEntrySize), maxPageSize)
	for name, entries := range map[string][][]byte{
		"large entries": slices.Repeat([][]byte{make([]byte, 3<<20)}, 3),
		"small entries": slices.Repeat([][]byte{make([]byte, 60<<10)}, 150),
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, quorum)
			leader := n.electLeader(1)
			term := leader.Store.GetTerm()
			for i := range quorum.All() {
				store := n.nodes[i].Store
				for _, data := range entries {
					store.putEntry(store.GetLastIndex()+1, Entry{Term: term, Data: data})
				}
				store.header.Commit = store.GetLastIndex()
				n.nodes[i].restartRaft()
				n.nodes[i].flushLog()
			}
			n.deliverAll()
			require.Equal(t, leader.Store.GetLastIndex(), leader.Store.GetCertifiedIndex())
			requireCatchUp(t, newNetwork(t, 0).nodes[6], leader.Store)
		})
	}
}

// A corrupt source omits the certificates within a page, which its receiver then cannot divide.
func TestReceivedPageCanBePassedOn(t *testing.T) {
	n := newNetwork(t, quorum)
	leader := n.electLeader(1)
	n.certifyEntries(leader, make([]byte, 200<<10), make([]byte, MaxEntrySize), make([]byte, MaxEntrySize-200<<10))
	relay := newNetwork(t, 0).nodes[6]
	require.ErrorContains(t, relay.ReceivePage(leader.Store.readEntries(0, 4)), "expected at most")
	for _, page := range []*Page{leader.Store.readEntries(0, 2), leader.Store.readEntries(2, 4)} {
		require.NoError(t, relay.ReceivePage(page))
		relay.flushLog()
	}
	requireCatchUp(t, newNetwork(t, 0).nodes[5], relay.Store)
}

// rebuildLog fetches the leader's log backwards, 2 entries at a time, with its roster links and its first roster.
// Each page is first offered as alterPage leaves it.
func rebuildLog(t *testing.T, leader *testNode, alterPage func(*Page)) *Store {
	store := openStore(t, memfs.New(1), &memoryCounter{})
	store.ResetLog(leader.getCertified())
	store.PutCertificate(leader.Store.GetCertificate(store.GetBaseIndex()))
	for _, rosterLink := range leader.Store.ListRosterLinks(0, 10) {
		store.PutRosterLink(&rosterLink)
	}
	trusted := TrustedRoster{Roster: newNetwork(t, 0).nodes[0].Roster}
	prependPage := func(page *Page) bool {
		return store.VerifyEarlierPage(page, testScope, trusted, leader.Roster.Version) == nil && store.PrependPage(page) == nil
	}
	for store.GetBaseIndex() > 0 {
		last := store.GetBaseIndex()
		altered := leader.Store.readEntries(max(last, 2)-2, last)
		alterPage(altered)
		require.True(t, prependPage(altered) || prependPage(leader.Store.readEntries(max(last, 2)-2, last)))
	}
	return store
}

func certifyLogWithRotation(t *testing.T) *testNode {
	n := newNetwork(t, quorum)
	leader, large := n.electLeader(1), make([]byte, pageSize/2)
	n.certifyEntries(leader, rotationData, large, large, large, large, large, large, large)
	return leader
}

func TestRebuiltLogServesACatchUpAfterAlteredPages(t *testing.T) {
	leader := certifyLogWithRotation(t)
	for name, alterPage := range map[string]func(*Page){
		"no certificates": func(page *Page) { page.Certificates = nil },
		"invalid certificates": func(page *Page) {
			for i := range page.Certificates {
				page.Certificates[i].Signatures = roster.Signatures{}
			}
		},
		"false first term": func(page *Page) { page.Start.Term += 100 },
	} {
		t.Run(name, func(t *testing.T) {
			requireCatchUp(t, newNetwork(t, 0).nodes[6], rebuildLog(t, leader, alterPage))
		})
	}
}

// No link covers these certificates, which the checkpoint's own keys have signed.
func TestRebuiltLogServesACatchUpFromBeforeTheFirstRotation(t *testing.T) {
	n := newNetwork(t, quorum)
	leader := n.electLeader(1)
	for range 6 {
		n.certifyEntries(leader, make([]byte, pageSize/2))
	}
	requireCatchUp(t, newNetwork(t, 0).nodes[6], rebuildLog(t, leader, func(page *Page) {
		for i := range page.Certificates {
			page.Certificates[i].Signatures = roster.Signatures{}
		}
	}))
}
