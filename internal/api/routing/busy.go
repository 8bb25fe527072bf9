package routing

import (
	"context"
	"net"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
)

// isBusy reports whether the node has just dropped a handshake for lack of CPU time. Anybody on the path can
// claim that, so it only keeps the failure from counting as an outage. The node is still asked last.
func (n *Node) isBusy() bool {
	busyTime := n.busyTime.Load()
	return busyTime != nil && time.Since(*busyTime) < DefaultQuorumTimeout
}

func (n *Node) dialListener(ctx context.Context, _, address string) (net.Conn, error) {
	connection, err := n.router.dialNode(ctx, address)
	if err != nil {
		return nil, err
	}
	return busyAlertReader{connection, n}, nil
}

// busyAlertReader notices connlimit.BusyAlert, which is shorter than any encrypted record.
type busyAlertReader struct {
	net.Conn
	node *Node
}

func (r busyAlertReader) Read(buffer []byte) (int, error) {
	size, err := r.Conn.Read(buffer)
	if string(buffer[:size]) == connlimit.BusyAlert {
		r.node.busyTime.Store(new(time.Now()))
	}
	return size, err
}
