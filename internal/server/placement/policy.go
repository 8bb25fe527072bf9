package placement

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// capacityMaxAge is how long a node relies on another group's capacity.
	capacityMaxAge = time.Second
	// recheckTimeout is for a group that had no quorum before. It covers one silent member, whom a failover replaces.
	recheckTimeout = 500 * time.Millisecond
	// ownQuorumTimeout follows a member's NoQuorum, which must still reach the client within 2 s.
	ownQuorumTimeout = 400 * time.Millisecond
	// From maxGenerationStep on, a route passes only to a group that has enough spare keys. A member can report
	// CanGenerate although its leader generates nothing, and each repetition would then add a step that every lookup must follow.
	maxGenerationStep = 3
)

// isPinned reports whether the request accepts keys of only one group.
func isPinned(request *auth.Request) bool { return request.HasGroup && !request.AllowRedirect }

// selectGroup proposes the group for a batch: the first usable one of the preferred group,
// this one and the others. No answer depends on it, because the log keeps the first proposal.
func (s *Service) selectGroup(ctx context.Context, request *auth.Request, route auth.Route) uint16 {
	if isPinned(request) {
		return request.Group
	}
	if preferred := s.selectPreferredGroup(request, route, len(s.config.Backend.GetTopology().Groups)); s.isUsable(ctx, request, route, preferred) {
		return preferred
	}
	// Keys never move, so the batches of a full group must not all go to one alternative.
	// Those of an unusable preferred group must not all stay at the home group either.
	if (route.Step > 0 || route.BatchIndex == 0) && s.isUsable(ctx, request, route, route.Group) {
		return route.Group
	}
	return s.selectFirstGroup(request, route, func(group uint16) bool { return s.isUsable(ctx, request, route, group) })
}

// selectOtherGroup is selectGroup after the log of route.Group has reported a lack of spare keys.
func (s *Service) selectOtherGroup(ctx context.Context, request *auth.Request, route auth.Route) uint16 {
	return s.selectFirstGroup(request, route, func(group uint16) bool { return group != route.Group && s.isUsable(ctx, request, route, group) })
}

// selectFirstGroup returns a group that matches, or else route.Group. It begins after route.Group in one
// order per batch, so a route tries every other group before it returns to one that has passed it on.
func (s *Service) selectFirstGroup(request *auth.Request, route auth.Route, matches func(uint16) bool) uint16 {
	idHash := request.HashID()
	// The members derive the same order, so they usually propose the same command.
	order, nextIndex := rand.New(rand.NewPCG(binary.BigEndian.Uint64(idHash[8:]), uint64(route.BatchIndex))).Perm(len(s.config.Backend.GetTopology().Groups)), 0
	if route.Step > 0 {
		nextIndex = slices.Index(order, int(route.Group)) + 1
	}
	for _, group := range slices.Concat(order[nextIndex:], order[:nextIndex]) {
		if matches(uint16(group)) {
			return uint16(group)
		}
	}
	return route.Group
}

func (s *Service) isUsable(ctx context.Context, request *auth.Request, route auth.Route, group uint16) bool {
	maxAge := capacityMaxAge
	if route.Step > 0 {
		// With old capacities, two full groups would pass the batch to each other.
		maxAge = 0
	}
	hasCapacity := canAssign
	if route.Step >= maxGenerationStep && group != route.Group {
		hasCapacity = hasSpareKeys
	}
	return hasCapacity(s.findCapacity(ctx, group, maxAge), request.Scheme.GetCurve(), request.CountBatchKeys(route.BatchIndex, route.BatchSize))
}

// selectPreferredGroup gives every group the same share of the keys.
func (s *Service) selectPreferredGroup(request *auth.Request, route auth.Route, groupCount int) uint16 {
	if route.Step > 0 {
		return route.Group
	}
	if request.HasGroup && int(request.Group) < groupCount {
		return request.Group
	}
	homeCount := int(request.KnownGroupCount)
	if request.HomeGroup == nil {
		homeCount = s.config.Backend.GetTopology().CountHomeGroups()
	}
	first := int(request.HashID().SelectGroup(route.Group, homeCount, groupCount))
	return uint16((first + int(route.BatchIndex)) % groupCount)
}

func canAssign(capacity *dilmunv1.GetCapacityResponse, keyCurve curve.ID, keyCount int) bool {
	return capacity.GetCanGenerate() || hasSpareKeys(capacity, keyCurve, keyCount)
}

