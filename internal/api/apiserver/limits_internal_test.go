package apiserver

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestEvictionClosesOnlyTheBlockedUnauthenticatedConnection(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) {
		server, pool := &Server{}, &pendingPool{capacity: 1}
		server.running.Charge(maxRequestCount-1, maxRequestCount)
		serveRequest := func(connection net.Conn, handle func(context.Context)) {
			request := httptest.NewRequestWithContext(context.WithValue(t.Context(), connectionKey{}, connection), http.MethodPost, "/", nil)
			handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { handle(request.Context()) })
			server.limitRequests(handler, maxRequestSize, pool).ServeHTTP(httptest.NewRecorder(), request)
		}
		// The first request authenticates and the second does not. Both block in a write.
		var connections [2]net.Conn
		for i := range connections {
			connections[i], _ = net.Pipe()
			go serveRequest(connections[i], func(ctx context.Context) {
				if i > 0 || server.acquireSlot(ctx) == nil {
					_, _ = connections[i].Write([]byte("response"))
				}
			})
			synctest.Wait()
		}
		start := time.Now()
		serveRequest(nil, func(ctx context.Context) {
			require.Equal(t, apierror.Overloaded, apierror.GetCode(server.acquireSlot(ctx)))
		})
		require.Equal(t, evictionTimeout, time.Since(start))
		require.Equal(t, maxRequestCount, server.running.GetUsage())

		connections[0].Close()
		synctest.Wait()
		require.Equal(t, maxRequestCount-1, server.running.GetUsage())
		require.Zero(t, pool.tickets.Len())
	})
}
