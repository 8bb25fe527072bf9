package groupstate

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// Placement is a group's permanent decision on a batch of a creation: the keys in
// Outcome.Slots, or else the next group. Outcome.BodyDigest covers the scheme, the count and the owner
// of the keys. In a placement without keys, it is the key in State.Placements that the batch's keys would have,
// unless the placement was converted from an earlier format.
//
// A batch starts at its home group and follows NextGroup, so its keys are those
// at the end of that route, whichever topology, client or node took part.
type Placement struct {
	_         struct{} `cbor:",toarray"`
	Outcome   Outcome
	BatchSize uint32
	NextGroup uint16
	// IsIndependent says that the name got its keys without regard to the creation's other name. A pass that has it does not tell its name. Only a conversion sets it.
	IsIndependent bool
	// HasUnboundKeys says that the entry at Outcome.Index assigned keys without a tweak. Only a conversion sets it.
	HasUnboundKeys bool
	// IsShortcut says that NextGroup has the keys, so the route continues there at auth.KeysStep.
	IsShortcut bool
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
	digest := codec.ComputeDigest("placement-key", idHash[:], homeGroup, batchIndex, step)
	return RequestKey(digest[:])
}

func digestParameters(request *auth.Request) [16]byte {
	digest := codec.ComputeDigest("creation-parameters", request.AppendNamespace(request.Scheme, request.Count, string(request.Owner))...)
	return [16]byte(digest[:])
}

// digestCreation covers the name of a batch and all that gives authority over its keys. It omits
// the entry's index and time, with which a leader could choose among public keys.
func digestCreation(request *auth.Request) [32]byte {
	parts := request.AppendNamespace(getPlacementKey(request, request.GetRoute().BatchIndex, finalStep), request.Scheme, string(request.Owner))
	if imported := request.Import; imported != nil {
		parts = append(parts, imported.PublicKey, imported.ChainCode)
	}
	return codec.ComputeDigest("key-creation", parts...)
}

// findRecordedStep returns what this group has decided at a step of a name, without regard to shortcuts, or nil. It never changes once it exists.
func (s *State) findRecordedStep(name *auth.Request, batchIndex, step uint32) *Placement {
	placement, _ := s.locateRecordedStep(name, batchIndex, step)
	return placement
}

// locateRecordedStep is findRecordedStep, and also returns the key that the placement with the batch's keys would have.
func (s *State) locateRecordedStep(name *auth.Request, batchIndex, step uint32) (_ *Placement, keysKey RequestKey) {
	idHash := name.HashID()
	keysKey = computePlacementKey(idHash, name.HomeGroup, batchIndex, finalStep)
	pass, keys := s.Placements.Find(computePlacementKey(idHash, name.HomeGroup, batchIndex, encodeStep(step))), s.Placements.Find(keysKey)
	// An earlier format or a restore can have added a step after the keys, and it must not lead the name away from them.
	if pass == nil || keys != nil && keys.Outcome.Index < pass.Outcome.Index {
		return keys, keysKey
	}
	return pass, keysKey
}

func newParametersConflict(request *auth.Request) *apierror.Error {
	return apierror.New(apierror.Conflict, "%s was used with another scheme, count or owner, or in another namespace", request.DescribeID())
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

// CountRequiredSlots returns the number of spare keys that applying an untrusted request would take.
func (s *State) CountRequiredSlots(request *auth.Request) int {
	route := request.GetRoute()
	if request.Operation != auth.CreateKey || request.Import != nil || route.NextGroup != s.Scope.Group || s.topology == nil || request.StepOptions.IsShortcut ||
		request.ValidateBody() != nil || s.FindDecision(request) != nil || s.checkStep(request) != nil {
		return 0
	}
	if _, source := s.splitOpenNames(request); source != nil {
		return 0
	}
	return request.CountBatchKeys(route.BatchIndex, route.BatchSize)
}

func (s *State) recordPlacement(request *auth.Request, placement *Placement) {
	route := request.GetRoute()
	step := encodeStep(route.Step)
	if placement.NextGroup == s.Scope.Group {
		step = finalStep
	} else {
		placement.Outcome.BodyDigest = getPlacementKey(request, route.BatchIndex, finalStep)
	}
	s.SetPlacement(getPlacementKey(request, route.BatchIndex, step), placement)
}

func (s *State) prepareSlots(request *auth.Request, remaining int, outcome *Outcome) (func(), error) {
	if request.Import != nil {
		return s.prepareImport(request, outcome)
	}
	keyCurve := request.Scheme.GetCurve()
	if free := s.CountFreeSlots(keyCurve); free < remaining {
		return nil, apierror.New(apierror.NoCapacity,
			"group %d has %d spare %s keys and %d were requested; %s", s.Scope.Group, free, keyCurve, remaining, s.explainShortage())
	}
	return func() {
		for number := range s.listOpenShards() {
			shard := s.Shards[number]
			count := min(remaining, shard.countFreeSlots())
			if shard.Curve != keyCurve {
				continue
			}
			first := uint16(shard.Slots.Len())
			shard.AssignmentIndex = s.Index
			outcome.Slots = append(outcome.Slots, SlotRange{Shard: number, FirstSlot: first, Count: uint16(count)})
			shard.Slots = shard.Slots.Append(keyring.Slot{Scheme: request.Scheme, Owner: request.Owner, Namespace: request.GetNamespace()}, count)
			shard.Bindings = append(shard.Bindings, keyring.Binding{Digest: digestCreation(request), FirstIndex: first, FirstSlot: first, Count: uint16(count)})
			if shard.countFreeSlots() == 0 {
				// The copies have no spare capacity.
				shard.Slots, shard.Bindings = shard.Slots.Replace(nil), slices.Clone(shard.Bindings)
			}
			s.effects.ChangedShards = append(s.effects.ChangedShards, number)
			if remaining -= count; remaining == 0 {
				return
			}
		}
	}, nil
}
