// Package agent serves a client.Agent on a Unix socket, over Connect (HTTP/1.1 or HTTP/2), gRPC and
// frames, or to its parent process alone. Whoever can open the socket acts with the client's credential.
package agent

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path"
	"runtime"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/network/adminserver"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/server/apihandler"
)

const (
	maxRequestSize   = 4 << 20
	maxRequestMemory = apihandler.MaxStreamCount * apihandler.SlotSize
	// keysPerSlot is the number of keys in a response whose memory one slot covers.
	keysPerSlot = 32
	// maxShortTaskSlotCount signatures take about a millisecond.
	maxShortTaskSlotCount = 4
	// maxCreateCount keeps a response below the 4 MiB that gRPC clients accept by default.
	maxCreateCount = 16_384
	// maxDescriptorCount is lowered by RLIMIT_NOFILE. Connections that have sent a request may use half of it.
	maxDescriptorCount = 8192
	// ballastSize is that of a buffer that is never touched, and so takes no memory. It makes collections rare in a heap
	// that is otherwise so small that a few large requests start one, and unlike GOGC does not multiply a large heap.
	ballastSize = 16 << 20
	// shutdownTimeout lets every signature in flight end.
	shutdownTimeout = 5 * time.Second
)

// newHandler serves KeyService and AgentService. registerer may be nil.
func newHandler(service *client.Agent, registerer prometheus.Registerer) http.Handler {
	metrics := apihandler.NewMetrics(registerer, "dilmun_agent")
	options := connect.WithHandlerOptions(apihandler.BuildHandlerOptions(maxRequestSize), connect.WithInterceptors(
		connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, request connect.AnyRequest) (response connect.AnyResponse, err error) {
				start := time.Now()
				if err = admitWork(ctx, countSlots(request.Any())); err == nil {
					response, err = next(ctx, request)
				}
				apihandler.LimitWriteTime(ctx)
				metrics.RecordRequest(ctx, path.Base(request.Spec().Procedure), start, err)
				if err != nil {
					return nil, err
				}
				if batch, isBatch := response.Any().(*dilmunv1.SignBatchResponse); isBatch {
					for _, result := range batch.GetResults() {
						metrics.RecordRequest(ctx, "SignBatchInput", start, decodeResultError(result))
					}
				}
				return response, nil
			}
		})))
	mux := http.NewServeMux()
	mux.Handle(dilmunv1connect.NewKeyServiceHandler(service, options))
	mux.Handle(dilmunv1connect.NewAgentServiceHandler(service, options))
	return (&apihandler.Limiter{MaxBodySize: maxRequestSize, MaxSize: maxRequestMemory}).LimitHandler(sendFrames(mux))
}

func decodeResultError(result *dilmunv1.SignResult) error {
	if result.GetError() == nil {
		return nil
	}
	return &apierror.Error{Code: apierror.Code(result.GetError().GetCode())}
}

// admitWork waits for the memory of a request, and adapts the number of processors to it.
func admitWork(ctx context.Context, slotCount int) error {
	if slotCount > maxShortTaskSlotCount {
		processors.PrepareLongTask()
	} else {
		processors.ObserveLoad()
	}
	return apihandler.AcquireSlots(ctx, slotCount)
}

// countSlots estimates the memory of a request's work and response.
func countSlots(request any) int {
	switch request := request.(type) {
	case *dilmunv1.SignBatchRequest:
		return 1 + min(len(request.GetRequests()), auth.MaxBatchSize)
	case *dilmunv1.CreateKeysRequest:
		return 1 + int(min(request.GetCount(), maxCreateCount))/keysPerSlot
	case *dilmunv1.ListKeysRequest:
		return auth.MaxPageSize / keysPerSlot
	}
	return 1
}

// Serve answers requests with the client of opener on listener until ctx ends, and then gives the running ones time to finish. It serves metrics and
// health checks there too, and on adminListener unless that is nil. kmsEndpoint may be nil too. It closes all three. It never closes an idle connection
// within the limit on descriptors, because many HTTP libraries fail the next request on it.
func Serve(ctx context.Context, opener *Opener, listener, adminListener net.Listener, kmsEndpoint *KMSEndpoint, logger *slog.Logger) error {
	defer runtime.KeepAlive(make([]byte, ballastSize))
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	tasks, ctx := errgroup.WithContext(ctx)
	handler := opener.deferHandler(refuseCall, func(service *client.Agent) http.Handler { return newHandler(service, registry) })
	readinessHandler := opener.deferHandler(reportUnready, func(service *client.Agent) http.Handler { return newReadinessHandler(service) })
	adminMux, mux := adminserver.NewMux(registry, readinessHandler), http.NewServeMux()
	var upgraded sync.WaitGroup
	defer upgraded.Wait()
	mux.Handle("/", apihandler.PaceRefusals(handler))
	for _, pattern := range []string{"GET /metrics", "GET /healthz", "GET /readyz"} {
		mux.Handle(pattern, adminMux)
	}
	mux.HandleFunc("GET "+framesPath, func(writer http.ResponseWriter, request *http.Request) {
		upgraded.Add(1)
		defer upgraded.Done()
		upgradeConnection(ctx, writer, request, handler)
	})
	server := apihandler.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The socket's mode is the authentication. The limits on requests apply from here on.
		connlimit.GetConn(request.Context()).MarkAuthenticated()
		mux.ServeHTTP(writer, request)
	}), logger)
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	limiter := &connlimit.Limiter{GetDescriptorLimit: func() int { return min(connlimit.GetProcessDescriptorLimit(), maxDescriptorCount) }}
	tasks.Go(func() error { return opener.awaitClient(ctx, logger) })
	if adminListener != nil {
		tasks.Go(func() error { return adminserver.Serve(ctx, limiter.LimitListener(adminListener), adminMux, logger) })
	}
	if kmsEndpoint != nil {
		tasks.Go(func() error { return kmsEndpoint.serveRequests(ctx, opener, registry, limiter, logger) })
	}
	tasks.Go(func() error {
		return apihandler.RunServer(ctx, server, shutdownTimeout, func() error { return server.Serve(limiter.LimitListener(listener)) })
	})
	return tasks.Wait()
}
