package fleetstatus

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// ErrTooFewShares is wrapped by the refusal of an order that would abandon a needed share.
var ErrTooFewShares = errors.New("too few shares")

// findJudges returns the named members that run the longest named log. If that is only stored, the members check their shares after the order.
func (g *GroupStatus) findJudges(named seat.Set) seat.Set {
	var lastIndex uint64
	for i := range named.All() {
		lastIndex = max(lastIndex, g.Members[i].CertifiedIndex)
	}
	return named & g.filterMembers(func(s *recovery.Status) bool { return s.HasLog && s.CertifiedIndex == lastIndex })
}

// checkHolders returns an error unless 4 members that order names can combine their shares of each shard.
// Each of judges can veto a holder, because any one's uncertified entries may take effect.
func (g *GroupStatus) checkHolders(order *topology.Recovery, judges seat.Set) error {
	named, hasFullSurvey := order.GetNamedSeats(), false
	var lacking []seat.Set
	for i := range judges.All() {
		survey := cmp.Or(g.Members[i].Shares, &recovery.ShareSurvey{})
		surveyed := survey.FilterSurveyed(order.BootIDs)
		if awaited := named &^ surveyed &^ g.Members[i].Unreachable; awaited != 0 && !order.DiscardsUncertified {
			return fmt.Errorf("node %d has not yet checked the shares of nodes %v; repeat the command", topology.ListNodes(g.Group, seat.NewSet(i))[0], topology.ListNodes(g.Group, awaited))
		}
		hasFullSurvey = hasFullSurvey || surveyed == named
		lacking = append(lacking, make([]seat.Set, max(0, len(survey.Holders)-len(lacking)))...)
		for number, holders := range survey.Holders {
			lacking[number] |= surveyed &^ holders
		}
	}
	if !hasFullSurvey {
		return fmt.Errorf("none of nodes %v has checked the shares of all of nodes %v; reconnect them, and repeat the command", topology.ListNodes(g.Group, judges), topology.ListNodes(g.Group, named))
	}
	for number, seats := range lacking {
		if (named &^ seats).GetSize() < seat.Threshold {
			return fmt.Errorf("%w: nodes %v lack shares of shard %d that match the others', so its keys need one of nodes %v; start, reconnect or readmit those, or see --allow-no-shares in the runbook",
				ErrTooFewShares, topology.ListNodes(g.Group, seats), number, topology.ListNodes(g.Group, seat.Full&^named))
		}
	}
	return nil
}

// PlanLostShards returns an order, without a serial, for the shards that at least 4 members lack.
func (g *GroupStatus) PlanLostShards() (order topology.LostShards) {
	lacking, indexes := map[uint32]seat.Set{}, []uint64{}
	for i := range g.filterMembers(func(s *recovery.Status) bool { return len(s.MissingShards) > 0 }).All() {
		indexes = append(indexes, g.Members[i].CertifiedIndex)
		for _, number := range g.Members[i].MissingShards {
			lacking[number] = lacking[number].With(i)
		}
	}
	maps.DeleteFunc(lacking, func(_ uint32, seats seat.Set) bool { return seats.GetSize() < seat.Threshold })
	return topology.LostShards{Shards: slices.Sorted(maps.Keys(lacking)), Index: seat.SelectQuorumHighest(indexes)}
}
