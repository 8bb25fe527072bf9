package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestFlowPausesAfterARateLimit(t *testing.T) {
	f := newFixture()
	denyRequest := func() {
		t.Helper()
		count := len(f.prepares)
		attempt := f.startRequest(keyid.Ed25519)
		require.Len(t, f.prepares, count+1)
		f.sendReplies(attempt, attempt.Signers, wire.Message{Status: wire.StatusDenied, Payload: []byte("rate_limited scripted")})
	}
	requirePause := func(expected time.Duration) {
		t.Helper()
		denyRequest()
		count := len(f.prepares)
		f.finishes = nil
		f.advanceTime(expected - time.Millisecond)
		f.startRequest(keyid.Ed25519)
		require.Len(t, f.prepares, count, "an attempt takes the tokens that the buckets have gained")
		require.Equal(t, apierror.RateLimited, f.finishes[0].Err.Code)
		f.advanceTime(time.Millisecond)
	}
	// The first denial starts no pause.
	denyRequest()
	for _, pauseMS := range []time.Duration{100, 200, 400, 800, 1000, 1000} {
		requirePause(pauseMS * time.Millisecond)
	}
	f.completeAttempt(f.startRequest(keyid.Ed25519), true)
	requirePause(100 * time.Millisecond)
}
