package dashboard

import (
	"context"
	"errors"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

var errConnectionRefused = errors.New("connection refused")

func newFleet(nodeCount int) *client.FleetStatus {
	fleet := &client.FleetStatus{}
	for node := range nodeCount {
		status := client.NodeStatus{Node: node, Group: node / seat.Count, Seats: make([]client.SeatStatus, seat.Count), KeyCount: 75_000}
		status.State = client.NodeCurrent
		fleet.Nodes = append(fleet.Nodes, status)
	}
	return fleet
}

func markUnreachable(fleet *client.FleetStatus, nodes ...int) {
	for _, node := range nodes {
		fleet.Nodes[node].State, fleet.Nodes[node].Err = client.NodeUnreachable, errConnectionRefused
	}
}

func newDashboard(t *testing.T, fleet *client.FleetStatus, err error) *Dashboard {
	d := New(Config{
		FetchStatus:  func(context.Context) (*client.FleetStatus, error) { return fleet, err },
		PollInterval: time.Second, HostNames: []string{"vault.example.com"},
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

// renderInChromium returns the DOM after the page's script has run for several poll intervals.
func renderInChromium(t *testing.T, handler http.Handler) string {
	t.Helper()
	executable, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	server := httptest.NewServer(handler)
	defer server.Close()
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--user-data-dir=" + t.TempDir(), "--virtual-time-budget=5000", "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, executable, append(arguments, server.URL)...)
	var stderr strings.Builder
	command.Stderr = &stderr
	document, err := command.Output()
	require.NoError(t, err, &stderr)
	return string(document)
}

// switchHandler serves the first page load and the static files from initial, and the updates from updated.
func switchHandler(initial, updated http.Handler) http.Handler {
	var pageLoadCount atomic.Int32
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/" && pageLoadCount.Add(1) > 1 {
			updated.ServeHTTP(w, request)
		} else {
			initial.ServeHTTP(w, request)
		}
	})
}

func TestChromiumUpdatesThePageAndKeepsMarkupAsText(t *testing.T) {
	const markup = `"><img src=x><script>document.title='changed'</script>`
	fleet := newFleet(280)
	node := &fleet.Nodes[100]
	node.State, node.Zone, node.Address, node.WaitingFor, node.Remedy = markup, markup, markup, markup, markup
	node.Alerts, node.Err = []client.Alert{{Name: markup, Message: markup}}, errors.New(markup)

	document := renderInChromium(t, switchHandler(newDashboard(t, newFleet(7), nil), newDashboard(t, fleet, nil)))
	require.Equal(t, 280, strings.Count(document, "<li "))
	require.Contains(t, document, `role="alert" hidden`)
	require.Contains(t, document, "<title>Dilmun Keyvault</title>")
	require.NotContains(t, document, `<img src="x">`, "an element would be serialized with quotes")
	// State and zone in the grid, 2 fields of the alert, and 6 of the flagged node.
	require.Equal(t, 10, strings.Count(document, `>"&gt;&lt;img src=x&gt;&lt;script&gt;`))
}

func TestChromiumMarksThePageWhenUpdatesFail(t *testing.T) {
	document := renderInChromium(t, switchHandler(newDashboard(t, newFleet(7), nil), http.NotFoundHandler()))
	require.Contains(t, document, `role="alert">The dashboard process does not answer`)
	require.Contains(t, document, "All 7 nodes are current")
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
		"Groups without a quorum: 1 of 3", `critical">-1<`, `warning">margin +2<`, "16 of 21 nodes current", "225,000 keys",
		"<td>nodes [4] are live</td><td>2, 3</td>", "the restart check", "dilmun node replace 14",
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
		require.NotContains(t, body, "Oldest share")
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
		}
		markUnreachable(fleet, unreachableNodes...)
		now = now.Add(2 * time.Second)
		meter.addStatus(fleet, now)
	}
	addStatus(7, []uint64{1000, 1000, 1000, 0}, 3)
	require.Empty(t, meter.samples)
	// Node 0 signs 60 times, node 1 restarts and signs 20 times, node 2 fails and node 3 returns.
	addStatus(14, []uint64{1060, 20, 0, 5000, 0, 0, 0, 5000}, 2)
	require.Equal(t, []signingSample{{RatePerSecond: 10, LatencyMS: 3}}, meter.samples)

	for range 2 * maxSampleCount {
		addStatus(7, nil)
	}
	require.Equal(t, make([]signingSample, maxSampleCount), meter.samples)
	require.Contains(t, pageSource, fmt.Sprintf(`viewBox="0 0 %d 100"`, maxSampleCount))
	addStatus(7, nil, 0, 1, 2, 3, 4, 5, 6)
	require.Empty(t, meter.samples)
}
