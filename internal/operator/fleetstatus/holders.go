package fleetstatus

import (
	"errors"
	"fmt"
	"math"

	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// ErrTooFewShares is wrapped by the refusal of an order that would abandon a needed share.
var ErrTooFewShares = errors.New("too few shares")

// checkHolders returns an error unless 4 named members can combine their shares of each shard.
// The other members may have refreshed it, and their shares are then useless to the recovered log.
func (g *GroupStatus) checkHolders(named seat.Set) error {
	for number, logEpoch := range g.listLogEpochs(named) {
		var holders seat.Set
		// The log brings an earlier file to its epoch. Later files count only with each other.
		getEpoch := func(s *recovery.Status) uint64 {
			if number >= len(s.ShareEpochs) || s.ShareEpochs[number] == 0 {
				return 0
			}
			return max(s.ShareEpochs[number], logEpoch)
		}
		for i := range named.All() {
			epoch := getEpoch(g.Members[i])
			if matching := named & g.filterMembers(func(s *recovery.Status) bool { return getEpoch(s) == epoch }); epoch != 0 && matching.GetSize() > holders.GetSize() {
				holders = matching
			}
		}
		if holders.GetSize() < seat.Threshold {
			return fmt.Errorf("%w: nodes %v lack shares of shard %d that match the others', so its keys need one of nodes %v; start, reconnect or readmit those, or see --allow-no-shares in the runbook",
				ErrTooFewShares, topology.ListNodes(g.Group, named&^holders), number, topology.ListNodes(g.Group, seat.Full&^named))
		}
	}
	return nil
}

// listLogEpochs returns the epoch of each shard in the longest named log. If no member runs that log, any file may fit it.
func (g *GroupStatus) listLogEpochs(named seat.Set) (epochs []uint64) {
	var lastIndex uint64
	for i := range named.All() {
		lastIndex = max(lastIndex, g.Members[i].CertifiedIndex)
	}
	for i := range named.All() {
		s := g.Members[i]
		if s.HasLog && s.CertifiedIndex == lastIndex {
			return s.LogEpochs
		}
		for len(epochs) < len(s.ShareEpochs) {
			epochs = append(epochs, math.MaxUint64)
		}
	}
	return epochs
}
