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

func TestSilentMemberGetsProbesAtAGrowingInterval(t *testing.T) {
	f := newFixture()
	f.Machine.now, f.stopped = f.now, seat.NewSet(6)
	f.peers[6].recordMiss(f.now)
	var probeTimesMS []int64
	for elapsed := time.Duration(0); elapsed < 1200*time.Millisecond; elapsed += 10 * time.Millisecond {
		if f.sendProbes(f.stopped); f.peers[6].probeTime.Equal(f.Machine.now) {
			probeTimesMS = append(probeTimesMS, elapsed.Milliseconds())
		}
		f.Machine.now = f.Machine.now.Add(10 * time.Millisecond)
	}
	require.Equal(t, []int64{0, 100, 300, 500, 700, 900, 1100}, probeTimesMS)
}
