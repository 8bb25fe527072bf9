package placement

import (
	"cmp"
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// Log format 1 stored the batches of a creation as creations with the request IDs "ID", "ID#1" and so on. The state has only their hashes,
// so no conversion can relate them. This file does, with queries, for a request whose own ID has keys of that format.

// minFormat1BatchSize is the least size of a batch that has a successor, unless shards were smaller.
const minFormat1BatchSize = 16

func (s *Service) isFormat1BatchSize(keyCount uint32) bool {
	return int(keyCount) >= min(minFormat1BatchSize, s.config.Backend.GetTopology().Settings.ShardSize)
}

// checkFormat1Creation returns a conflict unless the request repeats the whole creation whose first batch has batchSize keys.
func (s *Service) checkFormat1Creation(ctx context.Context, request *auth.Request, batchSize uint32) error {
	hasBatches := s.isFormat1BatchSize(batchSize)
	if request.Count < batchSize || request.Count > batchSize && !hasBatches || request.BatchIndex > 0 && request.BatchSize != batchSize {
		return newConflict("request ID %q was used with another scheme, count or owner", request.RequestID)
	}
	if request.Count > batchSize {
		if _, err := s.findFormat1Batch(ctx, request, auth.Route{BatchIndex: (request.Count - 1) / batchSize, BatchSize: batchSize}, false); err != nil {
			return err
		}
	}
	if hasBatches && request.Count%batchSize == 0 && !request.HasGroup {
		if next, err := s.followFormat1Batch(ctx, request, request.Count/batchSize, false); err != nil || next.hasKeys {
			return cmp.Or[error](err, apierror.New(apierror.Conflict,
				"before the upgrade, request ID %q had more than %d keys; repeat its count, or name the group to get one batch", request.RequestID, request.Count))
		}
	}
	return s.checkFormat1Suffix(ctx, request)
}

// checkFormat1Suffix refuses a request ID that may be a batch of another creation, unless the request names the group.
func (s *Service) checkFormat1Suffix(ctx context.Context, request *auth.Request) error {
	wholeID := request.BuildFormat1Query(0).RequestID
	if request.HasGroup || wholeID == request.RequestID {
		return nil
	}
	first, err := s.followFormat1Batch(ctx, request, 0, false)
	if err == nil && first.hasKeys && s.isFormat1BatchSize(first.route.BatchSize) {
		return apierror.New(apierror.Conflict, "before the upgrade, request ID %q may have been a batch of request ID %q; name its group to get its keys", request.RequestID, wholeID)
	}
	return err
}

// findFormat1Batch is followRoute for a later batch of a creation of format 1.
func (s *Service) findFormat1Batch(ctx context.Context, request *auth.Request, route auth.Route, isDirect bool) (*decision, error) {
	batch, err := s.followFormat1Batch(ctx, request, route.BatchIndex, isDirect)
	if err != nil {
		return nil, err
	}
	if !batch.hasKeys || int(batch.route.BatchSize) != request.CountBatchKeys(route.BatchIndex, route.BatchSize) {
		return nil, newConflict("request ID %q was used before the upgrade, with another count or without completing batch %d", request.RequestID, route.BatchIndex)
	}
	batch.route.BatchSize = route.BatchSize
	return batch, nil
}

// followFormat1Batch returns the end of the route of a result of BuildFormat1Query. If it has keys, its batch size is their number.
func (s *Service) followFormat1Batch(ctx context.Context, request *auth.Request, batchIndex uint32, isDirect bool) (*decision, error) {
	last := &decision{route: auth.Route{Group: request.BuildFormat1Query(batchIndex).GetHomeGroup(s.config.Backend.GetTopology().Topology), BatchIndex: batchIndex}}
	return last, s.findRouteEnd(ctx, request.WithStepOptions(auth.StepOptions{IsFormat1Batch: true}), last, isDirect)
}

// queryFormat1Batch is decideStep for a request with IsFormat1Batch. It reports only keys of format 1 with the request's scheme and owner.
func (s *Service) queryFormat1Batch(ctx context.Context, request *auth.Request, route auth.Route) (*decision, error) {
	next, err := s.decideStep(ctx, request.BuildFormat1Query(route.BatchIndex), auth.Route{Group: route.Group, Step: route.Step, BatchSize: 1})
	if err != nil && !apierror.IsRejected(err) {
		return nil, err
	}
	if err != nil || next.isRouteEnd() && !next.flags.IsFormat1 {
		return &decision{route: route, flags: groupstate.StepFlags{IsUnrelated: true}}, nil //nolint:nilerr // The rejection concerns the other request ID.
	}
	next.route.BatchIndex = route.BatchIndex
	return next, nil
}
