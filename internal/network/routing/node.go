package routing

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/direct"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

const (
	connectTimeout = direct.HandshakeTimeout
	// A connection that is silent for pingInterval, and then for pingTimeout, is closed.
	pingInterval = 10 * time.Second
	pingTimeout  = 5 * time.Second
	// maxConnectionCount bounds the parallel handshakes of a burst of requests.
	// One HTTP/2 connection carries them all afterwards.
	maxConnectionCount = 2
	maxResponseSize    = topology.MaxDocumentSize + 1<<20
	// probeInterval is the time between health checks of an avoided node.
	probeInterval = 500 * time.Millisecond
)

// Node is the API of one node.
type Node struct {
	Number  int
	Address string
	Keys    dilmunv1connect.KeyServiceClient
	Cluster dilmunv1connect.ClusterServiceClient
	// Placement is for other nodes only.
	Placement dilmunv1connect.PlacementServiceClient

	router    *Router
	transport *http.Transport
	// probeTime is nil for a healthy node. For an avoided one it is the time of the next probe.
	probeTime atomic.Pointer[time.Time]
	// silentSince is nil unless the node has answered nothing since a probe at that time, or since a failure, whose time is zero.
	silentSince atomic.Pointer[time.Time]
	// isOutOfService means that the node's last answer was that to a probe, and said that it cannot sign.
	isOutOfService atomic.Bool
}

func newNode(router *Router, number int, address string) *Node {
	config := &router.config
	node := &Node{Number: number, Address: address, router: router, transport: &http.Transport{
		DialContext:         router.dialNode,
		TLSClientConfig:     pki.NewClientConfig(config.Roots, number),
		TLSHandshakeTimeout: connectTimeout,
		ForceAttemptHTTP2:   true,
		DisableCompression:  true,
		MaxConnsPerHost:     maxConnectionCount,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout, WriteByteTimeout: pingTimeout},
	}}
	options := []connect.ClientOption{connect.WithReadMaxBytes(maxResponseSize), connect.WithAcceptCompression("gzip", nil, nil)}
	switch config.Protocol {
	case GRPC:
		options = append(options, connect.WithGRPC())
	case ConnectJSON:
		options = append(options, connect.WithProtoJSON())
	}
	node.Keys = dilmunv1connect.NewKeyServiceClient(httpClient{node}, "https://"+address, options...)
	node.Cluster = dilmunv1connect.NewClusterServiceClient(httpClient{node}, "https://"+address, options...)
	node.Placement = dilmunv1connect.NewPlacementServiceClient(httpClient{node}, "https://"+address, options...)
	return node
}

// GetSeat returns the node's seat in its group.
func (n *Node) GetSeat() seat.Index {
	_, index := topology.LocateNode(n.Number)
	return index
}

type forwardingKey struct{}

// AllowForwarding returns a context whose requests the receiving node may forward.
func AllowForwarding(ctx context.Context) context.Context {
	return context.WithValue(ctx, forwardingKey{}, true)
}

// httpClient uses the transport directly, so it follows no redirect.
type httpClient struct{ node *Node }

func (c httpClient) Do(request *http.Request) (*http.Response, error) {
	router := c.node.router
	if err := router.CheckOpen(); err != nil {
		return nil, err
	}
	if request.Context().Value(forwardingKey{}) == nil {
		request.Header.Set(apiwire.DirectHeader, "1")
	}
	response, err := c.node.transport.RoundTrip(request)
	if err != nil {
		return nil, cmp.Or(router.CheckOpen(), err)
	}
	if notify := router.config.OnTopologyVersion; notify != nil {
		if version, err := strconv.ParseUint(response.Header.Get(apiwire.TopologyVersionHeader), 10, 64); err == nil {
			notify(c.node, version)
		}
	}
	return response, nil
}

// recordMiss avoids the node until it answers a request, or a probe that starts after probeDelay.
func (n *Node) recordMiss(probeDelay time.Duration) {
	n.probeTime.CompareAndSwap(nil, new(time.Now().Add(probeDelay)))
}

func (n *Node) recordSuccess() {
	n.probeTime.Store(nil)
	n.silentSince.Store(nil)
	n.isOutOfService.Store(false)
}

// checkAvoided reports whether the node missed a request and has not answered
// since. It starts a probe when one is due, so that no request waits for the test.
func (n *Node) checkAvoided() bool {
	due := n.probeTime.Load()
	if due != nil && time.Until(*due) <= 0 && n.probeTime.CompareAndSwap(due, new(time.Now().Add(connectTimeout))) {
		n.silentSince.CompareAndSwap(nil, new(time.Now()))
		go n.runProbe()
	}
	return due != nil
}

func (n *Node) runProbe() {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	response, err := n.Cluster.Probe(ctx, &dilmunv1.ProbeRequest{})
	if err == nil {
		n.recordSuccess()
		n.isOutOfService.Store(!response.GetIsServing())
	}
	if !response.GetIsServing() {
		n.probeTime.Store(new(time.Now().Add(probeInterval)))
	}
}

// isMissing reports whether the node has failed, or has ignored a probe for a third of timeout, and has answered nothing since.
func (n *Node) isMissing(timeout time.Duration) bool {
	since := n.silentSince.Load()
	return since != nil && time.Since(*since) >= timeout/3
}
