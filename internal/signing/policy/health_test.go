package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestRequestProbesOnlyTheMembersThatDoNotSign(t *testing.T) {
	f := newFixture()
	f.advanceTime(sampleInterval)
	signers := f.startRequest(keyid.Ed25519).Signers
	require.Len(t, f.sends, 1)
	require.Equal(t, wire.KindProbe, f.sends[0].Kind)
	require.Equal(t, seat.Full&^signers, f.sends[0].To)
}

// measureRegions gives the members the round trips of a client in the first of three regions, as its pings do.
func (f *fixture) measureRegions() {
	f.peers = [seat.Count]peer{}
	for member, roundTripMS := range []time.Duration{1, 1, 1, 14, 14, 66, 66} {
		f.applyEvent(Condition{Member: seat.Index(member), RoundTrip: roundTripMS * time.Millisecond})
	}
}

func TestPingsCorrectTheRoundTripOfABusyHandshake(t *testing.T) {
	f := newFixture()
	f.measureRegions()
	f.setRoundTrip(seat.NewSet(3, 4), 80*time.Millisecond)
	f.applyEvent(Condition{Member: 4, RoundTrip: 14 * time.Millisecond})
	require.Equal(t, seat.NewSet(0, 1, 2, 4), f.startRequest(keyid.Ed25519).Signers)
}

func TestRequestProbesNoDistantMemberBetweenTwoPings(t *testing.T) {
	f := newFixture()
	f.measureRegions()
	f.advanceTime(2 * time.Second)
	f.startRequest(keyid.Ed25519)
	require.Len(t, f.sends, 1)
	require.Equal(t, seat.NewSet(4), f.sends[0].To)
}

func TestHedgeWaitsForTheRoundTripOfTheNextMember(t *testing.T) {
	for isNearMemberDegraded, expected := range map[bool]time.Duration{false: 21 * time.Millisecond, true: 66 * time.Millisecond} {
		f := newFixture()
		f.measureRegions()
		f.applyEvent(Condition{Member: 4, IsDegraded: isNearMemberDegraded})
		f.startRequest(keyid.Ed25519)
		require.Equal(t, expected, f.GetNextDeadline().Sub(f.now))
	}
}

// One near member cannot replace two, so the requests that follow would go to the distant region.
func TestTwoLateSignersMissOnlyAfterTheRoundTripOfTheSecondSubstitute(t *testing.T) {
	f := newFixture()
	f.measureRegions()
	f.stopped = seat.NewSet(0, 1)
	f.sendReplies(f.startRequest(keyid.Ed25519), seat.NewSet(2, 3), wire.Message{Status: wire.StatusSigned})
	f.advanceTime(65 * time.Millisecond)
	require.Zero(t, f.GetSilentMembers(0))
	f.advanceTime(time.Millisecond)
	require.Equal(t, f.stopped, f.GetSilentMembers(0))
}

func TestSilentMemberGetsProbesAtAGrowingInterval(t *testing.T) {
	f := newFixture()
	f.Machine.now, f.stopped = f.now, seat.NewSet(6)
	f.peers[6].recordMiss(f.now)
	var probeTimesMS []int64
	for elapsed := time.Duration(0); elapsed < 1200*time.Millisecond; elapsed += 10 * time.Millisecond {
		if f.sendProbes(f.stopped, sampleInterval); f.peers[6].probeTime.Equal(f.Machine.now) {
			probeTimesMS = append(probeTimesMS, elapsed.Milliseconds())
		}
		f.Machine.now = f.Machine.now.Add(10 * time.Millisecond)
	}
	require.Equal(t, []int64{0, 100, 300, 500, 700, 900, 1100}, probeTimesMS)
}
