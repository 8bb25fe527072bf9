package tcpdial

import (
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/sockettest"
)

func TestOnlyAForgottenConnectionIsClosed(t *testing.T) {
	for name, test := range map[string]struct {
		isForgotten, isUnreachable bool
		expectedErr                error
		timeout                    time.Duration
	}{
		"paused peer":          {expectedErr: os.ErrDeadlineExceeded, timeout: 1500 * time.Millisecond},
		"unreachable peer":     {isForgotten: true, isUnreachable: true, expectedErr: os.ErrDeadlineExceeded, timeout: 1500 * time.Millisecond},
		"forgotten connection": {isForgotten: true, expectedErr: net.ErrClosed, timeout: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			conn, err := Dial(t.Context(), nil, listener.Addr().String())
			require.NoError(t, err)
			defer conn.Close()
			accepted, err := listener.Accept()
			require.NoError(t, err)
			defer accepted.Close()
			if test.isForgotten {
				sockettest.DropPackets(t, accepted.(syscall.Conn))
			}
			if test.isUnreachable {
				sockettest.DropPackets(t, listener.(syscall.Conn))
			}
			_, err = conn.Write([]byte("request"))
			require.NoError(t, err)
			conn.WatchDelivery()
			require.NoError(t, conn.SetReadDeadline(time.Now().Add(test.timeout)))
			_, err = conn.Read(make([]byte, 1))
			require.ErrorIs(t, err, test.expectedErr)
		})
	}
}
