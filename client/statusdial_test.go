package client_test

import (
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func TestStatusWithoutAFileDescriptorCallsNoNodeUnreachable(t *testing.T) {
	c, _ := startCluster(t, 1)
	options := longTimeout
	options.Dialer = &net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		if address == c.Nodes[0].GetTopology().FindMember(6).APIAddress {
			return os.NewSyscallError("socket", syscall.EMFILE)
		}
		return nil
	}}
	_, err := c.NewClient(options).GetStatus(t.Context())
	require.Equal(t, client.CodeUnavailable, client.GetErrorCode(err))
	require.ErrorContains(t, err, "no file descriptor for node 6")
}
