package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// A tick dates the entries before it, so old clocks would make an absence seem longer than it is.
func TestTickOmitsReportsFromBeforeADelay(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	early, hasReport := getSeats(c.listFollowers()[:2]...), false
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		hasReport = hasReport || message.Report != nil
		return message.Report == nil || early.Has(p.From.Seat)
	})
	c.WaitUntil(time.Minute, "a report", func() bool { return hasReport })
	c.AdvanceTime(2 * time.Second)
	tickIndex := c.GetCertifiedState().TickIndex
	c.Intercept = nil
	c.WaitUntil(recoveryTimeout, "the tick", func() bool { return c.GetCertifiedState().TickIndex > tickIndex })
	require.WithinDuration(t, c.GetWallTime(), time.UnixMilli(c.GetCertifiedState().TimeMS), 1500*time.Millisecond)
}
