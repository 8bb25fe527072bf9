package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBBRIsReplacedOnlyFromTheMinimumRoundTrip(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	file, err := conn.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	descriptor := int(file.Fd())
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		t.Skipf("this process cannot select BBR: %v", err)
	}
	getAlgorithmAfterReplacement := func(minRoundTrip time.Duration) string {
		replaceBBR(descriptor, minRoundTrip)
		name, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		require.NoError(t, err)
		return name
	}
	require.Equal(t, "bbr", getAlgorithmAfterReplacement(time.Minute))
	require.Contains(t, []string{"cubic", "reno"}, getAlgorithmAfterReplacement(0))
}
