package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestUnreadablePointerIsArchivedWithItsChunks(t *testing.T) {
	disk := createDisk(t)
	f := newFixture(t, disk)
	f.signNewName()
	earlier := f.OfferSigned(0)
	f.signNewName()
	require.NoError(t, disk.MarkUnreadable(chunkDirectory+"/"+PointerName, 0))
	InstallSnapshot(f.store, f.chunks, earlier)
	require.NoError(t, f.store.Sync())
	disk.Restart()

	f = newFixture(t, disk)
	f.state.SetPlacement(groupstate.RequestKey{99}, &groupstate.Placement{})
	f.signNewName()
	require.NoError(t, f.store.Sync())
	disk.ClearUnreadable()
	listing, err := f.chunks.ListFiles()
	require.NoError(t, err)
	require.Len(t, listing.PointerNames, 2)
	pointer, err := ReadPointer(f.chunks, listing.PointerNames[0])
	require.NoError(t, err)
	archived, err := LoadTree(pointer.Summary.GetRoot(), f.chunks.ReadChunk, roster.Key{})
	require.NoError(t, err)
	require.Len(t, exchangetest.ListPlacements(archived.State), 2)
}
