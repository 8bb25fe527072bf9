package coordinator_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The client reaches seats 0 to 3, and seat 0 loses its peers. Seat 1 coordinates the fallbacks.
func TestClientSignsECDSAThroughAMemberBesideAnIsolatedSigner(t *testing.T) {
	g, budget := newECDSAGroup(t, 1, seat.Full), new(retry.Budget)
	g.SetDelay(50 * time.Millisecond)
	client := g.ConnectClient(func(config *coordinator.Config) {
		sendMessage := config.Send
		config.Budget, config.HasFallback = budget, true
		config.Send = func(to seat.Index, m *wire.Message) bool { return to < seat.Threshold && sendMessage(to, m) }
	})
	g.AwaitECDSA(client.StartRequest(keyid.ECDSA))
	splitMembers(g, seat.Full.Without(0))
	const requestCount, burstSize = 20, 10
	codeCounts := map[apierror.Code]int{}
	for index := range requestCount {
		request := g.NewRequest(keyid.ECDSA, 0)
		client.StartSign(request, func(_ *coordinator.Result, err error) {
			if !errors.Is(err, retry.ErrFallback) {
				codeCounts[apierror.GetCode(err)]++
				return
			}
			g.Services[1].Coordinator.StartSign(request, func(_ *coordinator.Result, err error) {
				budget.EndFallback(err)
				codeCounts[apierror.GetCode(err)]++
			})
		})
		if (index+1)%burstSize == 0 {
			g.AdvanceTime(time.Second)
		}
	}
	g.AdvanceTime(2 * coordinator.RequestTimeout)
	testenv.ExpectFailure(t, "A client that reaches an isolated member is refused ECDSA", func(t require.TestingT) {
		require.Equal(t, map[apierror.Code]int{"": requestCount}, codeCounts)
	})
}
