package apihandler

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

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
	testenv.ExpectFailure(t, "Several credentials can use up the response memory", func(t require.TestingT) { require.NoError(t, err) })
}
