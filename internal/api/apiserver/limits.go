package apiserver

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
)

// evictionTimeout is the time that an evicted request has to end before its
// connection is closed. A stream reset cannot reach a peer that does not read.
const evictionTimeout = 100 * time.Millisecond

// pendingPool bounds the requests that have not authenticated, and with it their
// memory. When it is full, it evicts the oldest instead of refusing the newest,
// so a request that authenticates promptly never depends on a slow one.
type pendingPool struct {
	capacity int

	mutex sync.Mutex
	// tickets holds *ticket values, oldest first.
	tickets list.List
}

// ticket holds the resources of one HTTP request.
type ticket struct {
	pool       *pendingPool
	element    *list.Element
	controller *http.ResponseController
	// connection is nil unless Serve accepted the request.
	connection net.Conn
	// removed is closed when the request has authenticated or ended.
	removed chan struct{}
	// slotCount is the request's part of Server.running. Only the handler's goroutine uses it.
	slotCount int
}

type (
	ticketKey     struct{}
	connectionKey struct{}
)

// addRequest returns once the request that it evicts, if any, has left the pool.
func (p *pendingPool) addRequest(writer http.ResponseWriter, request *http.Request) *ticket {
	t := &ticket{pool: p, controller: http.NewResponseController(writer), removed: make(chan struct{})}
	t.connection, _ = request.Context().Value(connectionKey{}).(net.Conn)
	p.mutex.Lock()
	t.element = p.tickets.PushBack(t)
	if p.tickets.Len() <= p.capacity {
		p.mutex.Unlock()
		return t
	}
	oldest := p.tickets.Remove(p.tickets.Front()).(*ticket)
	// The mutex keeps the handler of oldest from returning, after which its
	// controller is invalid. An error means that its connection is closed.
	_ = oldest.controller.SetReadDeadline(time.Unix(1, 0))
	_ = oldest.controller.SetWriteDeadline(time.Unix(1, 0))
	p.mutex.Unlock()
	select {
	case <-oldest.removed:
	case <-time.After(evictionTimeout):
		if oldest.connection != nil {
			oldest.connection.Close()
		}
		<-oldest.removed
	}
	return t
}

// leavePool may be called repeatedly.
func (t *ticket) leavePool() {
	if t.element == nil {
		return
	}
	t.pool.mutex.Lock()
	t.pool.tickets.Remove(t.element)
	t.pool.mutex.Unlock()
	t.element = nil
	close(t.removed)
}

// limitRequests refuses a request that is too large, and keeps any other in pool
// until it ends or calls acquireSlot.
func (s *Server) limitRequests(next http.Handler, maxSize int64, pool *pendingPool) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > maxSize {
			// A write error means that the client has disconnected.
			_ = errorWriter.Write(writer, request, apiwire.EncodeError(apierror.New(apierror.InvalidArgument,
				"the request body has %d bytes, expected at most %d; a message to sign has at most %d bytes", request.ContentLength, maxSize, auth.MaxMessageSize)))
			return
		}
		t := pool.addRequest(writer, request)
		defer func() {
			t.leavePool()
			s.running.Release(t.slotCount)
		}()
		// Connect reads an oversized body to its end unless the reader stops it.
		request.Body = http.MaxBytesReader(writer, request.Body, 2*maxSize)
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), ticketKey{}, t)))
	})
}

// acquireSlot counts an authenticated request as running until its HTTP request
// ends, and exempts that from eviction. It must run on the handler's goroutine.
func (s *Server) acquireSlot(ctx context.Context) error {
	t, hasTicket := ctx.Value(ticketKey{}).(*ticket)
	if !hasTicket {
		return nil
	}
	if !s.running.Charge(1, maxRequestCount) {
		return apierror.New(apierror.Overloaded, "%d requests are in progress on this node; retry with backoff", maxRequestCount)
	}
	t.slotCount++
	t.leavePool()
	return nil
}
