package apihandler

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// The handlers write nothing, as if they were still encoding. So their connection is not blocked, and could serve other calls.
func TestAbortOfAResponseThatIsBeingEncodedKeepsItsConnection(t *testing.T) {
	const pageSize = 4 << 20
	var connectionErr error
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{MaxSize: 128 << 20}
		connection, _ := net.Pipe()
		encoded := make(chan struct{})
		defer close(encoded)
		startRequest := func(credentialID string) {
			go limiter.LimitHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				assert.NoError(t, AcquireSlots(request.Context(), 1))
				if AcquireResponseMemory(request.Context(), credentialID, pageSize) == nil {
					<-encoded
				}
			})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(connlimit.AttachConn(t.Context(), connection), http.MethodPost, "/", nil))
			synctest.Wait()
		}
		for _, credentialID := range []string{"first", "second"} {
			for range limiter.MaxSize / 2 / pageSize {
				startRequest(credentialID)
			}
			time.Sleep(minUnreadTime)
		}
		require.Positive(t, limiter.abortedSize)
		time.Sleep(abortTimeout)
		connectionErr = connection.SetDeadline(time.Time{})
	})
	testenv.ExpectFailure(t, "A response that takes 2 s to encode can close its connection", func(t require.TestingT) { require.NoError(t, connectionErr) })
}
