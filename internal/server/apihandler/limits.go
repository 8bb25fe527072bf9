package apihandler

import (
	"container/list"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

const (
	// SlotSize estimates the memory of a request without its body.
	SlotSize = 16 << 10
	// sizePerBodyByte allows for a buffer that grows by doubling.
	sizePerBodyByte = 2
	// evictionTimeout is the time that an evicted request has to end before its
	// connection is closed. A stream reset cannot reach a peer that does not read.
	evictionTimeout = 100 * time.Millisecond
)

var errEvicted = errors.New("the body arrived too slowly, and newer requests need its memory")

// Limiter bounds the memory of requests. A request is pending until it calls AcquireSlots, and then running.
// Beyond MaxSize the oldest pending request is evicted, so one that arrives promptly never depends
// on a slow one. Beyond MaxSize of running requests, the newest is refused.
type Limiter struct {
	MaxBodySize, MaxSize int

	running admission.Account
	mutex   sync.Mutex
	// pending holds *ticket values, oldest first.
	pending     list.List
	pendingSize int
	// responseSizes holds the memory of unread responses by credential ID, and totalResponseSize their sum.
	responseSizes     map[string]int
	totalResponseSize int
	// unread holds the tickets of those responses, oldest first. abortedSize is the memory of aborted ones whose handlers still run.
	unread      []*ticket
	abortedSize int
}

// ticket holds the resources of one HTTP request, and is its body.
type ticket struct {
	io.ReadCloser
	limiter    *Limiter
	controller *http.ResponseController
	// connection is nil unless the request's context has one.
	connection io.Closer
	// pendingEnded is closed when the request runs or has ended.
	pendingEnded chan struct{}
	// The Limiter's mutex guards element, which is nil unless the request is pending, and size.
	element *list.Element
	size    int
	// runningSize is the request's part of Limiter.running. Only the handler's goroutine uses it.
	runningSize int
	// responseSize is the request's part of Limiter.responseSizes[credentialID], or of Limiter.abortedSize once abortTimer is set.
	responseSize int
	credentialID string
	responseTime time.Time
	abortTimer   *time.Timer
}

type ticketKey struct{}

// LimitHandler refuses a request that is too large, and keeps any other pending until it ends or calls AcquireSlots.
func (l *Limiter) LimitHandler(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !connlimit.GetConn(request.Context()).IsLimited() {
			processors.ReserveStack()
		}
		if request.ContentLength > int64(l.MaxBodySize) {
			// A write error means that the client has disconnected.
			_ = errorWriter.Write(writer, request, apiwire.EncodeError(apierror.New(apierror.InvalidArgument,
				"the request body has %d bytes, expected at most %d; a message to sign has at most %d bytes", request.ContentLength, l.MaxBodySize, auth.MaxMessageSize)))
			return
		}
		t := &ticket{
			// Connect reads an oversized body to its end unless the reader stops it.
			ReadCloser: http.MaxBytesReader(writer, request.Body, 2*int64(l.MaxBodySize)),
			limiter:    l, controller: http.NewResponseController(writer), connection: connlimit.GetSocket(request.Context()), pendingEnded: make(chan struct{}),
		}
		l.mutex.Lock()
		t.element = l.pending.PushBack(t)
		l.mutex.Unlock()
		defer func() {
			t.endPending()
			l.running.Release(t.runningSize)
			t.releaseResponseSize()
		}()
		t.addSize(SlotSize)
		request = request.WithContext(context.WithValue(request.Context(), ticketKey{}, t))
		request.Body = t
		next.ServeHTTP(writer, request)
	})
}

// Read implements io.Reader.
func (t *ticket) Read(buffer []byte) (int, error) {
	size, err := t.ReadCloser.Read(buffer)
	if size > 0 && !t.addSize(size*sizePerBodyByte) {
		return 0, errEvicted
	}
	return size, err
}

// addSize reports whether t is still pending. It returns once the requests that it evicts have ended.
func (t *ticket) addSize(size int) bool {
	l := t.limiter
	l.mutex.Lock()
	if t.element != nil {
		t.size, l.pendingSize = t.size+size, l.pendingSize+size
	}
	var victims []*ticket
	for t.element != nil && l.pendingSize > l.MaxSize {
		oldest := l.pending.Front().Value.(*ticket)
		oldest.leaveList()
		// The mutex keeps the handler of oldest from returning, after which its
		// controller is invalid. An error means that its connection is closed.
		_ = oldest.controller.SetReadDeadline(time.Unix(1, 0))
		_ = oldest.controller.SetWriteDeadline(time.Unix(1, 0))
		if oldest != t {
			victims = append(victims, oldest)
		}
	}
	isPending := t.element != nil
	l.mutex.Unlock()
	for _, victim := range victims {
		select {
		case <-victim.pendingEnded:
		case <-time.After(evictionTimeout):
			if victim.connection != nil {
				victim.connection.Close()
			}
			<-victim.pendingEnded
		}
	}
	return isPending
}

// leaveList needs the Limiter's mutex.
func (t *ticket) leaveList() {
	if t.element != nil {
		t.limiter.pending.Remove(t.element)
		t.element, t.limiter.pendingSize = nil, t.limiter.pendingSize-t.size
	}
}

// endPending has no effect on a running request.
func (t *ticket) endPending() {
	if t.runningSize == 0 {
		t.limiter.mutex.Lock()
		t.leaveList()
		t.limiter.mutex.Unlock()
		close(t.pendingEnded)
	}
}

// AcquireSlots counts a request as running until its HTTP request ends, and exempts that from eviction.
// The first slot also covers the body. It must run on the handler's goroutine.
func AcquireSlots(ctx context.Context, slotCount int) error {
	t, hasTicket := ctx.Value(ticketKey{}).(*ticket)
	if !hasTicket {
		return nil
	}
	size := slotCount * SlotSize
	if t.runningSize == 0 {
		size += max(t.size-SlotSize, 0)
	}
	return t.addRunningSize(size)
}

func (t *ticket) addRunningSize(size int) error {
	if limit := t.limiter.MaxSize; !t.limiter.running.Charge(size, limit) {
		return apierror.NewOverloaded(admission.RetryAfter, "the requests in progress use the limit of %d MiB; retry with backoff", limit>>20)
	}
	t.endPending()
	t.runningSize += size
	return nil
}

// LimitWriteTime ends the response to a client that does not read it within IOTimeout from now.
func LimitWriteTime(ctx context.Context) {
	if t, hasTicket := ctx.Value(ticketKey{}).(*ticket); hasTicket {
		_ = t.controller.SetWriteDeadline(time.Now().Add(IOTimeout)) // An error means that the write does not block.
	}
}
