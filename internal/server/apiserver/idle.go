package apiserver

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// newIdleCloser returns a ConnState hook that closes a connection after idleTimeout without a request.
func newIdleCloser() func(net.Conn, http.ConnState) {
	var timers sync.Map
	return func(connection net.Conn, state http.ConnState) {
		if timer, exists := timers.LoadAndDelete(connection); exists {
			timer.(*time.Timer).Stop()
		}
		if state == http.StateIdle {
			timers.Store(connection, time.AfterFunc(idleTimeout, func() { connection.Close() }))
		}
	}
}
