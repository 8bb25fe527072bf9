package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestWaitingRequestIsRefusedOnlyAtItsDeadline(t *testing.T) {
	f := newFixture()
	f.estimates[keyid.Ed25519].addSample(time.Second, 0)
	f.setCredits(keyid.Ed25519, 0)
	f.startRequest(keyid.Ed25519)
	f.advanceTime(RequestTimeout - 1)
	require.Empty(t, f.finishes)
	f.advanceTime(1)
	require.Len(t, f.finishes, 1)
	require.Equal(t, apierror.Overloaded, f.finishes[0].Err.Code)
}

func TestSlowSignaturesOfThePastExcuseNoMissingRound(t *testing.T) {
	f := newFixture()
	f.estimates[keyid.ECDSA].addSample(time.Second, 0)
	f.setCredits(keyid.ECDSA, 1)
	a := f.startRequest(keyid.ECDSA)
	f.sendReplies(a, a.Signers, wire.Message{Status: wire.StatusAccepted})
	f.advanceTime(RequestTimeout / 4)
	for reporter := range a.Signers.Without(0).All() {
		f.reportStall(a, reporter, wire.RoundOpening, 0)
	}
	f.advanceTime(RequestTimeout / 4)
	require.False(t, f.getLastAttempt().Signers.Has(0), "the request still waits for seat 0")
}

// countBurstRefusals sends a burst to a flow without credits.
func (f *fixture) countBurstRefusals() int {
	f.setCredits(keyid.Ed25519, 0)
	f.finishes = nil
	for range 100 {
		f.startRequest(keyid.Ed25519)
	}
	return len(f.finishes)
}

func TestRequestsAfterAPauseOfAMemberHaveAlreadyWaited(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		f := newFixture()
		f.config.OwnSeat = seat.NewSet(0)
		f.completeAttempt(f.startRequest(keyid.Ed25519), true)
		if isPaused {
			f.now = f.now.Add(3 * time.Second)
		} else {
			f.advanceTime(3 * time.Second)
		}
		require.Equal(t, isPaused, f.countBurstRefusals() > 0)
	}
}

func TestMemberFollowsTheOverloadOfTwoPeers(t *testing.T) {
	for reporters, isOverloaded := range map[seat.Set]bool{seat.NewSet(1): false, seat.NewSet(0, 1): false, seat.NewSet(1, 2): true} {
		f := newFixture()
		f.config.OwnSeat = seat.NewSet(0)
		f.completeAttempt(f.startRequest(keyid.Ed25519), true)
		for reporter := range reporters.All() {
			for range 2 {
				f.applyEvent(Message{reporter, &wire.Message{Kind: wire.KindStart, Scheme: keyid.Ed25519, Request: &auth.Request{}, HasShed: true}})
			}
		}
		require.Equal(t, isOverloaded, f.countBurstRefusals() > 0, "reporters %v", reporters)
	}
}

func TestLightClientWithoutABudgetHedgesPastASilentSigner(t *testing.T) {
	f := newFixture()
	for f.config.Budget.TakeHedgePastLag(f.now) {
	}
	f.advanceTime(time.Second)
	a := f.startRequest(keyid.Ed25519)
	f.stopped = a.Signers & -a.Signers
	f.sendReplies(a, a.Signers&^f.stopped, wire.Message{Status: wire.StatusSigned})
	f.advanceTime(2 * testRoundTrip)
	require.Equal(t, retry.Hedge, f.getLastAttempt().Reason)
}
