package agent

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/server/apihandler"
	"github.com/dilmun-keyvault/dilmun/internal/server/kms"
)

// KMSEndpoint is where the agent serves the protocol of AWS KMS, and to whom.
type KMSEndpoint struct {
	net.Listener
	credentials kms.Credentials
}

// ListenKMS refuses an address that is not a loopback address, because the protocol does not authenticate responses without TLS.
func ListenKMS(address string, credentials kms.Credentials) (*KMSEndpoint, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("%q is not a loopback address such as 127.0.0.1:4599; the endpoint has no TLS", address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, err
	}
	return &KMSEndpoint{listener, credentials}, nil
}

func (e *KMSEndpoint) serveRequests(ctx context.Context, opener *Opener, registerer prometheus.Registerer, connections *connlimit.Limiter, logger *slog.Logger) error {
	metrics := apihandler.NewMetrics(registerer, "dilmun_agent_kms")
	refuse := func(writer http.ResponseWriter, _ *http.Request, failure *apierror.Error) {
		kms.WriteError(writer, failure)
	}
	handler := opener.deferHandler(refuse, func(*client.Agent) http.Handler {
		return kms.NewHandler(kms.Config{Vault: opener.sdk.Load(), Credentials: e.credentials, RecordResult: metrics.RecordRequest, Admit: func(ctx context.Context) error {
			connlimit.GetConn(ctx).MarkAuthenticated()
			return admitWork(ctx, 1)
		}})
	})
	requests := &apihandler.Limiter{MaxBodySize: kms.MaxRequestSize, MaxSize: maxRequestMemory}
	server := apihandler.NewServer(requests.LimitHandler(handler), logger)
	return apihandler.RunServer(ctx, server, shutdownTimeout, func() error { return server.Serve(connections.LimitListener(e)) })
}
