package retry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const idleHandshakeTime = 200 * time.Millisecond

var survivors, restartTime = seat.NewSet(4, 5, 6), time.Unix(1000, 0)

func drawOne() float64 { return 1 }

func newConnectedPacer() *retry.RedialPacer {
	pacer := new(retry.RedialPacer)
	for member := range seat.Full.All() {
		pacer.EndDial(member, idleHandshakeTime, seat.Full, time.Unix(1, 0), drawOne)
	}
	return pacer
}

func TestOnlyADelayedHandshakePausesTheNextRedial(t *testing.T) {
	for delay, expectedPause := range map[time.Duration]time.Duration{0: 0, time.Millisecond: 64 * time.Millisecond, 500 * time.Millisecond: time.Second} {
		pacer, endTime := newConnectedPacer(), restartTime.Add(idleHandshakeTime+delay)
		require.True(t, pacer.StartDial(0, survivors, restartTime))
		require.False(t, pacer.StartDial(1, survivors, restartTime), "the first dial completes the quorum")
		pacer.EndDial(0, idleHandshakeTime+delay, survivors.With(0), endTime, drawOne)
		require.Equal(t, delay == 0, pacer.StartDial(1, survivors.With(0), endTime.Add(expectedPause/2)))
		require.Equal(t, delay != 0, pacer.StartDial(2, survivors.With(0), endTime.Add(expectedPause)))
	}
}

func TestNoPauseDelaysTheRedialsOfAQuorum(t *testing.T) {
	pacer := newConnectedPacer()
	pacer.EndDial(0, time.Second, seat.Full, restartTime, drawOne)
	for member := range seat.Full.All() {
		require.Equal(t, member < seat.Threshold, pacer.StartDial(member, 0, restartTime))
	}
	require.True(t, pacer.StartDial(6, 0, restartTime.Add(time.Second)), "the dials in progress are overdue")
}

func TestRedialsAreNotPacedWithoutAnOutage(t *testing.T) {
	pacer := newConnectedPacer()
	for member := range seat.Index(3) {
		require.True(t, pacer.StartDial(member, survivors.With(3), restartTime))
	}
}
