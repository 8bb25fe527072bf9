package connlimit

import (
	"bufio"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// A flood has used up the listener's CPU time. A client without an SDK gets `overloaded` only if the server can read its request.
func TestBusyListenerReadsTheRequestOfANewClient(t *testing.T) {
	server, client := openBusyConnection(t)
	_, err := io.WriteString(client, "POST / HTTP/1.1\r\nHost: node\r\n\r\n")
	require.NoError(t, err)
	_, err = http.ReadRequest(bufio.NewReader(server))
	testenv.ExpectFailure(t, "An HTTP/1.1 flood resets connections", func(t require.TestingT) { require.NoError(t, err) })
}
