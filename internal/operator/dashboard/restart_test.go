package dashboard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

// newStartedFleet returns a group whose processes have run for 10 s.
func newStartedFleet(isFirstStart bool) *client.FleetStatus {
	fleet := newSigningFleet(10)
	for node := range fleet.Nodes {
		status := &fleet.Nodes[node]
		status.RecentPeriod = 10 * time.Second
		if isFirstStart {
			status.Counters.GeneratedKeys = uint64(status.KeyCount + status.SpareEd25519Keys + status.SpareSecp256k1Keys)
		}
	}
	return fleet
}

func TestChromiumShowsNoRefusedShareAfterAWholeGroupHasRestarted(t *testing.T) {
	d := newDashboard(t, newStartedFleet(true), nil)
	b := openBrowser(t, d, 1440)
	b.waitForText("2.0% refused")
	restarted := newStartedFleet(false)
	// One member's word does not count.
	restarted.Nodes[6].RecentPeriod = time.Minute
	pollFleet(t, d, restarted)
	require.False(t, d.page.Load().Fleet.Groups[0].HasAllResults)
	b.waitForText("refused share unknown")
	pollFleet(t, d, newSigningFleet(70))
	b.waitForText("2.0% refused")
}

func TestChromiumNamesAGroupWhoseSigningIsHeld(t *testing.T) {
	fleet := newFleet(14)
	for node := 7; node < 11; node++ {
		fleet.Nodes[node].Alerts = []client.Alert{{Name: "signing_held"}}
	}
	d := newDashboard(t, fleet, nil)
	require.Equal(t, severityCritical, d.page.Load().Fleet.ListBanners()[0].Severity)
	openBrowser(t, d, 1440).waitForText("Signing is held in group 1.")
}
