package format4

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// Placement is a group's permanent decision on a batch of a creation: the keys in
// Outcome.Slots, or else the next group. Outcome.BodyDigest covers the scheme, the count and the owner
// of the keys. In a placement without keys, only entries before format 4 read it and BatchSize.
// From format 4 it is then the key in State.Placements that the batch's keys would have.
//
// A batch starts at its home group and follows NextGroup, so its keys are those
// at the end of that route, whichever topology, client or node took part.
type Placement struct {
	_         struct{} `cbor:",toarray"`
	Outcome   Outcome
	BatchSize uint32
	NextGroup uint16
}

// finalStep stands for the step in the key of a placement that has keys. A
// group therefore creates a batch at most once, at whatever step it is asked.
const finalStep = auth.MaxRouteStep + 1

// encodeStep returns the step in the key of a placement without keys, which is never finalStep.
func encodeStep(step uint32) uint64 {
	if step >= finalStep {
		return uint64(step) + 1
	}
	return uint64(step)
}

func getPlacementKey(request *auth.Request, batchIndex uint32, step uint64) RequestKey {
	return computePlacementKey(request.HashID(), request.HomeGroup, batchIndex, step)
}

func computePlacementKey(idHash auth.IDHash, homeGroup *uint16, batchIndex uint32, step uint64) RequestKey {
	digest := codec.ComputeDigest("placement-key", idHash, homeGroup, batchIndex, step)
	return RequestKey(digest[:])
}

func digestParameters(request *auth.Request) [16]byte {
	digest := codec.ComputeDigest("creation-parameters", request.Scheme, request.Count, string(request.Owner))
	return [16]byte(digest[:])
}

// digestCreation covers the name of a batch and all that gives authority over its keys. It omits
// the entry's index and time, with which a leader could choose among public keys.
func digestCreation(request *auth.Request) [32]byte {
	return codec.ComputeDigest("key-creation", getPlacementKey(request, request.GetRoute().BatchIndex, finalStep), request.Scheme, string(request.Owner))
}

// findPlacement returns the decision on a step, or nil. It never changes once it exists.
func (s *State) findPlacement(request *auth.Request, batchIndex, step uint32) *Placement {
	pass, keys := s.Placements[getPlacementKey(request, batchIndex, encodeStep(step))], s.Placements[getPlacementKey(request, batchIndex, finalStep)]
	// Only an import adds a step that is newer than the keys, and it must not lead the name away from them.
	if pass == nil || keys != nil && keys.Outcome.Index < pass.Outcome.Index && !s.isEntryBefore(formatWithShareClaims) {
		return keys
	}
	return pass
}

func newParametersConflict(request *auth.Request) *apierror.Error {
	return apierror.New(apierror.Conflict, "%s was used with another scheme, count or owner", request.DescribeID())
}

func (p *Placement) newBatchSizeConflict(request *auth.Request) *apierror.Error {
	return apierror.New(apierror.Conflict, "batch_size is %d, but request ID %q has batches of %d keys", request.GetRoute().BatchSize, request.RequestID, p.BatchSize)
}

func newMissingBatchConflict(request *auth.Request) error {
	return apierror.New(apierror.Conflict, "batch_index is %d, but batch 0 of request ID %q does not exist; create it first", request.BatchIndex, request.RequestID)
}

// NewLabelNotFound returns the answer to a lookup of an unused label.
func NewLabelNotFound(request *auth.Request) *apierror.Error {
	return apierror.New(apierror.KeyNotFound, "no %v key has the %s", request.Scheme, request.DescribeID())
}

func (p *Placement) checkRequest(request *auth.Request) *apierror.Error {
	if p.Outcome.BodyDigest != digestParameters(request) && p.Outcome.BodyDigest != [16]byte{} && !request.FindOnly {
		return newParametersConflict(request)
	}
	if route := request.GetRoute(); !route.IsRoot() && route.BatchSize != p.BatchSize && request.Label == "" {
		return p.newBatchSizeConflict(request)
	}
	return nil
}

func (s *State) findFormat1Decision(request *auth.Request) *Decision {
	route := request.GetRoute()
	batch := format1.BuildBatch(request, route.BatchIndex, s.Scope.Group, request.CountBatchKeys(route.BatchIndex, route.BatchSize))
	if outcome := s.Outcomes[GetRequestKey(batch)]; outcome != nil && outcome.MatchesRequest(batch) && len(outcome.Slots) > 0 {
		return &Decision{Index: outcome.Index, Outcome: outcome, BatchSize: route.BatchSize}
	}
	return &Decision{Err: apierror.New(apierror.Unavailable, "this member has not applied the creation with request ID %q", batch.RequestID)}
}

// findCreationDecision is the part of FindDecision that is particular to a creation.
func (s *State) findCreationDecision(request *auth.Request) *Decision {
	if !s.isEntryBefore(formatWithShareClaims) {
		return s.findStepDecision(request)
	}
	route := request.GetRoute()
	if route.IsFormat1 {
		return s.findFormat1Decision(request)
	}
	placement := s.findPlacement(request, route.BatchIndex, route.Step)
	if placement == nil {
		return nil
	}
	if err := placement.checkRequest(request); err != nil {
		return &Decision{Index: placement.Outcome.Index, Err: err.WithOutcome(apierror.OutcomeRejected)}
	}
	return &Decision{Index: placement.Outcome.Index, Outcome: &placement.Outcome, BatchSize: placement.BatchSize, NextGroup: placement.NextGroup}
}

