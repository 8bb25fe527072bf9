package apiserver

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestOnlyAnIdleConnectionIsClosed(t *testing.T) {
	testenv.RunInBubble(t, func(t *testing.T) {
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
