package dialer

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

// Every member accepts the connection and completes no handshake. A busy one sends alerts meanwhile, and a paused one nothing.
func TestMembersWhoseHandshakesWaitAreNoOutage(t *testing.T) {
	for alert, expected := range map[string]apierror.Code{connlimit.BusyAlert: apierror.Overloaded, "": apierror.NoQuorum} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() {
					defer conn.Close()
					for err := error(nil); err == nil && t.Context().Err() == nil; time.Sleep(300 * time.Millisecond) {
						_, err = io.WriteString(conn, alert)
					}
				}()
			}
		}()
		pool := newPoolForAddress(t, listener.Addr().String(), nil)
		pool.getGroup(0).startDialing()
		request := &auth.Request{Operation: auth.Sign, CredentialID: "backend", RequestID: "request", ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli(), KeyID: keyid.New(0, 0, 0, keyid.Ed25519, nil)}
		require.Eventually(t, func() bool {
			_, err := pool.Sign(t.Context(), request, 50*time.Millisecond, nil)
			return apierror.GetCode(err) == expected
		}, 20*time.Second, time.Millisecond)
		pool.Close()
	}
}
