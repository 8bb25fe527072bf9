package snapshot

import (
	"crypto/ed25519"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

const chunkDirectory = "/shards/chunks"

var quorum = seat.NewSet(0, 1, 2, 3)

type memoryCounter struct{ value uint64 }

func (c *memoryCounter) GetCounter() uint64 { return c.value }

func (c *memoryCounter) SetCounter(value uint64) error {
	c.value = value
	return nil
}

func deriveMemberKey(index seat.Index) ed25519.PrivateKey {
	return exchangetest.DeriveKey("member", uint64(index))
}

func buildRoster() (members roster.Roster) {
	for i := range seat.Full.All() {
		members.Keys[i] = roster.GetPublicKey(deriveMemberKey(i))
	}
	return members
}

// fixture is a keeper whose tasks run at once, and whose peers in voters repeat its votes.
type fixture struct {
	*Keeper
	store  *grouplog.Store
	chunks *chunkstore.Store
	state  *groupstate.State
	voters seat.Set
}

func openStores(disk *memfs.FS) (*grouplog.Store, *chunkstore.Store, error) {
	rows, err := memkv.Open(disk, "/log")
	if err != nil {
		return nil, nil, err
	}
	store, err := grouplog.OpenStore(rows, &memoryCounter{}, [32]byte{})
	return store, chunkstore.New(disk, chunkDirectory), err
}

func createDisk(t testing.TB) *memfs.FS {
	disk := memfs.New(1)
	require.NoError(t, disk.MakeDirectory("/shards"))
	store, chunks, err := openStores(disk)
	require.NoError(t, err)
	require.NoError(t, StoreGenesis(store, chunks, &migration.Applier{State: groupstate.New(roster.Scope{}, buildRoster(), roster.Key{})}))
	require.NoError(t, store.Sync())
	disk.Restart()
	return disk
}

// openFixture replays the log like a restart.
func openFixture(disk *memfs.FS) (*fixture, error) {
	store, chunks, err := openStores(disk)
	if err != nil {
		return nil, err
	}
	loaded, err := LoadState(store, chunks, roster.Key{})
	if err != nil {
		return nil, err
	}
	f := &fixture{store: store, chunks: chunks, state: loaded.State, voters: quorum}
	f.Keeper = OpenKeeper(Config{
		Store: store, Chunks: chunks, Logger: slog.New(slog.DiscardHandler), StartTask: func(task func()) { task() },
		SendVote: func(summary Summary, _ *roster.Roster) {
			digest := summary.ComputeDigest(roster.Scope{})
			for i := range f.voters.All() {
				f.ReceiveVote(i, &Vote{Summary: summary, Signature: ed25519.Sign(deriveMemberKey(i), digest[:])})
			}
		},
	}, loaded)
	for f.state.Index < store.GetCertifiedIndex() {
		f.applyEntry()
	}
	return f, store.Sync()
}

func newFixture(t testing.TB, disk *memfs.FS) *fixture {
	f, err := openFixture(disk)
	require.NoError(t, err)
	return f
}

func (f *fixture) applyEntry() {
	f.state.Index++
	f.state.SetPlacement(groupstate.RequestKey{byte(f.state.Index)}, &groupstate.Placement{})
}

// addName certifies and applies an entry.
func (f *fixture) addName() {
	f.applyEntry()
	head := grouplog.Anchor{}
	page := &grouplog.Page{Entries: make([]grouplog.Entry, f.state.Index)}
	for _, entry := range page.Entries {
		head = head.AppendEntry(entry)
	}
	f.store.ResetLog(head)
	f.store.RecordError(f.store.PrependPage(page))
}

func (f *fixture) runJobs(settledIndex uint64) {
	for range 4 {
		f.Advance(settledIndex, 0)
	}
}

func (f *fixture) signNewName() {
	f.addName()
	f.CaptureState(true)
	f.runJobs(f.state.Index)
}

func requirePointerIndex(t *testing.T, disk *memfs.FS, expected ...uint64) {
	t.Helper()
	chunks := chunkstore.New(disk, chunkDirectory)
	pointer, err := ReadPointer(chunks, PointerName)
	require.NoError(t, err)
	require.NotNil(t, pointer)
	loaded, err := LoadTree(pointer.Summary.GetRoot(), chunks.ReadChunk, roster.Key{})
	require.NoError(t, err)
	require.Contains(t, expected, loaded.State.Index)
}

func TestSnapshotNeedsFourValidVotesAndSettledShards(t *testing.T) {
	f := newFixture(t, createDisk(t))
	f.voters = quorum.Without(3)
	f.signNewName()
	summary := f.restart.summary
	digest := summary.ComputeDigest(roster.Scope{})
	f.ReceiveVote(4, &Vote{Summary: summary, Signature: ed25519.Sign(deriveMemberKey(3), digest[:])})
	f.runJobs(1)
	require.Zero(t, f.GetSignedSummary(), "the vote of another seat was counted")
	f.ReceiveVote(3, &Vote{Summary: summary, Signature: ed25519.Sign(deriveMemberKey(3), digest[:])})
	f.runJobs(1)
	require.Equal(t, summary, f.GetSignedSummary())

	f.voters = quorum
	f.addName()
	f.CaptureState(true)
	for settledIndex := range uint64(3) {
		f.runJobs(settledIndex)
		require.Equal(t, max(settledIndex, 1), f.GetSignedSummary().Anchor.Index)
	}
}

func TestSignedSnapshotOutlastsLaterUnsignedOnes(t *testing.T) {
	disk := createDisk(t)
	f := newFixture(t, disk)
	f.signNewName()
	for range 2 {
		f.addName()
		f.CaptureState(false)
		f.runJobs(0)
		require.NoError(t, f.store.Sync())
		disk.Restart()
		f = newFixture(t, disk)
		f.runJobs(0)
		require.Equal(t, f.state.Index, f.GetRestartIndex())
		require.EqualValues(t, 1, f.GetSignedSummary().Anchor.Index)
		requirePointerIndex(t, disk, 1)
	}
	// A restart falls back to it.
	require.NoError(t, disk.Remove(chunkDirectory+"/"+f.restart.summary.GetRoot().GetFileName()))
	disk.Restart()
	f = newFixture(t, disk)
	require.EqualValues(t, 1, f.GetRestartIndex())
	require.Len(t, exchangetest.ListPlacements(f.state), 3)
}

func TestLogAndPointerNameWholeSnapshotsAfterEveryFault(t *testing.T) {
	disk := createDisk(t)
	newFixture(t, disk).signNewName()
	disk.Restart()
	runCount := disk.ExploreFaults(2, func(disk *memfs.FS) {
		if f, err := openFixture(disk); err == nil {
			f.signNewName()
		}
	}, func(disk *memfs.FS, fault memfs.FaultCase) {
		t.Log(fault)
		requirePointerIndex(t, disk, 1, 2)
		f := newFixture(t, disk)
		f.signNewName()
		require.NoError(t, f.store.Sync())
		disk.CutPower()
		disk.Restart()
		requirePointerIndex(t, disk, f.state.Index)
		require.Len(t, exchangetest.ListPlacements(newFixture(t, disk).state), int(f.state.Index))
	})
	require.Greater(t, runCount, 100)
}

func TestSnapshotThatTheLogDoesNotContinueIsArchived(t *testing.T) {
	disk := createDisk(t)
	f := newFixture(t, disk)
	f.signNewName()
	earlier := f.OfferSigned(0)
	f.signNewName()
	InstallSnapshot(f.store, f.chunks, earlier)
	require.NoError(t, f.store.Sync())
	disk.Restart()

	f = newFixture(t, disk)
	f.state.SetPlacement(groupstate.RequestKey{99}, &groupstate.Placement{})
	f.signNewName()
	f.signNewName()
	requirePointerIndex(t, disk, 3)
	listing, err := f.chunks.ListFiles()
	require.NoError(t, err)
	require.Len(t, listing.PointerNames, 2)
	require.True(t, strings.HasPrefix(listing.PointerNames[0], ArchivePrefix+"2-"))
	pointer, err := ReadPointer(f.chunks, listing.PointerNames[0])
	require.NoError(t, err)
	archived, err := LoadTree(pointer.Summary.GetRoot(), f.chunks.ReadChunk, roster.Key{})
	require.NoError(t, err)
	require.Len(t, exchangetest.ListPlacements(archived.State), 2)
}

func TestCopyRestoresADirectoryAfterClose(t *testing.T) {
	disk := createDisk(t)
	f := newFixture(t, disk)
	f.signNewName()
	f.Close()
	disk.RemoveDirectory(chunkDirectory)
	require.NoError(t, f.GetCopy().RestoreFiles(chunkstore.New(disk, chunkDirectory)))
	disk.CutPower()
	disk.Restart()
	requirePointerIndex(t, disk, 1)
	require.Len(t, exchangetest.ListPlacements(newFixture(t, disk).state), 1)
}

func TestTickIsASnapshotPointIfTheLeaderMarksNoEntry(t *testing.T) {
	f := newFixture(t, createDisk(t))
	schedule := NewSchedule(f.Keeper)
	for i, effects := range []*groupstate.Effects{{}, {HasTick: true}} {
		f.addName()
		schedule.ObserveEntry(effects, 0)
		schedule.CaptureIfDue(effects, time.Duration(i)*time.Second)
		f.runJobs(f.state.Index)
		require.Equal(t, !effects.HasTick, schedule.NeedsPoint(time.Minute))
	}
}
