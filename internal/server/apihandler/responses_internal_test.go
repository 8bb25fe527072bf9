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

func TestUnreadResponsesOfSeveralCredentialsLeaveMemoryForOthers(t *testing.T) {
	const pageSize, credentialCount, requestCount = 4 << 20, 8, 100
	limiter := &Limiter{MaxSize: 128 << 20}
	var err error
	// Each admitted response stays unread while the next request runs.
	var serveRequest func(index int)
	serveRequest = func(index int) {
		limiter.LimitHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			require.NoError(t, AcquireSlots(request.Context(), 1))
			if index == requestCount {
				err = AcquireResponseMemory(request.Context(), "admin", pageSize)
				return
			}
			_ = AcquireResponseMemory(request.Context(), fmt.Sprint("reader-", index%credentialCount), pageSize) // A refused request holds no response memory.
			serveRequest(index + 1)
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
	}
	serveRequest(0)
	require.NoError(t, err)
}
