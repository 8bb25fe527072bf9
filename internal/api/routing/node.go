package routing

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const (
	connectTimeout = direct.HandshakeTimeout
	// A connection that is silent for pingInterval, and then for as long as a new one may take, is closed.
	pingInterval = direct.MaxSilence
	// maxConnectionCount bounds the parallel handshakes of a burst of requests.
	// One HTTP/2 connection carries them all afterwards.
	maxConnectionCount = 2
	// MaxMessageSize holds the largest request or response, a topology in JSON.
	MaxMessageSize = topology.MaxDocumentSize * 3 / 2
)

// Node is the API of one node.
type Node struct {
	Number  int
	Address string
	Keys    dilmunv1connect.KeyServiceClient
	Cluster dilmunv1connect.ClusterServiceClient
	Imports dilmunv1connect.ImportServiceClient
	// Placement is for other nodes only.
	Placement dilmunv1connect.PlacementServiceClient

	router    *Router
	transport *http.Transport
	// silentSince is nil unless the node has answered nothing since a probe at that time, or since a failure, whose time is zero.
	silentSince atomic.Pointer[time.Time]
	isProbing   atomic.Bool
	// failureTime is nil, or that of the last error that had its cause in the node itself.
	failureTime atomic.Pointer[time.Time]
	// busyTime is nil unless the node has answered no request since it answered or dropped a handshake at that time.
	busyTime atomic.Pointer[time.Time]
	// awaitsHandshake is set from a TLS ClientHello until the next read from the node returns.
	awaitsHandshake atomic.Bool
	// fetchedVersion is the version of the last topology that the node has supplied.
	fetchedVersion atomic.Uint64
}

func newNode(router *Router, number int, address string) *Node {
	config := &router.config
	node := &Node{Number: number, Address: address, router: router, transport: &http.Transport{
		TLSClientConfig:     pki.NewClientConfig(config.Roots, number),
		TLSHandshakeTimeout: connectTimeout,
		ForceAttemptHTTP2:   true,
		DisableCompression:  true,
		MaxConnsPerHost:     maxConnectionCount,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: connectTimeout, WriteByteTimeout: pingInterval},
	}}
	node.transport.DialContext = node.dialListener
	options := []connect.ClientOption{connect.WithReadMaxBytes(MaxMessageSize), connect.WithAcceptCompression("gzip", nil, nil)}
	switch config.Protocol {
	case GRPC:
		options = append(options, connect.WithGRPC())
	case ConnectJSON:
		options = append(options, connect.WithProtoJSON())
	}
	node.Keys = dilmunv1connect.NewKeyServiceClient(httpClient{node}, "https://"+address, options...)
	node.Cluster = dilmunv1connect.NewClusterServiceClient(httpClient{node}, "https://"+address, options...)
	node.Imports = dilmunv1connect.NewImportServiceClient(httpClient{node}, "https://"+address, options...)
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

type referralCountKey struct{}

// WithReferralCount returns a context whose requests carry apiwire.ReferralsHeader.
func WithReferralCount(ctx context.Context, referralCount int) context.Context {
	return context.WithValue(ctx, referralCountKey{}, referralCount)
}

// comparedKey marks the context of an attempt whose answer counts only as a vote of a Tally.
type comparedKey struct{}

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
	if request.Context().Value(comparedKey{}) != nil {
		request.Header.Set(apiwire.ComparedHeader, "1")
	}
	if referralCount, isSet := request.Context().Value(referralCountKey{}).(int); isSet {
		request.Header.Set(apiwire.ReferralsHeader, strconv.Itoa(referralCount))
	}
	if retry.IsRepeated(request.Context()) {
		request.Header.Set(apiwire.RepeatedHeader, "1")
	}
	response, err := c.node.transport.RoundTrip(request)
	if err != nil {
		return nil, cmp.Or(router.CheckOpen(), err)
	}
	c.node.busyTime.Store(nil)
	if version, err := strconv.ParseUint(response.Header.Get(apiwire.TopologyVersionHeader), 10, 64); err == nil {
		router.ObserveVersion(c.node, version)
	}
	return response, nil
}
