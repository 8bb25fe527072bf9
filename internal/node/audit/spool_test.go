package audit

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// startStalledLog queues the entries 5 and 6 for a stalled disk, and returns once a snapshot may replace them.
func startStalledLog(t *testing.T, spoolPath string) {
	reader, writer := io.Pipe()
	config := newConfig(t.TempDir())
	config.SpoolPath = spoolPath
	log := newLog(writerFunc(writer.Write), config)
	t.Cleanup(log.Close)
	t.Cleanup(func() { reader.Close() })
	log.AppendKeyChanges(5, testChanges, false)
	require.True(t, log.IsSyncPending(5))
	time.Sleep(maxSyncDelay)
	require.True(t, log.IsSyncPending(5))
	synctest.Wait()
	log.AppendKeyChanges(6, testChanges, false)
	require.False(t, log.IsSyncPending(5))
	require.True(t, log.IsSyncPending(9))
	synctest.Wait()
	require.False(t, log.IsSyncPending(9))
}

// Once IsSyncPending is false, the member stores a snapshot, and a restart no longer replays the entry.
func TestChangeStaysReplayableWhileTheAuditDiskStalls(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) {
		config := newConfig(t.TempDir())
		config.SpoolPath = filepath.Join(t.TempDir(), "spool")
		startStalledLog(t, config.SpoolPath)
		spooled, err := os.ReadFile(config.SpoolPath)
		require.NoError(t, err)

		var output []byte
		// The second start follows a power cut that has undone the removal of the spool.
		for range 2 {
			require.NoError(t, os.WriteFile(config.SpoolPath, spooled, 0o600))
			log := newLog(writerFunc(func(data []byte) (int, error) {
				output = append(output, data...)
				return len(data), nil
			}), config)
			log.AppendTopology(config.Topology)
			log.AppendKeyChanges(6, testChanges, true)
			log.AppendKeyChanges(7, testChanges, true)
			log.Close()
			require.Regexp(t, `^.*"log_index":5,.*\n.*"log_index":6,.*\n.*"log_index":7,.*\n$`, string(output))
			require.NoFileExists(t, config.SpoolPath)
		}
	})
}

func TestFailedSpoolPostponesNoSnapshot(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) { startStalledLog(t, filepath.Join(t.TempDir(), "absent", "spool")) })
}

func TestReversedTopologyChangeSurvivesACrashWhileTheAuditDiskStalls(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		config := newConfig(t.TempDir())
		config.SpoolPath = filepath.Join(t.TempDir(), "spool")
		stalled := newLog(writerFunc(writer.Write), config)
		defer stalled.Close()
		defer reader.Close()
		changed, reversed := *config.Topology, *config.Topology
		changed.Version, reversed.Version = changed.Version+1, reversed.Version+2
		changed.Settings.ShardSize = 77
		stalled.AppendTopology(&changed)
		time.Sleep(time.Minute)
		stalled.AppendTopology(&reversed)
		synctest.Wait()
		spooled, err := os.ReadFile(config.SpoolPath)
		require.NoError(t, err)

		config.Directory = t.TempDir()
		var output strings.Builder
		// The second start follows a power cut that has undone the removal of the spool.
		for range 2 {
			require.NoError(t, os.WriteFile(config.SpoolPath, spooled, 0o600))
			log := newLog(writerFunc(output.Write), config)
			log.AppendTopology(&reversed)
			log.Close()
			require.Regexp(t, `^.*"change_topology".*"new":77}\n.*"change_topology".*"old":77,.*\n$`, output.String())
			require.NoFileExists(t, config.SpoolPath)
		}
	})
}

func TestTopologyChangeIsSpooledBeforeItsReversalIsStored(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) {
		config := newConfig(t.TempDir())
		config.SpoolPath = filepath.Join(t.TempDir(), "spool")
		crashed := newLog(writerFunc(io.Discard.Write), config)
		defer crashed.Close()
		changed, reversed := *config.Topology, *config.Topology
		changed.Version, reversed.Version = changed.Version+1, reversed.Version+2
		changed.Settings.ShardSize = 77
		crashed.AppendTopology(&changed)
		require.NoFileExists(t, config.SpoolPath, "a single change waits for no write")
		crashed.AppendTopology(&reversed)

		// No timer has run, and a restart follows.
		var output strings.Builder
		config.Directory = t.TempDir()
		log := newLog(writerFunc(output.Write), config)
		log.AppendTopology(&reversed)
		log.Close()
		require.Regexp(t, `^.*"change_topology".*"new":77}\n.*"change_topology".*"old":77,.*\n$`, output.String())
	})
}

func TestChangeSurvivesACrashWhileTheAuditDiskStallsAndTheSpoolFails(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		config := newConfig(t.TempDir())
		config.SpoolPath = filepath.Join(t.TempDir(), "absent", "spool")
		stalled := newLog(writerFunc(writer.Write), config)
		defer stalled.Close()
		defer reader.Close()
		stalled.AppendKeyChanges(5, testChanges, false)
		time.Sleep(maxSyncDelay)
		stalled.IsSyncPending(5)
		synctest.Wait()

		var output strings.Builder
		config.Directory = t.TempDir()
		log := newLog(writerFunc(output.Write), config)
		log.AppendTopology(config.Topology)
		// Otherwise a snapshot has replaced the entry.
		if stalled.IsSyncPending(5) {
			log.AppendKeyChanges(5, testChanges, true)
		}
		log.Close()
		testenv.ExpectFailure(t, "A crash loses audit lines if their spool fails too", func(t require.TestingT) { require.Contains(t, output.String(), `"log_index":5,`) })
	})
}
