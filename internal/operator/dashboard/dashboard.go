// Package dashboard serves a read-only page with the state of a cluster. Start
// with New, serve the result, and call PollStatus. A request for the page reads the
// last poll, so viewers cause no load on the cluster.
package dashboard

import (
	"context"
	"embed"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
)

const contentSecurityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'"

//go:embed static
var staticFiles embed.FS

// Config holds everything that a Dashboard uses.
type Config struct {
	// FetchStatus is client.Client.GetStatus.
	FetchStatus func(context.Context) (*client.FleetStatus, error)
	// PollInterval is the period of PollStatus, and of the page's updates.
	PollInterval time.Duration
	// HostNames are accepted in the Host header besides localhost and IP
	// addresses. Refusing other names prevents DNS rebinding.
	HostNames []string
}

// Dashboard is an http.Handler.
type Dashboard struct {
	config Config
	mux    *http.ServeMux
	page   atomic.Pointer[page]
	// meter and keyCounts belong to the goroutine of PollStatus.
	meter signingMeter
	// keyCounts holds the last key count of each group. Without a quorum it never falls, because a stale member lacks keys.
	keyCounts map[int]int
}

// New returns a Dashboard that has no data until PollStatus has fetched a status.
func New(config Config) *Dashboard {
	d := &Dashboard{config: config, mux: http.NewServeMux(), keyCounts: map[int]int{}}
	d.page.Store(&page{PollInterval: config.PollInterval})
	d.mux.Handle("GET /static/", http.FileServerFS(staticFiles))
	d.mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_ = pageTemplate.Execute(w, d.page.Load()) // It fails only if the browser has disconnected.
	})
	return d
}

// PollStatus fetches the status once per PollInterval until ctx ends.
func (d *Dashboard) PollStatus(ctx context.Context) {
	for ticks := time.Tick(d.config.PollInterval); ; {
		d.updatePage(ctx, time.Now())
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// updatePage takes the time before the fetch: reachable nodes answer at once,
// while the fetch lasts until the timeout of an unreachable one.
func (d *Dashboard) updatePage(ctx context.Context, now time.Time) {
	next := &page{PollInterval: d.config.PollInterval, Time: now}
	if fleet, err := d.config.FetchStatus(ctx); err != nil {
		next.Error = err
		d.meter.addStatus(&client.FleetStatus{}, now)
	} else {
		d.meter.addStatus(fleet, now)
		report := fleetstatus.NewReport(fleet)
		for _, group := range report.Groups {
			if group.IsKnown() && group.GetQuorumMargin() >= 0 {
				d.keyCounts[group.Group] = group.KeyCount
			} else if group.IsKnown() {
				d.keyCounts[group.Group] = max(d.keyCounts[group.Group], group.KeyCount)
			}
		}
		next.Fleet = newFleetView(report, d.keyCounts)
	}
	next.Signing = newSigningView(d.meter.samples)
	d.page.Store(next)
}

func (d *Dashboard) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if !d.isHostAllowed(request.Host) {
		http.Error(w, "the Host header is not allowed; use localhost or an IP address, or start the dashboard with --allow-host NAME", http.StatusForbidden)
		return
	}
	d.mux.ServeHTTP(w, request)
}

func (d *Dashboard) isHostAllowed(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return true
	}
	matchesHost := func(name string) bool { return strings.EqualFold(name, host) }
	return matchesHost("localhost") || slices.ContainsFunc(d.config.HostNames, matchesHost)
}
