package connlimit

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

type (
	connKey struct{}
	// The value of reservedSizeKey is the *int that sums the reservations of a request.
	reservedSizeKey struct{}
)

// AttachConn is the ConnContext of an http.Server on a limited listener.
func AttachConn(ctx context.Context, conn net.Conn) context.Context {
	// Closing a TLS connection would wait to write an alert.
	if secured, isTLS := conn.(*tls.Conn); isTLS {
		conn = secured.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// GetSocket returns the connection under a request's TLS, or nil.
func GetSocket(ctx context.Context) net.Conn {
	conn, _ := ctx.Value(connKey{}).(net.Conn)
	return conn
}

// GetConn returns the connection of a request, or nil if its listener is not limited.
func GetConn(ctx context.Context) *Conn { return FindConn(GetSocket(ctx)) }

// LimitHandler calls ReserveMemory for each request, with size plus the size of its header.
// It refunds all reservations when next returns.
func LimitHandler(next http.Handler, size int) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if c := GetConn(request.Context()); c.IsLimited() {
			reservedSize := 0
			defer func() { c.addSize(-reservedSize) }()
			request = request.WithContext(context.WithValue(request.Context(), reservedSizeKey{}, &reservedSize))
			if ReserveMemory(request.Context(), size+measureHeader(request.Header)) != nil {
				return // Nobody can receive a response.
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// measureHeader returns the decoded size of header, which HTTP/2 compresses, as RFC 9113 defines it.
func measureHeader(header http.Header) (size int) {
	const fieldOverhead = 32
	for name, values := range header {
		for _, value := range values {
			size += len(name) + len(value) + fieldOverhead
		}
	}
	return size
}

// ReserveMemory charges an unauthenticated connection for size bytes, and waits for the CPU time to fill
// them. It fails if the connection is closed meanwhile. It must run on the goroutine of LimitHandler.
func ReserveMemory(ctx context.Context, size int) error {
	reservedSize, isLimited := ctx.Value(reservedSizeKey{}).(*int)
	if !isLimited {
		return nil
	}
	*reservedSize += size
	if !GetConn(ctx).charge(size, time.Duration(size)*timePerReservedByte) {
		return net.ErrClosed
	}
	return nil
}
