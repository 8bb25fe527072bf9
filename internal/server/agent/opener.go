package agent

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

const openRetryDelay = 500 * time.Millisecond

// Opener opens the agent's client. A profile with only seeds needs a node for that, so the agent may serve without a client at first.
type Opener struct {
	openClient func(context.Context) (*client.Client, error)
	sdk        atomic.Pointer[client.Client]
	// failure is the error of the last attempt while sdk is nil.
	failure atomic.Pointer[apierror.Error]
}

// NewOpener makes the first attempt, and returns its error unless that is retryable. The caller closes the Opener.
func NewOpener(ctx context.Context, openClient func(context.Context) (*client.Client, error)) (*Opener, error) {
	opener := &Opener{openClient: openClient}
	return opener, opener.tryOpen(ctx)
}

// Close closes the client, if there is one.
func (o *Opener) Close() {
	if sdk := o.sdk.Load(); sdk != nil {
		sdk.Close()
	}
}

func (o *Opener) tryOpen(ctx context.Context) error {
	sdk, err := o.openClient(ctx)
	if err == nil {
		o.sdk.Store(sdk)
		// A node that is down must not delay the start.
		go sdk.Connect(ctx)
	} else if apierror.GetCode(err).IsRetryable() {
		o.failure.Store(apierror.New(apierror.Unavailable, "the agent has no topology yet: %v", err))
		return nil
	}
	return err
}

// awaitClient repeats the attempt until the client is open, an error is not retryable, or ctx ends.
func (o *Opener) awaitClient(ctx context.Context, logger *slog.Logger) error {
	if o.sdk.Load() == nil {
		logger.Warn("no seed answers, so calls get unavailable until one does", "error", o.failure.Load())
	}
	for o.sdk.Load() == nil && wait.Sleep(ctx, openRetryDelay) == nil {
		if err := o.tryOpen(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// deferHandler passes requests to refuse until the client is open, and then to the result of one call of buildHandler.
func (o *Opener) deferHandler(refuse func(http.ResponseWriter, *http.Request, *apierror.Error), buildHandler func(*client.Agent) http.Handler) http.HandlerFunc {
	getHandler := sync.OnceValue(func() http.Handler { return buildHandler(o.sdk.Load().NewAgent(maxCreateCount)) })
	if o.sdk.Load() != nil {
		// This registers the handler's metrics before the first scrape.
		return getHandler().ServeHTTP
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		if o.sdk.Load() == nil {
			refuse(writer, request, o.failure.Load())
		} else {
			getHandler().ServeHTTP(writer, request)
		}
	}
}

func refuseCall(writer http.ResponseWriter, request *http.Request, failure *apierror.Error) {
	_ = connect.NewErrorWriter().Write(writer, request, apiwire.EncodeError(failure)) // An error means that the caller has left.
}

func reportUnready(writer http.ResponseWriter, _ *http.Request, failure *apierror.Error) {
	http.Error(writer, failure.Error(), http.StatusServiceUnavailable)
}
