package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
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

// isReady reports whether this node signs and holds the current epoch of every shard.
// With fewer than 3 peers it can neither sign nor know the epochs.
func (n *node) isReady(status member.Status) bool {
	withLog := seat.Full.Filter(func(i seat.Index) bool {
		return slices.Contains([]member.State{member.StateCurrent, member.StateCatchingUp, member.StateUnproven, member.StateRepairing}, status.Seats[i].State)
	})
	return status.Seats[n.seat].State == member.StateCurrent && n.ring.IsServing() && withLog.GetSize() >= seat.Threshold
}

func (n *node) reportReadiness(w http.ResponseWriter, _ *http.Request) {
	status := n.getStatus()
	isHeld, certificateErr := n.topology.Load().Groups[n.group].IsSigningHeld, n.identity.CheckCertificate()
	if !n.isReady(status) || isHeld || certificateErr != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(w, status.Seats[n.seat].State)
	if status.WaitingFor != "" {
		fmt.Fprintln(w, "waiting for", status.WaitingFor)
	}
	if isHeld {
		fmt.Fprintln(w, "signing is held until `dilmun fleet resume-signing`")
	}
	if certificateErr != nil {
		fmt.Fprintln(w, "invalid certificate:", certificateErr)
	}
}
