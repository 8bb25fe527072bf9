package dashboard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

// newSigningFleet returns a group whose node 0 counts 18 signatures per second, while node 1 counts a few refusals.
func newSigningFleet(elapsedSeconds uint64) *client.FleetStatus {
	fleet := newFleet(7)
	for node := range fleet.Nodes {
		status := &fleet.Nodes[node]
		status.RecentPeriod, status.RecentPeers = time.Minute, []int{0, 1, 2, 3, 4, 5, 6}
		status.Counters.CPUTime = time.Duration(elapsedSeconds) * time.Millisecond
	}
	fleet.Nodes[0].Counters.SignResults.Signed, fleet.Nodes[0].RecentSignResults.Signed = 18*elapsedSeconds, 980
	fleet.Nodes[1].RecentSignResults.NoQuorum = 20
	return fleet
}

func TestFiguresAreUnknownWhileAMembersCountsAreMissing(t *testing.T) {
	d := newDashboard(t, newSigningFleet(100), nil)
	requireFigures := func(fleet *client.FleetStatus, rate, refusedShare string) {
		t.Helper()
		pollFleet(t, d, fleet)
		body := renderPage(t, d)
		require.Contains(t, body, `id="rate">`+rate+"<")
		require.Contains(t, body, ">"+refusedShare+"<")
	}
	const unknownShare = "refused share unknown"
	requireFigures(newSigningFleet(101), "18.0/s", "2.0% refused")

	// Node 0 does not answer the dashboard. At first its peers still hear it.
	stopped := newSigningFleet(102)
	markUnreachable(stopped, 0)
	for node := 1; node < 7; node++ {
		stopped.Nodes[node].Seats[0].State = client.NodeCurrent
	}
	requireFigures(stopped, "unknown", unknownShare)
	requireFigures(stopped, "unknown", unknownShare)
	stopped = newSigningFleet(102)
	markUnreachable(stopped, 0)
	requireFigures(stopped, "unknown", unknownShare)
	requireFigures(stopped, "0.0/s", unknownShare)
	for node := 1; node < 7; node++ {
		stopped.Nodes[node].RecentPeers = []int{1, 2, 3, 4, 5, 6}
	}
	requireFigures(stopped, "0.0/s", "100.0% refused")

	// It returns, and then restarts between two polls.
	for _, elapsedSeconds := range []uint64{103, 104} {
		restarted := newSigningFleet(elapsedSeconds)
		restarted.Nodes[0].RecentPeriod, restarted.Nodes[0].Counters.CPUTime = time.Second, time.Duration(200-elapsedSeconds)
		requireFigures(restarted, "unknown", unknownShare)
	}
	requireFigures(newSigningFleet(105), "18.0/s", "2.0% refused")
}

func TestRefusalsAreUnknownWithoutAQuorumAndUnderARateLimit(t *testing.T) {
	withoutQuorum, rateLimited := newFleet(7), newFleet(7)
	markUnreachable(withoutQuorum, 0, 1, 2, 3)
	rateLimited.Nodes[2].RecentSignResults = client.SignResults{Signed: 600, RateLimitDenials: 50}
	for expected, fleet := range map[string]*client.FleetStatus{"no quorum": withoutQuorum, "rate limit": rateLimited} {
		d := newDashboard(t, fleet, nil)
		pollFleet(t, d, fleet)
		body := renderPage(t, d)
		require.Contains(t, body, `id="refusals">unknown<`)
		require.Contains(t, body, expected)
	}
}

func TestUnmeasuredAbsenceIsUnknown(t *testing.T) {
	fleet := newFleet(7)
	fleet.Nodes[1].State = client.NodeExpired
	fleet.Nodes[2].State, fleet.Nodes[2].Absence = client.NodeExpired, 200*time.Hour
	body := renderPage(t, newDashboard(t, fleet, nil))
	require.NotContains(t, body, ">0s<")
	require.Contains(t, body, ">200h0m0s<")
}

func TestThreeMembersDoNotDecideAGroupsFigures(t *testing.T) {
	fleet := newFleet(7)
	for node := range fleet.Nodes {
		status := &fleet.Nodes[node]
		if status.Leader = 6; node < 3 {
			status.CertifiedIndex, status.Term, status.Leader, status.OldestShareAge = 101, 9, 0, time.Second
			status.KeyCount, status.SpareEd25519Keys, status.RecentSignResults.Signed = 99_999, 9999, 1<<40
		}
	}
	fleet.Nodes[4].RecentSignResults.Overloaded = 600
	body := renderPage(t, newDashboard(t, fleet, nil))
	for _, expected := range []string{"share age 1h0m0s", "spare 8,192 / 8,192", ">75,000 keys", "<u>6</u>", "Signing requests were refused in group 0"} {
		require.Contains(t, body, expected)
	}
}
