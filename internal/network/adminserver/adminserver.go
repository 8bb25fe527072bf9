// Package adminserver serves the metrics and health checks of a node or an agent.
package adminserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

const (
	ioTimeout      = 10 * time.Second
	idleTimeout    = 5 * time.Minute
	maxScrapeCount = 4
	maxHeaderSize  = 16 << 10
	// scrapeMemorySize estimates the memory of one request for the metrics.
	scrapeMemorySize = 512 << 10
)

// NewMux returns the handlers of /metrics, /healthz and /readyz.
func NewMux(gatherer prometheus.Gatherer, reportReadiness http.HandlerFunc) *http.ServeMux {
	mux := http.NewServeMux()
	// A compressor would take more memory than the response.
	mux.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: maxScrapeCount}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", reportReadiness)
	return mux
}

// Serve answers requests on a listener of package connlimit until ctx ends.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler: connlimit.LimitHandler(handler, scrapeMemorySize), ConnContext: connlimit.AttachConn,
		MaxHeaderBytes: maxHeaderSize, ReadTimeout: ioTimeout, WriteTimeout: ioTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("admin listener: %w", err)
	}
	return nil
}