// checkPlacement is checkStep for an entry of format 2 or 3.
func (s *State) checkPlacement(request *auth.Request) error {
	if err := s.checkAttempt(request); err != nil {
		return err
	}
	if request.FindOnly {
		return NewLabelNotFound(request)
	}
	route := request.GetRoute()
	if int(route.NextGroup) >= len(s.topology.Groups) {
		// This is no rejection: the proposer's topology may be on its way into the log.
		return fmt.Errorf("creation: group %d is not in topology version %d", route.NextGroup, s.topology.Version)
	}
	if err := request.ValidateRoute(s.topology, auth.MaxRouteStep); err != nil {
		return err
	}
	if request.Group != 0 && !request.AllowRedirect && route.NextGroup != request.Group {
		return apierror.New(apierror.InvalidArgument, "the request names group %d, not group %d", request.Group, route.NextGroup)
	}
	if route.Step > 0 || route.IsRoot() {
		return nil
	}
	root := s.findPlacement(request, 0, 0)
	if root == nil {
		return newMissingBatchConflict(request)
	}
	if err := root.checkRequest(request); err != nil {
		return err
	}
	return nil
}

// preparePlacement is prepareStep for an entry of format 2 or 3.
func (s *State) preparePlacement(request *auth.Request) (func(), error) {
	if err := s.checkPlacement(request); err != nil {
		return nil, err
	}
	link, err := s.findLabelLink(request)
	if err != nil {
		return nil, err
	}
	route, assignSlots := request.GetRoute(), func() {}
	placement := Placement{Outcome: Outcome{BodyDigest: digestParameters(request)}, BatchSize: route.BatchSize, NextGroup: route.NextGroup}
	if link.source != nil {
		placement = *link.source
	} else if route.NextGroup == s.Scope.Group {
		assignSlots, err = s.prepareSlots(request, request.CountBatchKeys(route.BatchIndex, route.BatchSize), &placement.Outcome)
	}
	return func() {
		assignSlots()
		placement.Outcome.Index = s.Index
		s.recordPlacement(request, &placement)
		s.recordLabelLink(link, request.Label, &placement)
	}, err
}

func (s *State) recordPlacement(request *auth.Request, placement *Placement) {
	route := request.GetRoute()
	step := encodeStep(route.Step)
	if placement.NextGroup == s.Scope.Group {
		step = finalStep
	} else if !s.isEntryBefore(formatWithShareClaims) {
		placement.Outcome.BodyDigest = getPlacementKey(request, route.BatchIndex, finalStep)
	}
	if s.Placements == nil {
		s.Placements = map[RequestKey]*Placement{}
	}
	s.Placements[getPlacementKey(request, route.BatchIndex, step)] = placement
}

// prepareFormat1Creation leaves the outcome without slots if the request is redirected.
func (s *State) prepareFormat1Creation(request *auth.Request, outcome *Outcome) (func(), error) {
	assignSlots, err := s.prepareSlots(request, int(request.Count), outcome)
	if err != nil && request.AllowRedirect {
		return func() {}, nil
	}
	return assignSlots, err
}

func (s *State) prepareSlots(request *auth.Request, remaining int, outcome *Outcome) (func(), error) {
	keyCurve := request.Scheme.GetCurve()
	if free := s.CountFreeSlots(keyCurve); free < remaining {
		return nil, apierror.New(apierror.NoCapacity,
			"group %d has %d spare %s keys and %d were requested; generating more needs all 7 members", s.Scope.Group, free, keyCurve, remaining)
	}
	return func() {
		for _, number := range s.listShardsForCreation() {
			shard := s.Shards[number]
			count := min(remaining, shard.countFreeSlots())
			if shard.Curve != keyCurve || count == 0 {
				continue
			}
			first := uint16(len(shard.Slots))
			outcome.Slots = append(outcome.Slots, SlotRange{Shard: uint32(number), FirstSlot: first, Count: uint16(count)})
			shard.Slots = append(shard.Slots, slices.Repeat([]Slot{{Scheme: request.Scheme, Owner: request.Owner}}, count)...)
			if !s.isEntryBefore(formatWithKeyTweaks) {
				shard.Bindings = append(shard.Bindings, keyring.Binding{Digest: digestCreation(request), FirstIndex: first, FirstSlot: first, Count: uint16(count)})
				s.GetShardKeys(uint32(number)).FillCache(int(first), count)
			}
			s.effects.ChangedShards = append(s.effects.ChangedShards, uint32(number))
			remaining -= count
		}
	}, nil
}

// Format1Creation is a creation that an entry of format 1 applied. Its client chose the group, and no other group knows of it.
type Format1Creation struct {
	_          struct{} `cbor:",toarray"`
	IDHash     auth.IDHash
	BodyDigest [16]byte
	Group      uint16
	KeyCount   int
}

// MatchesRequest reports whether batch, a result of format1.BuildBatch, has the body of the creation.
func (c Format1Creation) MatchesRequest(batch *auth.Request) bool {
	return c.BodyDigest == getBodyDigest(batch)
}
