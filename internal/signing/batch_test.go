package signing_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/ecdsa"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// The clock is simulated, so no input may fail, however busy the machine is. The round trip is 200 ms.
func TestLargestBatchSucceedsWholeAtTheFirstAttempt(t *testing.T) {
	for _, scheme := range keyid.Schemes {
		for _, isDirect := range []bool{true, false} {
			g := signingtest.NewECDSAGroup(t, 1, seat.Full, ecdsa.Register)
			g.SetDelay(100 * time.Millisecond)
			sender := g.Services[0].Coordinator
			var announce func(*auth.Request, int)
			if isDirect {
				sender = g.ConnectClient().Coordinator
				announce = sender.AnnounceBatch
			}
			synctest.Test(t, func(t *testing.T) { requireWholeBatch(t, g, scheme, sender, announce) })
		}
	}
}

func requireWholeBatch(t *testing.T, g *signingtest.Group, scheme keyid.Scheme, sender *coordinator.Coordinator, announce func(*auth.Request, int)) {
	requests := make([]*auth.Request, auth.MaxBatchSize)
	for index := range requests {
		requests[index] = g.NewRequest(scheme, 0)
	}
	// Only this goroutine may use g, so each worker of the batch sends a channel for its result.
	workers := make(chan chan error, len(requests))
	var isDone atomic.Bool
	go func() {
		admission.RunBatch(requests, announce, func(int, error) error {
			result := make(chan error)
			workers <- result
			return <-result
		})
		isDone.Store(true)
	}()
	startedCount := 0
	for synctest.Wait(); !isDone.Load(); synctest.Wait() {
		if len(workers) == 0 {
			g.RunNextEvent()
			continue
		}
		result := <-workers
		sender.StartSign(requests[startedCount], func(_ *coordinator.Result, err error) {
			assert.NoError(t, err, scheme)
			result <- err
		})
		startedCount++
	}
	require.Equal(t, auth.MaxBatchSize, startedCount)
}
