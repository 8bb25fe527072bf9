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
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

// All listeners are busy. 3 send their alerts at once, and the others only after the call's timeout.
func TestLateHandshakesOfABusyGroupAreNoOutage(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
		router := NewRouter(Config{GetTopology: func() *topology.Signed { return current }})
		defer router.Close()
		for number := range seat.Count {
			current.Groups[0].Members[number].APIAddress = "127.0.0.1:1"
			node, alertDelay := router.GetNode(number), time.Millisecond
			if number < seat.Threshold {
				alertDelay += DefaultQuorumTimeout
			}
			node.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				client, server := net.Pipe()
				go func() { _, _ = io.Copy(io.Discard, server) }()
				time.AfterFunc(alertDelay, func() {
					_, _ = io.WriteString(server, connlimit.BusyAlert)
					server.Close()
				})
				return busyAlertReader{client, node}, nil
			}
		}
		_, err = Run(t.Context(), router, Call[*dilmunv1.ProbeResponse]{Send: func(ctx context.Context, node *Node) (*dilmunv1.ProbeResponse, error) {
			return node.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{})
		}})
		time.Sleep(time.Minute) // The probes end.
	})
	require.Equal(t, apierror.Overloaded, apierror.GetCode(err), err)
}
