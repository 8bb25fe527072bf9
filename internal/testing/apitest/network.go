package apitest

import (
	"net"
	"syscall"
)

// Network is the condition of a node's listener.
type Network int32

// The conditions of a listener.
const (
	Connected Network = iota
	// Silent accepts connections and sends nothing, like a paused process.
	Silent
	// Refusing closes every connection, like a killed process.
	Refusing
)

// SetNetwork changes the condition of the node's listener. Except for Silent,
// it closes the open connections.
func (n *Node) SetNetwork(network Network) {
	n.network.Store(int32(network))
	if network != Silent {
		n.connections.Range(func(connection, _ any) bool {
			connection.(net.Conn).Close()
			return true
		})
	}
}

// ListConnections returns the connections that the node has accepted.
func (n *Node) ListConnections() (connections []syscall.Conn) {
	for connection := range n.connections.Range {
		connections = append(connections, connection.(syscall.Conn))
	}
	return connections
}

type faultyListener struct {
	net.Listener
	node *Node
}

func (l faultyListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.node.connections.Store(connection, nil)
	if Network(l.node.network.Load()) == Refusing {
		connection.Close()
	}
	return faultyConnection{connection.(*net.TCPConn), l.node}, nil
}

// faultyConnection exposes its descriptor, so a server with direct connections is never Silent.
type faultyConnection struct {
	*net.TCPConn
	node *Node
}

func (c faultyConnection) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.TCPConn.Read(buffer); err != nil || Network(c.node.network.Load()) != Silent {
			return size, err
		}
	}
}
