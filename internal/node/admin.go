package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

const (
	adminIOTimeout     = 10 * time.Second
	adminIdleTimeout   = 5 * time.Minute
	maxScrapeCount     = 4
	maxAdminHeaderSize = 16 << 10
	// scrapeMemorySize estimates the memory of one request for the metrics.
	scrapeMemorySize = 512 << 10
)

// serveAdmin serves metrics, health checks and profiles until ctx ends.
func (n *node) serveAdmin(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	// A compressor would take more memory than the response.
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: maxScrapeCount}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", n.reportReadiness)
	if n.config.EnablePprof {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	server := &http.Server{
		Handler: connlimit.LimitHandler(mux, scrapeMemorySize), ConnContext: connlimit.AttachConn,
		MaxHeaderBytes: maxAdminHeaderSize, ReadTimeout: adminIOTimeout, WriteTimeout: adminIOTimeout, IdleTimeout: adminIdleTimeout,
		ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelWarn),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("admin listener: %w", err)
	}
	return nil
}

// reportReadiness answers 200 if this node signs and holds the current epoch of every shard.
func (n *node) reportReadiness(w http.ResponseWriter, _ *http.Request) {
	status := n.driver.getStatus()
	state := status.Seats[n.seat].State
	if state != member.StateCurrent || !n.ring.IsServing() {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(w, state)
	if status.WaitingFor != "" {
		fmt.Fprintln(w, "waiting for", status.WaitingFor)
	}
}
