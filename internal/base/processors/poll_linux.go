package processors

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollTrigger is an eventfd in the runtime's network poller. That is edge-triggered, so each increment is an event, and nothing reads the counter.
type pollTrigger struct {
	file       *os.File
	conn       syscall.RawConn
	callback   func(descriptor uintptr) (isDone bool)
	isSignaled bool
}

// idleTriggers is no sync.Pool, which would leave the descriptors to the garbage collector.
var idleTriggers = make(chan *pollTrigger, 64)

func newPollTrigger() (*pollTrigger, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	t := &pollTrigger{file: os.NewFile(uintptr(descriptor), "poll trigger")}
	t.callback = t.signalOnce
	t.conn, err = t.file.SyscallConn()
	return t, err
}

// signalOnce increments the counter in its first call, and ends the wait in its second.
func (t *pollTrigger) signalOnce(descriptor uintptr) (isDone bool) {
	if t.isSignaled {
		return true
	}
	increment := uint64(1)
	_, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	t.isSignaled = true
	return errno != 0
}

// waitForNetworkPoll parks the caller until the runtime has polled the network, which a processor does when it has no runnable goroutine.
// After an error, such as a lack of descriptors, the caller only continues earlier.
func waitForNetworkPoll() {
	var t *pollTrigger
	select {
	case t = <-idleTriggers:
	default:
		var err error
		if t, err = newPollTrigger(); err != nil {
			return
		}
	}
	t.isSignaled = false
	_ = t.conn.Read(t.callback)
	select {
	case idleTriggers <- t:
	default:
		t.file.Close()
	}
}
