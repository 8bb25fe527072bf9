package coordinator_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// The client reaches all 7 members, but only one set can exchange rounds. That set aborts a few attempts, as it may at a refresh.
func TestClientReturnsToTheOnlyWorkingSetAfterAnAbort(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	majority := seat.NewSet(0, 1, 4, 5)
	for _, suspects := range []seat.Set{0, seat.NewSet(1, 4, 5)} {
		for _, abortCount := range []int{1, 3} {
			for _, delay := range []time.Duration{0, 1800 * time.Millisecond} {
				t.Run(fmt.Sprint(suspects, abortCount, delay), func(t *testing.T) {
					c, remainingCount := g.ConnectClient(), 0
					g.Intercept = func(e *signingtest.Envelope) bool {
						if e.Status == wire.StatusSigned && e.From == 0 && remainingCount > 0 {
							e.Status, e.Payload, e.Trailer = wire.StatusAborted, []byte{byte(suspects)}, nil
							remainingCount--
						}
						return e.From == signingtest.ClientSeat || e.To == signingtest.ClientSeat || majority.Has(e.From) == majority.Has(e.To)
					}
					for range 3 {
						g.AwaitECDSA(c.StartRequest(keyid.ECDSA))
					}
					g.AdvanceTime(delay)
					remainingCount = abortCount
					require.Less(t, g.AwaitECDSA(c.StartRequest(keyid.ECDSA)).Latency, time.Second)
					require.Zero(t, remainingCount)
				})
			}
		}
	}
}
