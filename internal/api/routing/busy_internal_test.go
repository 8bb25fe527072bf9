//go:build linux

package routing

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

func TestNodeNoticesTheAlertOfABusyListener(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = connection.Read(make([]byte, 1))
			_, _ = io.WriteString(connection, connlimit.BusyAlert)
			connection.Close()
		}
	}()
	router := NewRouter(Config{})
	defer router.Close()
	node := router.GetNodeAt(0, listener.Addr().String())
	// On a busy machine a handshake may time out first.
	require.Eventually(t, func() bool {
		_, err := node.Cluster.Probe(t.Context(), &dilmunv1.ProbeRequest{})
		return err != nil && node.isBusy()
	}, 20*time.Second, time.Millisecond)
}

// Each member fails every attempt, and those from busyCount on are down.
func TestDroppedHandshakesAreOverloadAndNoOutage(t *testing.T) {
	for busyCount, expectedCode := range map[int]apierror.Code{7: apierror.Overloaded, 4: apierror.Overloaded, 3: apierror.NoQuorum} {
		synctest.Test(t, func(t *testing.T) {
			current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
			router := NewRouter(Config{GetTopology: func() *topology.Signed { return current }})
			defer router.Close()
			_, err := Run(t.Context(), router, Call[struct{}]{Send: func(_ context.Context, node *Node) (struct{}, error) {
				if node.Number < busyCount {
					node.busyTime.Store(new(time.Now()))
				}
				return struct{}{}, apierror.New(apierror.Unavailable, "connection reset by peer")
			}})
			time.Sleep(time.Minute) // The probes end.
			require.Equal(t, expectedCode, apierror.GetCode(err), err)
		})
	}
}
