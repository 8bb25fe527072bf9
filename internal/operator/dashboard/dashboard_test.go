package dashboard

import (
	"context"
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

var errConnectionRefused = errors.New("connection refused")

func newFleet(nodeCount int) *client.FleetStatus {
	fleet := &client.FleetStatus{OldestShareAge: time.Hour}
	for node := range nodeCount {
		status := client.NodeStatus{Node: node, Group: node / seat.Count, Seats: make([]client.SeatStatus, seat.Count), KeyCount: 75_000}
		status.ShardCount, status.SpareEd25519Keys, status.SpareSecp256k1Keys, status.OldestShareAge = 90, 8192, 8192, time.Hour
		status.State, status.Release, status.WireVersion = client.NodeCurrent, "v2", "1.2.3"
		fleet.Nodes = append(fleet.Nodes, status)
	}
	return fleet
}

func markUnreachable(fleet *client.FleetStatus, nodes ...int) {
	for _, node := range nodes {
		fleet.Nodes[node] = client.NodeStatus{
			Node: node, Group: node / seat.Count, SeatStatus: client.SeatStatus{State: client.NodeUnreachable}, Err: errConnectionRefused,
		}
	}
}

// pollFleet makes d poll once and receive fleet.
func pollFleet(t *testing.T, d *Dashboard, fleet *client.FleetStatus) {
	d.config.FetchStatus = func(context.Context) (*client.FleetStatus, error) { return fleet, nil }
	d.updatePage(t.Context(), d.page.Load().Time.Add(time.Second))
}

func newDashboard(t *testing.T, fleet *client.FleetStatus, err error) *Dashboard {
	d := New(Config{
		FetchStatus:  func(context.Context) (*client.FleetStatus, error) { return fleet, err },
		PollInterval: 50 * time.Millisecond, HostNames: []string{"vault.example.com"},
	})
	d.updatePage(t.Context(), time.Now())
	return d
}

func sendRequest(d *Dashboard, method, url string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	d.ServeHTTP(response, httptest.NewRequest(method, url, nil))
	return response
}

func renderPage(t *testing.T, d *Dashboard) string {
	t.Helper()
	body := sendRequest(d, http.MethodGet, "http://localhost/").Body.String()
	require.Contains(t, body, "</html>", "the template failed")
	return html.UnescapeString(body)
}

func TestPageListsTheLowestMarginFirstAndMergesAlerts(t *testing.T) {
	fleet := newFleet(21)
	markUnreachable(fleet, 1, 14, 15, 16, 17)
	fleet.Nodes[8].WaitingFor = "the restart check"
	for _, node := range []int{2, 3} {
		fleet.Nodes[node].Alerts = []client.Alert{{Name: "member_omitted", Message: "nodes [4] are live"}}
	}
	d := newDashboard(t, fleet, nil)
	var flaggedNodes []int
	for _, node := range d.page.Load().Fleet.FlaggedNodes {
		flaggedNodes = append(flaggedNodes, node.Node)
	}
	require.Equal(t, []int{14, 15, 16, 17, 1, 8}, flaggedNodes)
	body := renderPage(t, d)
	for _, expected := range []string{
		"No quorum in group 2.", `critical">-1<`, `warning">margin +2<`, "16 of 21 nodes current", "225,000 keys",
		`>nodes [4] are live</td><td data-label="Reported by nodes">2, 3</td>`, "the restart check", "dilmun node replace 14",
	} {
		require.Contains(t, body, expected)
	}
}

func TestPageShowsNoFiguresWithoutAStatus(t *testing.T) {
	fleet := newFleet(7)
	markUnreachable(fleet, 0, 1, 2, 3, 4, 5, 6)
	for expected, d := range map[string]*Dashboard{
		"Waiting for the first status":                New(Config{}),
		"Cannot fetch the status: connection refused": newDashboard(t, nil, errConnectionRefused),
		"No node answers":                             newDashboard(t, fleet, nil),
	} {
		body := renderPage(t, d)
		require.Contains(t, body, expected)
		require.NotContains(t, body, ">0s<")
		require.NotContains(t, body, "keys assigned")
	}
}

func TestHandlerIsReadOnlyAndChecksTheHost(t *testing.T) {
	d := newDashboard(t, newFleet(7), nil)
	for url, expected := range map[string]int{
		"http://127.0.0.1:7480/": http.StatusOK, "http://[::1]/static/dashboard.css": http.StatusOK, "http://Vault.example.com:80/": http.StatusOK,
		"http://other.example.com/": http.StatusForbidden, "http://localhost.example.com/": http.StatusForbidden, "http://localhost/page.html": http.StatusNotFound,
	} {
		response := sendRequest(d, http.MethodGet, url)
		require.Equal(t, expected, response.Code, url)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
	}
	require.Equal(t, http.StatusMethodNotAllowed, sendRequest(d, http.MethodPost, "http://localhost/").Code)
}

func TestMeterHandlesRestartedUnreachableAndAddedNodes(t *testing.T) {
	var meter signingMeter
	now := time.Now()
	addStatus := func(nodeCount int, partialCounts []uint64, unreachableNodes ...int) {
		fleet := newFleet(nodeCount)
		for node, count := range partialCounts {
			fleet.Nodes[node].Counters = client.Counters{Signatures: count, SignTime: time.Duration(count) * 3 * time.Millisecond}
			fleet.Nodes[node].Counters.SignResults = client.SignResults{Signed: count / 10, Overloaded: count / 20, NoQuorum: count / 20}
		}
		markUnreachable(fleet, unreachableNodes...)
		now = now.Add(2 * time.Second)
		meter.addStatus(fleet, now)
	}
	addStatus(7, []uint64{1000, 1000, 1000, 0}, 3)
	require.Equal(t, []signingSample{{}}, meter.samples)
	// Node 0 makes 60 partial signatures, node 1 restarts and makes 20, node 2 fails and node 3 returns.
	addStatus(14, []uint64{1060, 20, 0, 5000, 0, 0, 0, 5000}, 2)
	addStatus(14, []uint64{1120, 40, 0, 5000, 0, 0, 0, 5000}, 2)
	require.Equal(t, []signingSample{{}, {}, {IsKnown: true, RatePerSecond: 4, RefusalsPerSecond: 4, LatencyMS: 3}}, meter.samples)

	for range 2 * maxSampleCount {
		addStatus(7, nil)
	}
	require.Equal(t, slices.Repeat([]signingSample{{IsKnown: true}}, maxSampleCount), meter.samples)
	require.Contains(t, pageSource, fmt.Sprintf(`viewBox="0 0 %d 100"`, maxSampleCount))
}

func TestBannersDistinguishTheConditions(t *testing.T) {
	fleet := newFleet(28)
	listBanners := func() []banner { return newDashboard(t, fleet, nil).page.Load().Fleet.ListBanners() }
	markUnreachable(fleet, 7)
	require.Equal(t, []banner{{"flagged", severityWarning, "Every group has a quorum, with a margin of at least +2."}}, listBanners())

	markUnreachable(fleet, 8, 9, 14, 15, 16, 17, 21, 22, 23, 24, 25, 26, 27)
	for node := range seat.Count {
		fleet.Nodes[node].SpareSecp256k1Keys = 0
	}
	require.Equal(t, []banner{
		{"no-quorum", severityCritical, "No quorum in groups 2, 3. The keys there cannot sign."},
		{"no-margin", severitySerious, "Margin 0 in group 1. One more failure stops signing there."},
		{"no-spares", severitySerious, "No spare keys on a curve in group 0. Creating keys there needs all 7 members."},
	}, listBanners())
}

func TestPageShowsRefusalsAndVersionsOfCurrentNodes(t *testing.T) {
	fleet := newFleet(21)
	fleet.Nodes[0].RecentSignResults = client.SignResults{Signed: 995, Overloaded: 5}
	require.Equal(t, severityOK, newDashboard(t, fleet, nil).page.Load().Fleet.ListBanners()[0].Severity)

	fleet.Nodes[7].RecentSignResults, fleet.Nodes[8].RecentSignResults = client.SignResults{Signed: 10, NoQuorum: 20}, client.SignResults{Overloaded: 70}
	fleet.Nodes[20].Release, fleet.Nodes[20].WireVersion = "", ""
	body := renderPage(t, newDashboard(t, fleet, nil))
	for _, expected := range []string{
		`serious">Signing requests were refused in group 1 `, ">90.0% refused<", "different wire versions in group 2.", `warning">margin +2<`,
		"Versions: first release (reports none) on 1 of 21 nodes, v2 (wire 1.2.3) on 20 of 21 nodes.",
	} {
		require.Contains(t, body, expected)
	}
	require.NotContains(t, body, "banner ok")
}

func TestOutageKeepsTheKeyCountAndTheCharts(t *testing.T) {
	partial, silent := newFleet(14), newFleet(14)
	markUnreachable(partial, 7, 8, 9, 10, 11, 12, 13)
	markUnreachable(silent, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13)
	d := newDashboard(t, partial, nil)
	require.Contains(t, renderPage(t, d), "at least 75,000 keys assigned")

	pollFleet(t, d, newFleet(14))
	pollFleet(t, d, newFleet(14))
	pollFleet(t, d, partial)
	body := renderPage(t, d)
	require.Contains(t, body, ">150,000 keys assigned")
	require.Contains(t, body, "unknown for group 1")
	require.NotContains(t, body, ">0s<")

	for _, fleet := range []*client.FleetStatus{silent, partial, partial} {
		pollFleet(t, d, fleet)
		require.Contains(t, renderPage(t, d), ">150,000 keys assigned")
	}
	for range 3 {
		pollFleet(t, d, newFleet(14))
	}
	require.Contains(t, renderPage(t, d), `d="M113,100.0M119,100.0L120,100.0"`)
}

func TestRefusalsAreUnknownWhileAGroupIsUnreachable(t *testing.T) {
	d, partial := newDashboard(t, newFleet(14), nil), newFleet(14)
	markUnreachable(partial, 7, 8, 9)
	pollFleet(t, d, partial)
	pollFleet(t, d, partial)
	require.Contains(t, renderPage(t, d), `id="refusals">0.0/s<`)
	partial = newFleet(14)
	markUnreachable(partial, 7, 8, 9, 10, 11, 12, 13)
	pollFleet(t, d, partial)
	pollFleet(t, d, partial)
	require.Contains(t, renderPage(t, d), `id="refusals">unknown<`)
	require.Contains(t, renderPage(t, d), `id="rate">unknown<`)
}
