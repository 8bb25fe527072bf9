package node

import (
	"encoding/json"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogDestinationBlocksNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount = 50_000
		reader, writer := io.Pipe()
		logger, flushLog := newLogger(writer, slog.LevelInfo, 0)
		startTime := time.Now()
		for index := range lineCount {
			logger.Info("peer disconnected", "index", index)
		}
		require.Less(t, time.Since(startTime), 50*time.Millisecond)
		flushLog()

		go func() {
			flushLog()
			writer.Close()
		}()
		writtenCount, droppedCount, lastIndex := 0, 0, -1
		for decoder := json.NewDecoder(reader); decoder.More(); {
			var line struct {
				Index        int `json:"index"`
				DroppedCount int `json:"dropped_count"`
			}
			require.NoError(t, decoder.Decode(&line))
			if droppedCount += line.DroppedCount; line.DroppedCount == 0 {
				require.Greater(t, line.Index, lastIndex)
				writtenCount, lastIndex = writtenCount+1, line.Index
			}
		}
		require.Positive(t, droppedCount)
		require.Equal(t, lineCount, writtenCount+droppedCount)
	})
}
