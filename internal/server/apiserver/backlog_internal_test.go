package apiserver

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

func TestConnectionWithABacklogIsRefusedUntilItIsDrained(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := transport.NewStreamListener(listener).Accept()
	require.NoError(t, err)
	defer receiver.Close()
	_, err = io.WriteString(sender, "abc")
	require.NoError(t, err)

	synctest.Test(t, func(t *testing.T) {
		s, ctx := &Server{}, connlimit.AttachConn(t.Context(), tls.Server(receiver, nil))
		readAndCheck := func(bufferSize int, delay time.Duration) error {
			size, err := receiver.Read(make([]byte, bufferSize))
			require.NoError(t, err)
			require.Equal(t, 1, size)
			time.Sleep(delay)
			return s.checkReadDelay(ctx)
		}
		require.NoError(t, readAndCheck(1, admission.MaxWaitTime-time.Nanosecond))
		refusal, _ := errors.AsType[*apierror.Error](readAndCheck(1, time.Nanosecond))
		require.NotNil(t, refusal)
		require.Equal(t, []any{apierror.Overloaded, admission.RetryAfter}, []any{refusal.Code, refusal.RetryAfter})
		require.NoError(t, s.checkReadDelay(t.Context()), "a request without that connection")
		require.NoError(t, readAndCheck(2, time.Minute))
	})
}
