package snapshot

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestUnreadableSnapshotBesideAnOlderLogIsArchived(t *testing.T) {
	disk, laterDisk := createDisk(t), createDisk(t)
	f, later := newFixture(t, disk), newFixture(t, laterDisk)
	f.signNewName()
	require.NoError(t, f.store.Sync())
	later.signNewName()
	later.signNewName()
	require.NoError(t, later.GetCopy().RestoreFiles(f.chunks))
	requirePointerIndex(t, disk, 2)

	// The second start must not replace the archive of the first.
	for range 2 {
		require.NoError(t, disk.MarkUnreadable(filepath.Join(chunkDirectory, PointerName), 0))
		disk.Restart()
		f = newFixture(t, disk)
		f.state.SetPlacement(groupstate.RequestKey{99}, &groupstate.Placement{})
		f.signNewName()
		require.NoError(t, f.store.Sync())
	}
	disk.ClearUnreadable()
	listing, err := f.chunks.ListFiles()
	require.NoError(t, err)
	require.Len(t, listing.PointerNames, 3)
	pointer, err := ReadPointer(f.chunks, listing.PointerNames[0])
	require.NoError(t, err)
	archived, err := LoadTree(pointer.Summary.GetRoot(), f.chunks.ReadChunk, roster.Key{})
	require.NoError(t, err)
	require.Len(t, exchangetest.ListPlacements(archived.State), 2)
}
