// Package agent serves a client.Agent on a Unix socket, over Connect (HTTP/1.1 or
// HTTP/2) and gRPC. Whoever can open the socket acts with the client's credential.
package agent

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiserver"
)

const (
	maxRequestSize = 4 << 20
	// maxStreamCount lets the requests of one gRPC connection reach the client's queue, which refuses a surplus.
	maxStreamCount = 4096
	// shutdownTimeout lets every signature in flight end.
	shutdownTimeout = 5 * time.Second
)

// Serve answers requests until ctx ends, and then gives the running ones time to finish. It closes listener.
// It never closes an idle connection, because many HTTP libraries fail the next request on it.
func Serve(ctx context.Context, listener net.Listener, service *client.Agent) error {
	options := apiserver.BuildHandlerOptions(maxRequestSize)
	mux := http.NewServeMux()
	mux.Handle(dilmunv1connect.NewKeyServiceHandler(service, options))
	mux.Handle(dilmunv1connect.NewAgentServiceHandler(service, options))
	server := &http.Server{Handler: mux, Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount}}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	defer server.Close()

	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownCtx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}
