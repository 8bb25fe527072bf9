package node

import (
	"io"
	"log/slog"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/logwriter"
)

// logFlushTimeout bounds the wait for the last log lines at the end of the process.
const logFlushTimeout = 5 * time.Second

// newLogger returns a logger that does not wait for a blocked destination, because the transport and the signing plane use it too.
func newLogger(destination io.Writer, level slog.Level, number int) (logger *slog.Logger, flushLog func()) {
	writer := &logwriter.Writer{Destination: destination, ReportDrops: func(droppedCount int) {
		logger.Error("log lines were dropped while standard error was blocked", "dropped_count", droppedCount)
	}}
	logger = slog.New(slog.NewJSONHandler(writer, &slog.HandlerOptions{Level: level})).With("node", number)
	return logger, func() { writer.Flush(logFlushTimeout) }
}
