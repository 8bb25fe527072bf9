package signer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestBatchedStartsOfBothSchemesGiveValidSignatures(t *testing.T) {
	const requestCount = 25 * curve.BatchSize
	g := signingtest.NewGroup(t, 1)
	var c *signingtest.Client
	var signedCount, fullBatchCount int
	c = g.ConnectClient(func(config *coordinator.Config) {
		config.Send = func(to seat.Index, m *wire.Message) bool {
			payload := m.Encode()
			g.AfterFunc(g.GetDelay(signingtest.ClientSeat, to), func() {
				previousCount := signedCount
				require.True(t, c.Connections[to].ReceiveBatched(payload))
				if signedCount > previousCount {
					require.Equal(t, curve.BatchSize, signedCount-previousCount)
					fullBatchCount++
				}
				g.AfterFunc(time.Microsecond, c.Connections[to].FinishBatches)
			})
			return true
		}
	})
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindReply && e.Status == wire.StatusSigned {
			signedCount++
		}
		return true
	}
	var outcomes []*signingtest.Outcome
	for i := range requestCount {
		outcomes = append(outcomes, c.StartRequest([]keyid.Scheme{keyid.Ed25519, keyid.BIP340}[i%2]))
	}
	for _, outcome := range outcomes {
		g.AwaitSignature(outcome)
	}
	// An invalid partial signature would have caused another attempt.
	require.Equal(t, seat.Threshold*requestCount, signedCount)
	require.Positive(t, fullBatchCount)
	c.RequireIdle()
}

func TestBatchUsesNoNonceTwiceAndNoReplacedShare(t *testing.T) {
	for name, test := range map[string]struct {
		endBatch func(*signingtest.Group, *signer.Client)
		expected wire.Status
	}{
		"the connection closes": {func(_ *signingtest.Group, connection *signer.Client) { connection.Close() }, wire.StatusSigned},
		"the share is replaced": {func(g *signingtest.Group, connection *signer.Client) {
			g.RefreshShard(keyid.BIP340, seat.Full)
			connection.FinishBatches()
		}, wire.StatusRetry},
	} {
		t.Run(name, func(t *testing.T) {
			g := signingtest.NewGroup(t, 1)
			c := g.ConnectClient()
			start, connection := c.CaptureStart(keyid.BIP340), c.Connections[signingtest.SignerSeat]
			var statuses []wire.Status
			g.Intercept = func(e *signingtest.Envelope) bool {
				if e.Kind == wire.KindReply {
					statuses = append(statuses, e.Status)
				}
				return false
			}
			for range 2 {
				require.True(t, connection.ReceiveBatched(start.Encode()))
			}
			test.endBatch(g, connection)
			require.Equal(t, []wire.Status{wire.StatusRetry, test.expected}, statuses)
			require.Zero(t, g.Services[signingtest.SignerSeat].Signer.GetUsage())
		})
	}
}
