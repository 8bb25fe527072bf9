package processors

// reservedStackSize makes the stack 16 KiB, which holds a signature's verification and a TLS write.
const reservedStackSize = 8 << 10

// ReserveStack grows the stack of a new goroutine in one step, while it has few frames to move.
// Doubling it at several depths takes 5% of a client's CPU time.
func ReserveStack() { enterLargeFrame(-1) }

// enterLargeFrame does not touch its frame for a negative index.
//
//go:noinline
func enterLargeFrame(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [reservedStackSize]byte
	frame[index] = 1
	return frame[index/2]
}
