package apihandler

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

func TestOldUnreadResponsesAreAbortedForAnotherCredential(t *testing.T) {
	const pageSize, requestCount = 4 << 20, 100
	for _, credentialCount := range []int{2, 8, requestCount} {
		synctest.Test(t, func(t *testing.T) {
			limiter := &Limiter{MaxSize: 128 << 20}
			var connections []net.Conn
			// An admitted response blocks in its write until the connection is closed.
			startRequest := func(credentialID string) error {
				connection, _ := net.Pipe()
				connections = append(connections, connection)
				result := make(chan error, 1)
				go limiter.LimitHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
					assert.NoError(t, AcquireSlots(request.Context(), 1))
					err := AcquireResponseMemory(request.Context(), credentialID, pageSize)
					if result <- err; err == nil {
						_, _ = connection.Write([]byte("response"))
					}
				})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(connlimit.AttachConn(t.Context(), connection), http.MethodPost, "/", nil))
				return <-result
			}
			for index := range requestCount {
				_ = startRequest(fmt.Sprint("reader-", index%credentialCount)) // A refused request holds no response memory.
				require.Less(t, limiter.running.GetUsage(), limiter.MaxSize*7/8)
				time.Sleep(minUnreadTime / 10)
			}
			time.Sleep(IOTimeout)
			synctest.Wait()
			require.LessOrEqual(t, limiter.running.GetUsage(), limiter.MaxSize/2)
			assert.NoError(t, startRequest("admin"), "beside %d credentials", credentialCount)

			for _, connection := range connections {
				connection.Close()
			}
			synctest.Wait()
			require.Zero(t, limiter.running.GetUsage())
			require.Empty(t, limiter.responseSizes)
		})
	}
}
