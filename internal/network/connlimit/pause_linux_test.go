package connlimit

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/time/rate"
)

// A timeout closes an HTTP/1.1 connection, so after a pause each request needs a handshake, and they arrive at twice the budget.
// Served oldest first, each would end too late for its request, and no connection would ever be reused.
// The budget is so low that the result does not depend on the machine's speed.
func TestEveryRequestSucceedsAgainAfterAPauseUnderHTTP1Load(t *testing.T) {
	t.Parallel()
	const handshakeRate, requestInterval, serviceTime = 25, time.Second / 50, 400 * time.Millisecond
	const timeout, pauseTime, recoveryTime, checkedTime = 2 * time.Second, 3 * time.Second, 2 * time.Second, time.Second
	limited := openListener(t, &Limiter{}).(*listener)
	limited.http1Handshakes.budget = rate.NewLimiter(rate.Limit(handshakeRate*handshakeTime.Microseconds()), int(handshakeTime.Microseconds()))
	server := &httptest.Server{Listener: limited, TLS: LimitHandshakes(&tls.Config{}), Config: &http.Server{
		Handler:  http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(serviceTime) }),
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	}}
	defer server.Close()
	var requests sync.WaitGroup
	idleTransports := make(chan *http.Transport, (pauseTime+recoveryTime+checkedTime)/requestInterval)
	sendRequest := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		// A shared transport would continue the handshake of a request that has ended, and give the connection to another.
		transport := &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
			return (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(ctx, "tcp", limited.Addr().String())
		}}
		select {
		case transport = <-idleTransports:
		default:
		}
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+limited.Addr().String(), nil)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer func() { idleTransports <- transport }()
		return response.Body.Close()
	}
	sendLoad := func(duration time.Duration, isChecked bool) {
		for range duration / requestInterval {
			time.Sleep(requestInterval)
			requests.Go(func() {
				if err := sendRequest(); isChecked {
					assert.NoError(t, err)
				}
			})
		}
	}
	sendLoad(pauseTime, false)
	server.StartTLS()
	sendLoad(recoveryTime, false)
	sendLoad(checkedTime, true)
	requests.Wait()
}
