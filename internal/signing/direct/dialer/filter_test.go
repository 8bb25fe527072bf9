package dialer

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/tcpdial"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

// dialClosingListener returns the error of a handshake that gets only answer.
func dialClosingListener(t *testing.T, answer string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_, _ = connection.Read(make([]byte, 16<<10))
			_, _ = io.WriteString(connection, answer)
			connection.Close()
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	_, err = transport.OpenStream(t.Context(), conn, &tls.Config{ServerName: "node"}, maxClientUnsentSize)
	require.Error(t, err)
	return err
}

func newUndialedPool(t *testing.T) *Pool {
	pool := NewPool(Config{GetBudget: func(uint16) *retry.Budget { return new(retry.Budget) }})
	t.Cleanup(pool.Close)
	pool.getGroup(0).startDialing = func() {}
	return pool
}

func TestClientSignsThroughAMemberAfterTheRestartOfAFirewall(t *testing.T) {
	for answer, isDirect := range map[string]bool{"": false, connlimit.BusyAlert: true} {
		pool := newUndialedPool(t)
		g := pool.getGroup(0)
		recordDials := func(count int, err error) {
			for _, l := range g.links {
				for range count {
					l.recordDial(err)
				}
			}
		}
		dialError, handshakeError := &net.OpError{Op: "dial"}, dialClosingListener(t, answer)
		for range 2 {
			recordDials(1, dialError)
			recordDials(minFilteredDialCount-1, handshakeError)
			require.True(t, pool.PrepareSignature(0))
			recordDials(1, handshakeError)
			require.Equal(t, isDirect, pool.PrepareSignature(0), handshakeError)
		}
	}
}

func TestClientSignsThroughAMemberIfOnlyItsHandshakesTimeOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, handshakeError := transport.OpenStream(ctx, conn, &tls.Config{ServerName: "node"}, maxClientUnsentSize)
	_, dialError := tcpdial.Dial(ctx, nil, listener.Addr().String())
	for err, isDirect := range map[error]bool{handshakeError: false, dialError: true} {
		require.ErrorIs(t, err, context.DeadlineExceeded)
		pool := newUndialedPool(t)
		for _, l := range pool.getGroup(0).links {
			l.recordDial(err)
		}
		require.Equal(t, isDirect, pool.PrepareSignature(0), err)
	}
}
