// Package sockettest makes a test's own sockets lose packets, which needs no privilege.
package sockettest

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// DropPackets makes the kernel drop all later packets to socket without an answer, as a NAT does that has forgotten a connection.
// It skips a closed socket.
func DropPackets(t testing.TB, socket syscall.Conn) {
	t.Helper()
	raw, err := socket.SyscallConn()
	require.NoError(t, err)
	_ = raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}})
	})
	require.NoError(t, err)
}
