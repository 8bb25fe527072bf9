package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

func TestOnlyRequestsAfterALightLoadAreABurst(t *testing.T) {
	m, now := NewMachine(Config{OwnSeat: seat.NewSet(0), Budget: &retry.Budget{}}), time.Unix(1e9, 0)
	request := Request{Key: keyid.ID{Scheme: keyid.Ed25519}}
	sendRequests := func(duration, interval time.Duration) {
		for end := now.Add(duration); now.Before(end); now = now.Add(interval) {
			request.ID, request.Deadline = request.ID+1, now.Add(RequestTimeout)
			m.HandleEvent(now, request)
			m.HandleEvent(now, Cancellation{RequestID: request.ID})
		}
	}
	sendRequests(5*time.Second, 20*time.Millisecond)
	sendRequests(admission.MaxBurstDuration-time.Millisecond, time.Millisecond)
	require.True(t, m.IsInBurst(now, request))
	sendRequests(100*time.Millisecond, time.Millisecond)
	require.False(t, m.IsInBurst(now, request), "the load lasts")

	m.HandleEvent(m.GetNextDeadline(), Tick{})
	now = now.Add(3 * time.Second)
	require.True(t, m.IsInBurst(now, request), "the member was idle")

	sendRequests(time.Second, time.Millisecond)
	now = now.Add(3 * time.Second)
	sendRequests(time.Millisecond, time.Millisecond)
	require.False(t, m.IsInBurst(now, request), "the member was paused")
}
