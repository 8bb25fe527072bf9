package routing

import (
	"context"
	"net"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

// isBusy reports whether the node has just answered or deferred a handshake, and nothing since. A node whose kernel alone has accepted one may as
// well be paused, so it is busy only beside a member that has just deferred one. Anybody on the path can claim
// all that, so it only keeps a failure from counting as an outage. The node is still asked last.
func (n *Node) isBusy() bool {
	group, _ := topology.LocateNode(n.Number)
	return isRecent(n.busyTime.Load()) || n.awaitsHandshake.Load() && isRecent(n.router.getGroup(group).alertTime.Load())
}

func isRecent(eventTime *time.Time) bool {
	return eventTime != nil && time.Since(*eventTime) < DefaultQuorumTimeout
}

func (n *Node) dialListener(ctx context.Context, _, address string) (net.Conn, error) {
	connection, err := n.router.dialNode(ctx, address)
	if err != nil {
		return nil, err
	}
	return busyAlertReader{connection, n}, nil
}

// busyAlertReader follows the handshake.
type busyAlertReader struct {
	net.Conn
	node *Node
}

func (r busyAlertReader) Write(data []byte) (int, error) {
	if connlimit.IsHandshakeRecord(data) {
		r.node.awaitsHandshake.Store(true)
	}
	return r.Conn.Write(data)
}

func (r busyAlertReader) Read(buffer []byte) (int, error) {
	size, err := r.Conn.Read(buffer)
	isAlert := connlimit.IsBusyAlert(buffer[:size])
	if r.node.awaitsHandshake.Swap(false) && size > 0 || isAlert {
		r.node.busyTime.Store(new(time.Now()))
	}
	if isAlert {
		group, _ := topology.LocateNode(r.node.Number)
		r.node.router.getGroup(group).alertTime.Store(new(time.Now()))
	}
	return size, err
}
