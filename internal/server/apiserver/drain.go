package apiserver

import (
	"context"
	"maps"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

const maxDrainLeaseCount = 64

type drainLeaseID struct{ credentialID, requestID string }

// drainLeases holds the leases of this process. They end with it, because a status then shows the node as down.
type drainLeases struct {
	mutex    sync.Mutex
	endTimes map[drainLeaseID]time.Time
}

// removeEnded requires mutex.
func (l *drainLeases) removeEnded(now time.Time) {
	maps.DeleteFunc(l.endTimes, func(_ drainLeaseID, endTime time.Time) bool { return !now.Before(endTime) })
}

func (l *drainLeases) isHeld(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeEnded(now)
	return len(l.endTimes) > 0
}

// applyRequest takes or cancels the lease of a LeaseDrain or CancelDrain request.
func (l *drainLeases) applyRequest(request *auth.Request, now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removeEnded(now)
	id := drainLeaseID{request.CredentialID, request.RequestID}
	if delete(l.endTimes, id); request.Operation == auth.CancelDrain {
		return nil
	}
	if len(l.endTimes) >= maxDrainLeaseCount {
		return apierror.New(apierror.Overloaded, "the node has %d drain leases, expected fewer; each ends after %v", len(l.endTimes), apiwire.DrainLeaseDuration)
	}
	if l.endTimes == nil {
		l.endTimes = map[drainLeaseID]time.Time{}
	}
	l.endTimes[id] = now.Add(apiwire.DrainLeaseDuration)
	return nil
}

func (s clusterService) LeaseDrain(ctx context.Context, message *dilmunv1.DrainRequest) (*dilmunv1.DrainResponse, error) {
	return handleRequest(ctx, s.Server, auth.LeaseDrain, message, handler[dilmunv1.DrainResponse]{serve: s.serveDrain})
}

func (s clusterService) CancelDrain(ctx context.Context, message *dilmunv1.DrainRequest) (*dilmunv1.DrainResponse, error) {
	return handleRequest(ctx, s.Server, auth.CancelDrain, message, handler[dilmunv1.DrainResponse]{serve: s.serveDrain})
}

func (s *Server) serveDrain(_ context.Context, request *auth.Request) (*dilmunv1.DrainResponse, error) {
	if int64(*request.Node) != int64(s.config.Node) {
		return nil, apierror.New(apierror.InvalidArgument, "node is %d, but this is node %d", *request.Node, s.config.Node)
	}
	return &dilmunv1.DrainResponse{}, s.drainLeases.applyRequest(request, time.Now())
}
