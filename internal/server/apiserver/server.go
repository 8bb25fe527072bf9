// Package apiserver serves the public API over Connect, gRPC and gRPC-Web. It
// authenticates and rate-limits each request, passes it to the node's Backend,
// and forwards one that another node must serve.
package apiserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/http2filter"
	"github.com/dilmun-keyvault/dilmun/internal/server/apihandler"
	"github.com/dilmun-keyvault/dilmun/internal/server/placement"
)

const (
	maxRequestSize = apiwire.MaxRequestSize
	// maxRequestMemory bounds the pending requests, and likewise the running ones.
	maxRequestMemory = 8192 * apihandler.SlotSize
	// maxPushMemory admits one PushTopology of the largest size beside smaller ones.
	maxPushMemory = 3 * routing.MaxMessageSize
	// responseCopyCount allows for a response's encodings, and for base64 in JSON.
	responseCopyCount = 4
	// maxLinksSize bounds the links of one ListRosterLinks response.
	maxLinksSize = 1 << 20

	writeTimeout = 60 * time.Second
	idleTimeout  = 10 * time.Minute
)

// Server is the API of one node.
type Server struct {
	config    Config
	group     uint16
	mux       *http.ServeMux
	router    *routing.Router
	placement *placement.Service
	metrics   *apihandler.Metrics
	// buckets maps a rateLimit to its *rate.Limiter. It grows only with the limits that the operator has signed.
	buckets sync.Map
	// chargedCreations holds the credentials' signatures of the last creations that have taken a token.
	chargedCreations *lru.Cache[string, struct{}]
	// denialBuckets maps a credential ID to the *rate.Limiter of chargeDenial.
	denialBuckets sync.Map
	// resultSamples holds up to resultSampleCount samples, oldest first. It is never empty.
	resultSamples atomic.Pointer[[]resultSample]
	// rateLimitDenialCount counts the signing requests that got RateLimited.
	rateLimitDenialCount atomic.Uint64
	drainLeases          drainLeases
	// refusalBudgets maps the ID of a proven credential to its *refusalBudget.
	refusalBudgets sync.Map
	unreadRefusals atomic.Pointer[unreadRefusals]
	// proxyFlags maps a host that has proven a credential to the isProxy of its connections.
	proxyFlags *lru.Cache[string, *atomic.Bool]
	// credentialWaitCount counts the calls of verifyCredential that wait.
	credentialWaitCount atomic.Int64
}

// New returns a server that is ready to handle requests.
func New(config Config) *Server {
	s := &Server{config: config, mux: http.NewServeMux(), metrics: apihandler.NewMetrics(config.Registerer, "dilmun_api")}
	s.chargedCreations, _ = lru.New[string, struct{}](chargedCreationCount) // It fails only for a size below 1.
	s.proxyFlags, _ = lru.New[string, *atomic.Bool](maxHostCount)
	s.resultSamples.Store(&[]resultSample{{time: time.Now()}})
	s.group, _ = topology.LocateNode(config.Node)
	s.router = routing.NewRouter(routing.Config{Roots: config.Roots, Dialer: config.Dialer, GetTopology: config.Backend.GetTopology, AdoptTopology: config.Backend.AdoptTopology})
	s.placement = placement.New(placement.Config{
		Group: s.group, Backend: reloadingBackend{chargingBackend{config.Backend, s}}, Router: s.router, IsServing: config.Ring.IsServing, Attest: s.attestDigest,
		DataDirectory: config.DataDirectory, Logger: config.Logger,
	})

	limiter, options := &apihandler.Limiter{MaxBodySize: maxRequestSize, MaxSize: maxRequestMemory}, apihandler.BuildHandlerOptions(maxRequestSize)
	addService := func(path string, handler http.Handler) { s.mux.Handle(path, limiter.LimitHandler(handler)) }
	addService(dilmunv1connect.NewKeyServiceHandler(keyService{s, s.handleUpdate}, options))
	addService(dilmunv1connect.NewClusterServiceHandler(clusterService{s}, options))
	addService(dilmunv1connect.NewImportServiceHandler(importService{s}, options))
	addService(dilmunv1connect.NewPlacementServiceHandler(placementService{s}, options))
	_, handler := dilmunv1connect.NewClusterServiceHandler(clusterService{s}, apihandler.BuildHandlerOptions(routing.MaxMessageSize))
	handler = (&apihandler.Limiter{MaxBodySize: routing.MaxMessageSize, MaxSize: maxPushMemory}).LimitHandler(handler)
	s.mux.Handle(dilmunv1connect.ClusterServicePushTopologyProcedure, handler)
	s.mux.Handle(dilmunv1connect.ClusterServiceCompareBranchProcedure, handler)
	return s
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if s.refuseUnread(writer, request) {
		return
	}
	writer.Header()[apiwire.TopologyVersionHeader] = []string{strconv.FormatUint(s.config.Backend.GetTopology().Version, 10)}
	s.mux.ServeHTTP(writer, request)
}

// Serve accepts TLS connections on a plain listener until ctx ends, and then
// gives the running requests time to finish. It closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) error {
	server := apihandler.NewServer(apihandler.PaceRefusals(s), s.config.Logger)
	// net/http restarts its own idle timer when an HTTP/2 connection closes with open
	// streams, and the timer then keeps the connection's memory for the whole timeout.
	server.TLSConfig, server.WriteTimeout, server.ConnState = connlimit.LimitHandshakes(tlsConfig), writeTimeout, newIdleCloser()
	server.TLSConfig.NextProtos, server.ConnContext = []string{"h2", "http/1.1"}, attachConnection
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	if s.config.Direct != nil {
		listener = s.config.Direct.RegisterProtocol(ctx, server, listener, s.chargeRateLimit)
	}
	tasks.Go(func() { s.pollTopology(ctx) })
	tasks.Go(func() { s.sampleResults(ctx) })
	tasks.Go(func() { s.placement.ConvertNamesInAdvance(ctx) })
	tasks.Go(func() { s.placement.AnnounceInAdvance(ctx) })
	listener = http2filter.NewListener(listener, server.TLSConfig.Clone(), apihandler.IOTimeout, s.filterConnection)
	err := apihandler.RunServer(ctx, server, signTimeout, func() error { return server.Serve(listener) })
	cancel()
	tasks.Wait()
	s.router.Close()
	return err
}

const topologyPollInterval = time.Second

// pollTopology passes topologies between groups; members pass them on within a
// group. It asks the same seat of the groups at distances 1, 2, 4 and so on, in
// turn, so the number of connections and of rounds is logarithmic.
func (s *Server) pollTopology(ctx context.Context) {
	_, index := topology.LocateNode(s.config.Node)
	for distance := 1; wait.Sleep(ctx, topologyPollInterval) == nil; distance *= 2 {
		groupCount := len(s.config.Backend.GetTopology().Groups)
		if distance >= groupCount {
			distance = 1
		}
		if group := uint16((int(s.group) + distance) % groupCount); group != s.group {
			node := s.router.GetNode(topology.GetNodeNumber(group, index))
			if err := s.router.PollTopology(ctx, []*routing.Node{node}, apihandler.IOTimeout); err != nil {
				s.config.Logger.Debug("topology poll failed", "error", err)
			}
		}
	}
}
