package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

func TestWaitingRequestIsRefusedOnceAnAttemptWouldMissItsDeadline(t *testing.T) {
	const attemptDuration = 200 * time.Millisecond
	f := newFixture()
	f.estimates[keyid.Ed25519].addSample(attemptDuration, attemptDuration)
	f.setCredits(keyid.Ed25519, 0)
	f.startRequest(keyid.Ed25519)
	f.advanceTime(RequestTimeout - 2*attemptDuration)
	require.Empty(t, f.finishes)
	f.advanceTime(attemptDuration)
	require.Len(t, f.finishes, 1)
	require.Equal(t, apierror.Overloaded, f.finishes[0].Err.Code)
}
