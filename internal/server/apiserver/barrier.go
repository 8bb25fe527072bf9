package apiserver

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// waitForAcknowledgedKeys returns nil once the ring has every change that was acknowledged before the call.
func (s *Server) waitForAcknowledgedKeys(ctx context.Context) error {
	if !s.config.Ring.HasAllKeys() {
		return apierror.New(apierror.Unavailable, "this member is unproven or not serving, so its key records may be incomplete")
	}
	waitCtx := ctx
	if !isDirect(ctx) {
		// The rest of forwardTimeout is for another member.
		var cancel context.CancelFunc
		waitCtx, cancel = context.WithTimeout(ctx, attestTimeout)
		defer cancel()
	}
	// For this operation, Submit only waits at the barrier.
	_, err := s.config.Backend.Submit(waitCtx, &auth.Request{Operation: auth.ListKeys})
	if err != nil && waitCtx.Err() != nil {
		return apierror.New(apierror.Unavailable, "this member did not confirm in time that its key records are current")
	}
	return err
}

// needsCurrentRecords is false for a caller that accepts a record only from 4 members, because one of those has each acknowledged change.
func needsCurrentRecords(ctx context.Context) bool { return !hasHeader(ctx, apiwire.ComparedHeader) }

// reloadKeys returns reply with records that have every acknowledged change. A member that lags answers a repetition from its older state.
// The barrier follows the change, so that it delays no disabling or cancellation.
func (s *Server) reloadKeys(ctx context.Context, reply member.Reply) (_ member.Reply, err error) {
	if len(reply.Keys) == 0 || !needsCurrentRecords(ctx) {
		return reply, nil
	}
	if err := s.waitForAcknowledgedKeys(ctx); err != nil {
		return member.Reply{}, err
	}
	keys := make([]keyring.Key, len(reply.Keys))
	for i, key := range reply.Keys {
		if keys[i], err = s.config.Ring.FindKey(key.ID); err != nil {
			return member.Reply{}, apierror.New(apierror.Unavailable, "this member no longer has key %v", key.ID)
		}
	}
	reply.Keys = keys
	return reply, nil
}

// returnsRecordsKey marks the context of a creation whose records reach a client. The steps between nodes need no barrier.
type returnsRecordsKey struct{}

// reloadingBackend applies reloadKeys to each step of such a creation.
type reloadingBackend struct{ chargingBackend }

func (b reloadingBackend) Submit(ctx context.Context, step *auth.Request) (member.Reply, error) {
	reply, err := b.chargingBackend.Submit(ctx, step)
	if err != nil || ctx.Value(returnsRecordsKey{}) == nil {
		return reply, err
	}
	return b.server.reloadKeys(ctx, reply)
}
