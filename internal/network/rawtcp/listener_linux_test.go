package rawtcp

import (
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"
)

type socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

func listenOrdinary(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func openPair(t *testing.T, listen func(string) (net.Listener, error)) (server socket, client *net.TCPConn) {
	listener, err := listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { client.Close(); accepted.Close() })
	return accepted.(socket), client
}

// runOnBothListeners shows that package net meets the same expectations.
func runOnBothListeners(t *testing.T, test func(t *testing.T, listen func(string) (net.Listener, error))) {
	t.Run("net", func(t *testing.T) { test(t, listenOrdinary) })
	t.Run("rawtcp", func(t *testing.T) { test(t, Listen) })
}

func TestAcceptedConnectionMeetsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
		server, client := openPair(t, Listen)
		return server, client, func() { server.Close(); client.Close() }, nil
	})
}

func TestAcceptedConnectionHasTheOptionsAndAddressesOfPackageNet(t *testing.T) {
	getOptions := func(server socket, client *net.TCPConn) (values []int) {
		require.Equal(t, client.LocalAddr().String(), server.RemoteAddr().String())
		require.Equal(t, client.RemoteAddr().String(), server.LocalAddr().String())
		raw, err := server.SyscallConn()
		require.NoError(t, err)
		addValue := func(value int, err error) {
			require.NoError(t, err)
			values = append(values, value)
		}
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			for _, name := range []int{unix.TCP_NODELAY, unix.TCP_KEEPIDLE, unix.TCP_KEEPINTVL, unix.TCP_KEEPCNT} {
				addValue(unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, name))
			}
			addValue(unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE))
			addValue(unix.FcntlInt(descriptor, unix.F_GETFD, 0))
			addValue(unix.FcntlInt(descriptor, unix.F_GETFL, 0))
			require.EqualValues(t, unix.BPF_TCP_ESTABLISHED, GetInfo(descriptor).State)
		}))
		return values
	}
	require.Equal(t, getOptions(openPair(t, listenOrdinary)), getOptions(openPair(t, Listen)))
}

func TestWriteBeyondTheKernelBufferArrivesWholeBeforeTheEOF(t *testing.T) {
	runOnBothListeners(t, func(t *testing.T, listen func(string) (net.Listener, error)) {
		server, client := openPair(t, listen)
		expected := make([]byte, 16<<20)
		rand.Read(expected)
		go func() {
			if size, err := server.Write(expected); err != nil || size != len(expected) || server.CloseWrite() != nil {
				client.Close()
			}
		}()
		received, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Equal(t, expected, received)
	})
}

// net/http and crypto/tls continue after a temporary error, and callers compare the others.
func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	runOnBothListeners(t, func(t *testing.T, listen func(string) (net.Listener, error)) {
		server, client := openPair(t, listen)
		raw, err := server.SyscallConn()
		require.NoError(t, err)
		readBothWays := func() []error {
			_, err := server.Read(make([]byte, 1))
			return []error{err, raw.Read(func(uintptr) bool { return false })}
		}
		require.NoError(t, server.SetReadDeadline(time.Unix(1, 0)))
		for _, err := range readBothWays() {
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			require.IsType(t, &net.OpError{}, err)
			require.True(t, err.(*net.OpError).Temporary()) //nolint:errorlint // The callers do not unwrap it.
		}

		require.NoError(t, server.SetReadDeadline(time.Time{}))
		require.NoError(t, client.SetLinger(0))
		require.NoError(t, client.Close())
		_, err = server.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
		_, err = server.Write([]byte{0})
		require.ErrorIs(t, err, syscall.EPIPE)

		require.NoError(t, server.Close())
		for _, err := range append(readBothWays(), server.Close(), server.CloseWrite(), server.SetDeadline(time.Time{})) {
			require.ErrorIs(t, err, net.ErrClosed)
		}
	})
}

func TestListenerSurvivesAResetAndALackOfDescriptorsUntilItIsClosed(t *testing.T) {
	runOnBothListeners(t, func(t *testing.T, listen func(string) (net.Listener, error)) {
		listener, err := listen("127.0.0.1:0")
		require.NoError(t, err)
		client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		require.NoError(t, client.SetLinger(0))
		require.NoError(t, client.Close())

		var limit syscall.Rlimit
		require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
		_, err = listener.Accept()
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
		require.ErrorIs(t, err, syscall.EMFILE)
		require.True(t, err.(*net.OpError).Temporary()) //nolint:errorlint // net/http does not unwrap it.

		accepted, err := listener.Accept()
		require.NoError(t, err)
		require.NotEmpty(t, accepted.RemoteAddr().String())
		require.NoError(t, accepted.Close())

		go listener.Close()
		_, err = listener.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
	})
}
