package placement

import (
	"cmp"
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/api/keyrecord"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// An SDK of release 51e2c67 sends the batches of a creation as separate creations, with the request IDs
// "ID", "ID#1" and so on. This file finds them for a repetition of the whole, unless all are of log format 1. It only reads.

// findSeparateBatchSize returns the size of the separate batches that make up the request's count, or else conflict.
func (s *Service) findSeparateBatchSize(ctx context.Context, request *auth.Request, conflict error) (uint32, error) {
	if request.HomeGroup != nil || !s.isFormat1BatchSize(int(request.Count)-1) {
		return 0, conflict
	}
	first, err := s.fetchSeparateBatch(ctx, request, 0, false)
	if err != nil {
		return 0, err
	}
	batchSize := first.route.BatchSize
	if !s.isFormat1BatchSize(int(batchSize)) || batchSize >= request.Count || request.BatchIndex > 0 && request.BatchSize != batchSize {
		return 0, conflict
	}
	// The last batch, and the absence of one after a full one, show another count before any keys are returned.
	for batchIndex := (request.Count - 1) / batchSize; batchIndex <= request.Count/batchSize; batchIndex++ {
		batch, err := s.fetchSeparateBatch(ctx, request, batchIndex, false)
		if err != nil || int(batch.route.BatchSize) != request.CountBatchKeys(batchIndex, batchSize) {
			return 0, cmp.Or(err, conflict)
		}
	}
	return batchSize, nil
}

// findSeparateBatch is followRoute after findSeparateBatchSize has returned route.BatchSize.
func (s *Service) findSeparateBatch(ctx context.Context, request *auth.Request, route auth.Route, isDirect bool) (*decision, error) {
	batch, err := s.fetchSeparateBatch(ctx, request, route.BatchIndex, true)
	if err != nil {
		return nil, err
	}
	if int(batch.route.BatchSize) != request.CountBatchKeys(route.BatchIndex, route.BatchSize) {
		return nil, apierror.New(apierror.Conflict, "an SDK of release 51e2c67 used request ID %q without completing batch %d; repeat the call with that SDK", request.RequestID, route.BatchIndex)
	}
	if isDirect && batch.route.Group != s.config.Group {
		batch.keys = nil
	}
	batch.route.BatchSize = route.BatchSize
	return batch, nil
}

// fetchSeparateBatch returns the end of a separate batch's route. Its BatchSize is the number of keys, or 0 if there are
// none with the request's scheme and owner. It asks 4 members of this group too, because this one may lag.
func (s *Service) fetchSeparateBatch(ctx context.Context, request *auth.Request, batchIndex uint32, includesKeys bool) (last *decision, err error) {
	query := request.WithStepOptions(auth.StepOptions{IsQuery: true, IsSeparateBatch: true})
	home := request.BuildFormat1Batch(batchIndex, 0, 0).GetHomeGroup(s.config.Backend.GetTopology().Topology)
	for last = (&decision{route: auth.Route{Group: home, BatchIndex: batchIndex}}); err == nil && !last.isRouteEnd(); {
		last, err = s.fetchDecision(ctx, query, last.route, includesKeys)
	}
	return last, err
}

// querySeparateStep is decideStep for a request with IsSeparateBatch.
func (s *Service) querySeparateStep(ctx context.Context, request *auth.Request, route auth.Route) (*decision, error) {
	if route.Step == 0 && s.config.Backend.GetTopology().HasFormat1Groups() {
		if found, err := s.findSeparateFormat1Batch(ctx, request, route); found != nil || err != nil {
			return found, err
		}
	}
	submitQuery := func(keyCount uint32) (member.Reply, error) {
		// This request has no signature, so no log can apply it.
		batch := request.BuildFormat1Batch(route.BatchIndex, route.Group, int(keyCount))
		batch.ExpiresAtMS, batch.StepOptions.IsQuery = request.ExpiresAtMS, true
		return s.config.Backend.Submit(ctx, batch.WithRoute(auth.Route{Group: route.Group, NextGroup: route.Group, Step: route.Step, BatchSize: keyCount, IsFormat1: route.IsFormat1}))
	}
	reply, err := submitQuery(cmp.Or(route.BatchSize, 1))
	if apierror.GetCode(err) == apierror.Conflict {
		reply, err = submitQuery(reply.BatchSize)
	}
	route.BatchSize = uint32(len(reply.Keys))
	if apierror.GetCode(err) == apierror.Conflict {
		return &decision{route: route, flags: groupstate.StepFlags{IsUnrelated: true}}, nil
	} else if err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	result := &decision{route: route, hasKeys: len(reply.Keys) > 0, flags: reply.Flags, keys: keyrecord.EncodeKeys(reply.Keys...)}
	if !result.isRouteEnd() {
		result.route.Group, result.route.Step = reply.NextGroup, route.Step+1
	}
	return result, nil
}

// findSeparateFormat1Batch returns the step to the keys of a separate batch of log format 1, or nil.
func (s *Service) findSeparateFormat1Batch(ctx context.Context, request *auth.Request, route auth.Route) (*decision, error) {
	batch, err := s.findFormat1Creation(ctx, request, route.BatchIndex)
	if batch == nil && apierror.GetCode(err) != apierror.Conflict {
		return nil, err
	}
	if batch == nil || !batch.MatchesRequest(request.BuildFormat1Batch(route.BatchIndex, batch.Group, batch.KeyCount)) {
		return &decision{route: route, flags: groupstate.StepFlags{IsUnrelated: true}}, nil
	}
	return &decision{route: auth.Route{Group: batch.Group, Step: 1, BatchIndex: route.BatchIndex, BatchSize: uint32(batch.KeyCount), IsFormat1: true}}, nil
}
