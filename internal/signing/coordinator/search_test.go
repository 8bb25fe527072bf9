package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestThreeCorruptECDSASignersCauseNoRefusalOfAFirstRequest(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.SetDelay(33 * time.Millisecond)
	g.AwaitECDSA(g.ConnectClient().StartRequest(keyid.ECDSA))
	c := g.ConnectClient()
	alterPsi(g, seat.NewSet(1, 3, 5))
	err := g.AwaitOutcome(c.StartRequest(keyid.ECDSA)).Err
	require.NoError(t, err)
}

// At a round trip of 200 ms, a request has time for 4 attempts in sequence.
func TestThreeCorruptECDSASignersCauseNoRefusalOfADistantClient(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.SetDelay(100 * time.Millisecond)
	g.AwaitECDSA(g.ConnectClient().StartRequest(keyid.ECDSA))
	alterPsi(g, seat.NewSet(1, 3, 5))
	refusalCount := 0
	// Each client searches in another order, and some reach the honest set within their first request.
	for range 5 {
		c := g.ConnectClient()
		for earlierCount := refusalCount; g.AwaitOutcome(c.StartRequest(keyid.ECDSA)).Err != nil; refusalCount++ {
			require.Less(t, refusalCount-earlierCount, 4)
			g.AdvanceTime(11 * time.Second)
		}
	}
	require.Zero(t, refusalCount)
}

// An abort is no evidence of corruption, because members without setups abort too. So the sets are tried in sequence.
func TestThreeECDSASignersThatAbortLateCauseNoRefusalOfADistantClient(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	g.SetDelay(100 * time.Millisecond)
	g.AwaitECDSA(g.ConnectClient().StartRequest(keyid.ECDSA))
	g.Intercept = func(e *signingtest.Envelope) bool {
		if seat.NewSet(1, 3, 5).Has(e.From) && e.Kind == wire.KindReply && e.Status == wire.StatusSigned {
			e.Status, e.Payload = wire.StatusAborted, []byte{0}
		}
		return true
	}
	refusalCount := 0
	for range 5 {
		if g.AwaitOutcome(g.ConnectClient().StartRequest(keyid.ECDSA)).Err != nil {
			refusalCount++
		}
	}
	testenv.ExpectFailure(t, "Three corrupt ECDSA signers cause refusals", func(t require.TestingT) { require.Zero(t, refusalCount) })
}
