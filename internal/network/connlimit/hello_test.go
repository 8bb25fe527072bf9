package connlimit

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHelloIsRefusedOnlyIfItsClientHasClosed(t *testing.T) {
	listener := openListener(t, &Limiter{})
	for _, isReset := range []bool{false, true} {
		server, client := openConnection(t, listener)
		checkHello := func() error {
			_, err := RefuseAbandonedHello(&tls.ClientHelloInfo{Conn: server})
			return err
		}
		require.NoError(t, checkHello())
		_, err := client.Write([]byte{1})
		require.NoError(t, err)
		require.NoError(t, checkHello())
		_, err = server.Read(make([]byte, 1))
		require.NoError(t, err, "the check has consumed the byte")

		if isReset {
			require.NoError(t, client.(*net.TCPConn).SetLinger(0))
		}
		require.NoError(t, client.Close())
		require.Eventually(t, func() bool { return checkHello() != nil }, time.Minute, time.Millisecond)
	}
}
