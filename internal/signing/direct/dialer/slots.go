package dialer

import (
	"context"
	"sync"
	"time"
)

const (
	// maxHandshakeCount handshakes take a client about 50 ms of CPU time, which bounds the delay of its requests.
	maxHandshakeCount = 64
	// maxSlotTime keeps the handshakes with paused members, whose kernels accept connections, from delaying the others for longer.
	maxSlotTime = 250 * time.Millisecond
)

// handshakeSlots is shared by all pools, as the CPUs are. Without a limit, thousands of handshakes share
// them equally, all exceed their timeout, and their repetitions do so again (journal/connection-cost.md).
var handshakeSlots = make(chan struct{}, maxHandshakeCount)

// acquireHandshakeSlot waits for a slot or for the end of ctx. The caller has its TCP connection, so an unreachable member takes no slot.
func acquireHandshakeSlot(ctx context.Context) (releaseSlot func()) {
	select {
	case handshakeSlots <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	releaseSlot = sync.OnceFunc(func() { <-handshakeSlots })
	time.AfterFunc(maxSlotTime, releaseSlot)
	return releaseSlot
}
