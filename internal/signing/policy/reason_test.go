package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestMemberThatDeclinesAHandshakeAsBusyIsAlive(t *testing.T) {
	for busyMembers, expected := range map[seat.Set]apierror.Code{seat.NewSet(0, 1): apierror.Overloaded, seat.NewSet(0): apierror.NoQuorum} {
		f := newFixture()
		f.stopped = seat.NewSet(0, 1, 2, 3, 4)
		for member := range f.stopped.All() {
			f.applyEvent(Disconnection{Member: member})
			f.applyEvent(Condition{Member: member, IsDegraded: true, IsBusy: busyMembers.Has(member)})
		}
		f.startRequest(keyid.Ed25519)
		f.advanceTime(RequestTimeout)
		require.Equal(t, expected, f.finishes[0].Err.Code, "seats %v are busy", busyMembers)
	}
}

// declineRequest starts a request, and lets members decline each of its attempts until it ends.
func (f *fixture) declineRequest(members seat.Set, payload ...byte) *apierror.Error {
	f.finishes, f.prepares = nil, nil
	f.startRequest(keyid.Ed25519)
	for index := 0; len(f.finishes) == 0; {
		if index == len(f.prepares) {
			f.advanceTime(time.Millisecond)
			continue
		}
		a := f.prepares[index]
		for signer := range (a.Signers & members).All() {
			if len(f.finishes) == 0 {
				f.sendReplies(a, seat.NewSet(signer), wire.Message{Status: wire.StatusUnavailable, Payload: payload})
			}
		}
		if index++; a.Signers&members == 0 {
			f.completeAttempt(a, true)
		}
	}
	return f.finishes[0].Err
}

func TestLostShardNeedsFourMembers(t *testing.T) {
	f := newFixture()
	require.Nil(t, f.declineRequest(seat.NewSet(0, 1, 2), byte(wire.CauseShardLost)))

	f = newFixture()
	f.stopped = seat.NewSet(3)
	f.applyEvent(Disconnection{Member: 3})
	err := f.declineRequest(seat.NewSet(0, 1, 2), byte(wire.CauseShardLost))
	require.False(t, apierror.IsShardLost(err), "%v", err)
	require.ErrorContains(t, err, "seat 2 has no share of a lost shard")

	f = newFixture()
	startTime := f.now
	require.True(t, apierror.IsShardLost(f.declineRequest(seat.NewSet(0, 1, 2, 3), byte(wire.CauseShardLost))))
	require.Equal(t, startTime, f.now)
}

func TestOnlyMembersThatAreNotServingCostAFlowItsCredits(t *testing.T) {
	for name, test := range map[string]struct {
		payload         []byte
		expectedCredits int
	}{
		"not serving":      {[]byte{byte(wire.CauseNotServing)}, 1},
		"release 82e9f125": {nil, 1},
		"no share":         {[]byte{byte(wire.CauseNoShare)}, initialCredits},
		"sessions held":    {[]byte{byte(wire.CauseSessionsHeld)}, initialCredits},
		"later release":    {[]byte{200}, initialCredits},
	} {
		f := newFixture()
		require.Equal(t, apierror.NoQuorum, f.declineRequest(seat.NewSet(0, 1, 2, 3), test.payload...).Code, name)
		require.Equal(t, test.expectedCredits, f.getFlow(flowID{scheme: keyid.Ed25519}).queue.GetLoad().Credits, name)
	}
}

func TestMemberNamesItselfAsTheCauseOnlyIfItWasCutOffOrPaused(t *testing.T) {
	newMember := func() *fixture {
		f := newFixture()
		f.config.OwnSeat = seat.NewSet(0)
		return f
	}
	require.False(t, apierror.HasMemberCause(newMember().declineRequest(seat.NewSet(1, 2, 3, 4), byte(wire.CauseNotServing))))

	f := newMember()
	f.stopped = seat.Full.Without(0)
	f.startRequest(keyid.Ed25519)
	f.advanceTime(RequestTimeout)
	require.Equal(t, apierror.NoQuorum, f.finishes[0].Err.Code)
	require.True(t, apierror.HasMemberCause(f.finishes[0].Err))

	for _, isPaused := range []bool{false, true} {
		f = newMember()
		f.setCredits(keyid.Ed25519, 0)
		if f.startRequest(keyid.Ed25519); isPaused {
			f.now = f.now.Add(2 * RequestTimeout)
			f.applyEvent(Tick{})
		}
		f.advanceTime(RequestTimeout)
		require.Equal(t, apierror.Overloaded, f.finishes[0].Err.Code)
		require.Equal(t, isPaused, apierror.HasMemberCause(f.finishes[0].Err))
	}
}
