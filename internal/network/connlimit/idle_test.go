package connlimit

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func isHandshakeCharged(t *testing.T) bool {
	c, _ := openConnection(t, openListener(t, &Limiter{}))
	// This budget never refills.
	c.listener.cpuBudget = rate.NewLimiter(0, int(maxBurstTime.Microseconds()))
	_, err := c.Write([]byte("handshake"))
	require.NoError(t, err)
	return c.listener.cpuBudget.Tokens() < float64(maxBurstTime.Microseconds())
}

func TestHandshakeIsChargedOnlyWhileOtherGoroutinesWait(t *testing.T) {
	for deadline := time.Now().Add(time.Minute); isHandshakeCharged(t); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "every handshake of an idle process was charged")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 2 {
		go func() {
			for t.Context().Err() == nil {
				runtime.Gosched()
			}
		}()
	}
	require.True(t, isHandshakeCharged(t))
}
