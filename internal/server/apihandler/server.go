// Package apihandler holds what a node and the agent share to serve the API: the
// HTTP server, the limits on requests, strict decoding and the request metrics.
package apihandler

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

const (
	// IOTimeout bounds the arrival of a request.
	IOTimeout = 10 * time.Second
	// MaxStreamCount lets the requests of one HTTP/2 connection reach the coordinator's queue, which refuses a surplus.
	MaxStreamCount = 4096
	maxHeaderSize  = 16 << 10
	// maxFrameSize is the least that HTTP/2 allows. A frame's header alone allocates its whole buffer.
	maxFrameSize = 16 << 10
)

// NewServer returns a server for a listener of package connlimit. It closes no idle connection.
func NewServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler: connlimit.LimitHandler(sendTrailersOnly(handler), SlotSize), MaxHeaderBytes: maxHeaderSize, ReadTimeout: IOTimeout, IdleTimeout: -1,
		HTTP2:    &http.HTTP2Config{MaxConcurrentStreams: MaxStreamCount, MaxReadFrameSize: maxFrameSize},
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug), ConnContext: connlimit.AttachConn,
	}
}

// RunServer calls serve, a Serve method of server. When ctx ends, it gives the running requests shutdownTimeout to finish.
func RunServer(ctx context.Context, server *http.Server, shutdownTimeout time.Duration, serve func() error) error {
	defer server.Close()
	result := make(chan error, 1)
	go func() { result <- serve() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownCtx) // Close ends the requests that remain.
	if err := <-result; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
