package apiserver

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnIdleConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, _ := net.Pipe()
		setState := newIdleCloser()
		setState(connection, http.StateIdle)
		setState(connection, http.StateActive)
		time.Sleep(2 * idleTimeout)
		require.NoError(t, connection.SetDeadline(time.Time{}))
		setState(connection, http.StateIdle)
		time.Sleep(2 * idleTimeout)
		require.Error(t, connection.SetDeadline(time.Time{}))
	})
}
