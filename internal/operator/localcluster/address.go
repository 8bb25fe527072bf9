package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// The ports are below the ephemeral range, so that no outgoing connection takes the port of a
// stopped node. That range starts at 32768 on Linux, and near 16000 in some containers and virtual machines.
const (
	minPort            = 9000
	maxPort            = 16000
	maxAllocationCount = 100
)

// AllocateAddresses finds free loopback addresses for nodeCount nodes.
//
// Where all of 127.0.0.0/8 is local, as on Linux, each node gets its own IP
// address from a random block. Concurrent or stopped clusters then collide only
// if both block and port match, with a probability near 1e-10 for 7 nodes.
// Elsewhere the nodes share 127.0.0.1 and differ by port.
func AllocateAddresses(nodeCount int) ([]provision.Placement, error) {
	hasLoopbackBlock := probeAddress("127.1.0.1:0") == nil
	portCount := provision.PortsPerNode
	if !hasLoopbackBlock {
		portCount *= nodeCount
	}
	var err error
	for range maxAllocationCount {
		address := netip.AddrFrom4([4]byte{127, 0, 0, 1})
		if hasLoopbackBlock {
			address = netip.AddrFrom4([4]byte{127, byte(1 + rand.N(250)), byte(rand.N(256)), byte(rand.N(256))})
		}
		port := minPort + rand.N(maxPort-minPort-portCount)
		placements := make([]provision.Placement, nodeCount)
		for node := range placements {
			placements[node] = provision.Placement{Host: address.String(), Zone: fmt.Sprintf("zone-%d", node%seat.Count), Port: port}
			if hasLoopbackBlock {
				address = address.Next()
			} else {
				port += provision.PortsPerNode
			}
		}
		if err = probePlacements(placements); err == nil {
			return placements, nil
		}
	}
	return nil, fmt.Errorf("no free loopback ports from %d to %d for %d nodes: %w", minPort, maxPort, nodeCount, err)
}

func probePlacements(placements []provision.Placement) error {
	for _, placement := range placements {
		addresses := placement.GetAddresses()
		if err := errors.Join(probeAddress(addresses.Peer), probeAddress(addresses.API), probeAddress(addresses.Metrics)); err != nil {
			return err
		}
	}
	return nil
}

// probeAddress returns an error if no server can listen on address.
func probeAddress(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
