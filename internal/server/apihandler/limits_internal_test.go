package apihandler

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

func TestEvictionClosesOnlyTheBlockedUnauthenticatedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{MaxSize: SlotSize}
		serveRequest := func(connection net.Conn, handle func(context.Context)) {
			request := httptest.NewRequestWithContext(connlimit.AttachConn(t.Context(), connection), http.MethodPost, "/", nil)
			handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { handle(request.Context()) })
			limiter.LimitHandler(handler).ServeHTTP(httptest.NewRecorder(), request)
		}
		// The first request authenticates and the second does not. Both block in a write.
		var connections [2]net.Conn
		for i := range connections {
			connections[i], _ = net.Pipe()
			go serveRequest(connections[i], func(ctx context.Context) {
				if i > 0 || AcquireSlots(ctx, 1) == nil {
					_, _ = connections[i].Write([]byte("response"))
				}
			})
			synctest.Wait()
		}
		start := time.Now()
		serveRequest(nil, func(ctx context.Context) {
			require.Equal(t, apierror.Overloaded, apierror.GetCode(AcquireSlots(ctx, 1)))
		})
		require.Equal(t, evictionTimeout, time.Since(start))
		require.Equal(t, SlotSize, limiter.running.GetUsage())

		connections[0].Close()
		synctest.Wait()
		require.Zero(t, limiter.running.GetUsage())
		require.Zero(t, limiter.pending.Len())
	})
}

func TestBodyBytesCountAndEvictTheOldestRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodySize = 4 * SlotSize
		limiter := &Limiter{MaxBodySize: 2 * bodySize, MaxSize: 2*sizePerBodyByte*bodySize + 3*SlotSize}
		var senders [3]net.Conn
		var results [3]error
		for i := range senders {
			var receiver net.Conn
			senders[i], receiver = net.Pipe()
			defer senders[i].Close()
			handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, results[i] = io.ReadAll(request.Body) })
			go limiter.LimitHandler(handler).ServeHTTP(httptest.NewRecorder(),
				httptest.NewRequestWithContext(connlimit.AttachConn(t.Context(), receiver), http.MethodPost, "/", receiver))
			_, err := senders[i].Write(make([]byte, bodySize))
			require.NoError(t, err)
			synctest.Wait()
		}
		require.Equal(t, [3]error{io.ErrClosedPipe}, results)
		require.LessOrEqual(t, limiter.pendingSize, limiter.MaxSize)
	})
}

func TestUnreadResponsesOfOneCredentialLeaveMemoryForOthers(t *testing.T) {
	const pageSize = 4 << 20
	limiter := &Limiter{MaxSize: 128 << 20}
	// Each admitted response stays unread while the next request runs.
	var listAdmitted func(credentialIDs ...string) []string
	listAdmitted = func(credentialIDs ...string) (admittedIDs []string) {
		if len(credentialIDs) == 0 {
			return nil
		}
		limiter.LimitHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			require.NoError(t, AcquireSlots(request.Context(), 1))
			if AcquireResponseMemory(request.Context(), credentialIDs[0], pageSize) == nil {
				admittedIDs = []string{credentialIDs[0]}
			}
			admittedIDs = append(admittedIDs, listAdmitted(credentialIDs[1:]...)...)
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
		return admittedIDs
	}
	// The second round shows that the first has released its memory.
	for range 2 {
		admittedIDs := listAdmitted(append(slices.Repeat([]string{"reader", "second"}, 50), "admin")...)
		require.Contains(t, admittedIDs, "admin")
		require.InDelta(t, 14, len(admittedIDs), 2)
	}
}
