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
	for _, credentialCount := range []int{2, 8, 100} {
		synctest.Test(t, func(t *testing.T) { requirePageBesideUnreadResponses(t, credentialCount, 100, 4<<20) })
	}
}

// Each credential holds one response, which is below its equal share.
func TestUnreadResponsesWithinTheirSharesExcludeNoCredential(t *testing.T) {
	for credentialCount, unreadSize := range map[int]int{14: 4300 << 10, 30: 2 << 20} {
		synctest.Test(t, func(t *testing.T) { requirePageBesideUnreadResponses(t, credentialCount, credentialCount, unreadSize) })
	}
}

// requirePageBesideUnreadResponses requires that a further credential gets a page after requestCount requests whose responses nobody reads.
func requirePageBesideUnreadResponses(t *testing.T, credentialCount, requestCount, unreadSize int) {
	const pageSize = 4 << 20
	limiter := &Limiter{MaxSize: 128 << 20}
	var connections []net.Conn
	// An admitted response blocks in its write until the connection is closed.
	startRequest := func(credentialID string, size int) error {
		connection, _ := net.Pipe()
		connections = append(connections, connection)
		result := make(chan error, 1)
		go limiter.LimitHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			assert.NoError(t, AcquireSlots(request.Context(), 1))
			err := AcquireResponseMemory(request.Context(), credentialID, size)
			if result <- err; err == nil {
				_, _ = connection.Write([]byte("response"))
			}
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(connlimit.AttachConn(t.Context(), connection), http.MethodPost, "/", nil))
		return <-result
	}
	for index := range requestCount {
		_ = startRequest(fmt.Sprint("reader-", index%credentialCount), unreadSize) // A refused request holds no response memory.
		require.Less(t, limiter.running.GetUsage(), limiter.MaxSize*7/8)
		time.Sleep(minUnreadTime / 10)
	}
	time.Sleep(IOTimeout)
	synctest.Wait()
	require.LessOrEqual(t, limiter.running.GetUsage(), limiter.MaxSize/2)
	assert.NoError(t, startRequest("admin", pageSize), "beside %d credentials", credentialCount)

	for _, connection := range connections {
		connection.Close()
	}
	synctest.Wait()
	require.Zero(t, limiter.running.GetUsage())
	require.Empty(t, limiter.responseSizes)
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
