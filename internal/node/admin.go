package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/network/adminserver"
)

// serveAdmin serves metrics, health checks and profiles until ctx ends.
func (n *node) serveAdmin(ctx context.Context, listener net.Listener) error {
	mux := adminserver.NewMux(n.registry, n.reportReadiness)
	if n.config.EnablePprof {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return adminserver.Serve(ctx, listener, mux, n.logger)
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
