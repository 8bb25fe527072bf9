package placement

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// This file follows the routes that package format1 asks for, when a request's own ID has keys of that format.

func (s *Service) newFormat1Creation(ctx context.Context, request *auth.Request) format1.Creation {
	return format1.Creation{Request: request, ShardSize: s.config.Backend.GetTopology().Settings.ShardSize, CountKeys: func(batchIndex uint32) (uint32, error) {
		batch, err := s.followFormat1Batch(ctx, request, batchIndex, false)
		return batch.countKeys(), err
	}}
}

func (d *decision) countKeys() uint32 {
	if !d.hasKeys {
		return 0
	}
	return d.route.BatchSize
}

// findFormat1Batch is followRoute for a later batch.
func (s *Service) findFormat1Batch(ctx context.Context, request *auth.Request, route auth.Route, isDirect bool) (*decision, error) {
	batch, err := s.followFormat1Batch(ctx, request, route.BatchIndex, isDirect)
	if err == nil {
		err = s.newFormat1Creation(ctx, request).CheckBatch(route.BatchIndex, route.BatchSize, batch.countKeys())
	}
	batch.route.BatchSize = route.BatchSize
	return batch, err
}

// followFormat1Batch returns the end of the route of a result of format1.BuildQuery. If it has keys, its batch size is their number.
func (s *Service) followFormat1Batch(ctx context.Context, request *auth.Request, batchIndex uint32, isDirect bool) (*decision, error) {
	last := &decision{route: auth.Route{Group: format1.BuildQuery(request, batchIndex).GetHomeGroup(s.config.Backend.GetTopology().Topology), BatchIndex: batchIndex}}
	return last, s.findRouteEnd(ctx, request.WithStepOptions(auth.StepOptions{IsFormat1Batch: true}), last, isDirect)
}

// queryFormat1Batch is decideStep for a request with IsFormat1Batch. It reports only keys of format 1 with the request's scheme and owner.
func (s *Service) queryFormat1Batch(ctx context.Context, request *auth.Request, route auth.Route) (*decision, error) {
	next, err := s.decideStep(ctx, format1.BuildQuery(request, route.BatchIndex), auth.Route{Group: route.Group, Step: route.Step, BatchSize: 1})
	if err != nil && !apierror.IsRejected(err) {
		return nil, err
	}
	if err != nil || next.isRouteEnd() && !next.flags.IsFormat1 {
		return &decision{route: route, flags: groupstate.StepFlags{IsUnrelated: true}}, nil //nolint:nilerr // The rejection concerns the other request ID.
	}
	next.route.BatchIndex = route.BatchIndex
	return next, nil
}
