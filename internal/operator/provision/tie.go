package provision

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// NodeReport is what a node reports besides its topology.
type NodeReport struct {
	// UnloggedID is the topology of a proven member, unless that has applied it from the log.
	UnloggedID topology.ID
	HasKeys    bool
	// FirstUnloggedVersion is that of the member's topology.Receipt.
	FirstUnloggedVersion uint64
}

func (r NodeReport) isUnlogged(id topology.ID) bool {
	return r.UnloggedID == id || r.FirstUnloggedVersion > 0 && id.Version >= r.FirstUnloggedVersion
}

// breakTie returns the index of the head to keep in a conflict that the initial groups' topologies do not decide, or -1.
func (o *Operator) breakTie(heads, held []*topology.Signed, isProven []bool) int {
	if len(o.NodeReports) < len(held) {
		return -1
	}
	// Every directory prefers the same head: one that a group may have applied.
	computeRank := func(head *topology.Signed) int {
		if hasQuorum(held, isProven, func(signed *topology.Signed) bool { return signed.ApprovedID == head.ApprovedID }) {
			return 0
		}
		return 1
	}
	for _, candidate := range slices.SortedFunc(slices.Values(heads), func(a, b *topology.Signed) int {
		return cmp.Or(cmp.Compare(computeRank(a), computeRank(b)), cmp.Compare(a.ID.Digest, b.ID.Digest))
	}) {
		var undecidedIDs []topology.ID
		hasOperators := true
		for _, rival := range heads {
			hasOperators = hasOperators && (candidate.HasOperatorsOf(rival) || o.MayTransfer && !candidate.Includes(rival.ApprovedID))
			if !canSupersede(candidate, rival, held, isProven) {
				undecidedIDs = append(undecidedIDs, listConfirmableOrders(candidate, rival, held, o.selectNeededNodes(candidate, rival, isProven))...)
			}
		}
		if hasOperators && o.CheckUnconfirmed(undecidedIDs, held, isProven) == nil {
			o.Confirmation.UnconfirmedIDs = undecidedIDs
			return slices.Index(heads, candidate)
		}
	}
	return -1
}

// selectNeededNodes limits isProven to the groups that have every confirmed order of rival.
func (o *Operator) selectNeededNodes(candidate, rival *topology.Signed, isProven []bool) []bool {
	isNeeded := make([]bool, len(isProven))
	for node := range min(len(isProven), candidate.GetNodeCount()) {
		if group := node / seat.Count; candidate.Groups[group].RecordsStart {
			// Before its first key, the group has adopted the orders that were confirmed without it.
			isNeeded[node] = isProven[node] && o.NodeReports[node].HasKeys
		} else {
			isNeeded[node] = isProven[node] && group < len(rival.Groups) && !isRivalGroup(candidate.Topology, rival.Topology, group)
		}
	}
	return isNeeded
}

// CheckUnconfirmed returns an error unless, for each of ids, 4 proven members of an initial group have not applied that topology.
// held and isProven are as for Reconcile, and NodeReports must be set.
func (o *Operator) CheckUnconfirmed(ids []topology.ID, held []*topology.Signed, isProven []bool) error {
	for _, id := range ids {
		isUnapplied := make([]bool, len(held))
		for node := range min(len(held), countInitialGroups(o.Topology.Topology)*seat.Count) {
			isUnapplied[node] = isProven[node] && (!held[node].Includes(id) || o.NodeReports[node].isUnlogged(id))
		}
		if !hasQuorum(held, isUnapplied, func(*topology.Signed) bool { return true }) {
			return fmt.Errorf("the discarded topology version %d may have been confirmed; start the other members, and run `dilmun fleet push`", id.Version)
		}
	}
	return nil
}