func hasSpareKeys(capacity *dilmunv1.GetCapacityResponse, keyCurve curve.ID, keyCount int) bool {
	spareCount := capacity.GetSpareSecp256K1Keys()
	if keyCurve == curve.Ed25519 {
		spareCount = capacity.GetSpareEd25519Keys()
	}
	return int(spareCount) >= keyCount
}

// HasAllMembers reports whether all 7 members take part in the group's key generation. One whose heartbeats are late only delays it.
func HasAllMembers(status *member.Status) bool {
	return seat.Full == seat.Full.Filter(func(index seat.Index) bool {
		state := status.Seats[index].State
		return state == member.StateCurrent || state == member.StateCatchingUp || state == member.StateRepairing || state == member.StateUnreachable && status.Running.Has(index)
	})
}

// GetCapacity returns this member's view of its group.
func (s *Service) GetCapacity(ctx context.Context) *dilmunv1.GetCapacityResponse {
	isServing := s.config.IsServing() && s.announceGroup(ctx) == nil
	status := s.config.Backend.GetStatus()
	reachable := seat.Full.Filter(func(index seat.Index) bool { return status.Seats[index].State != member.StateUnreachable })
	return &dilmunv1.GetCapacityResponse{
		IsServing:        isServing && reachable.GetSize() >= seat.Threshold,
		CanGenerate:      HasAllMembers(&status) && !status.IsFull,
		SpareEd25519Keys: uint32(status.SpareEd25519Keys), SpareSecp256K1Keys: uint32(status.SpareSecp256k1Keys),
	}
}

// findCapacity returns nil for another group of which fewer than 4 members serve.
func (s *Service) findCapacity(ctx context.Context, group uint16, maxAge time.Duration) *dilmunv1.GetCapacityResponse {
	if group == s.config.Group {
		return s.GetCapacity(ctx)
	}
	// The only error is the end of ctx, which the step reports.
	capacity, _ := s.capacities.getValue(ctx, group, maxAge, func(ctx context.Context) (*dilmunv1.GetCapacityResponse, error) {
		// Keys never move, so a group that is only slow must not lose its share of them.
		timeout := routing.DefaultQuorumTimeout
		if last, isKnown := s.capacities.getEntry(group); isKnown && last.value == nil {
			timeout = recheckTimeout
		}
		capacity, _ := s.fetchCapacity(ctx, group, timeout) // It is nil after an error.
		return capacity, nil
	})
	return capacity
}

// checkQuorum keeps a route from passing to a named group that could not pass it on again.
func (s *Service) checkQuorum(ctx context.Context, group uint16) error {
	if group == s.config.Group {
		return nil
	}
	_, err := s.quorums.getValue(ctx, group, capacityMaxAge, func(ctx context.Context) (*dilmunv1.GetCapacityResponse, error) {
		return s.fetchCapacity(ctx, group, routing.DefaultQuorumTimeout)
	})
	return err
}

// IsOutsideQuorum reports whether err is this member's NoQuorum, while 4 members of its group answer that they serve and reach each other.
// A member reports NoQuorum from its own view, in which nobody votes while it waits for an upgrade. The caller then forwards its request.
func (s *Service) IsOutsideQuorum(ctx context.Context, err error) bool {
	if apierror.GetCode(err) != apierror.NoQuorum || apierror.IsShardLost(err) {
		return false
	}
	_, err = s.quorums.getValue(ctx, s.config.Group, 0, func(ctx context.Context) (*dilmunv1.GetCapacityResponse, error) {
		return s.fetchCapacity(ctx, s.config.Group, ownQuorumTimeout)
	})
	return err == nil
}

func (s *Service) fetchCapacity(ctx context.Context, group uint16, timeout time.Duration) (*dilmunv1.GetCapacityResponse, error) {
	var serving seat.Set
	return routing.Run(ctx, s.config.Router, routing.Call[*dilmunv1.GetCapacityResponse]{
		Group: group, QuorumTimeout: timeout, InitialWidth: seat.Count,
		Send: func(ctx context.Context, node *routing.Node) (*dilmunv1.GetCapacityResponse, error) {
			return node.Placement.GetCapacity(ctx, &dilmunv1.GetCapacityRequest{})
		},
		Collect: func(node *routing.Node, response *dilmunv1.GetCapacityResponse) (missingCount int) {
			if response.GetIsServing() {
				serving = serving.With(node.GetSeat())
			}
			return seat.Threshold - serving.GetSize()
		},
	})
}
