package test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestSilentMembersOfEachKind(t *testing.T) {
	t.Parallel()
	for fault, remedy := range map[history.Action]history.Action{
		history.ActionKill: history.ActionStart, history.ActionPause: history.ActionResume, history.ActionIsolate: history.ActionHeal,
	} {
		t.Run(string(fault), func(t *testing.T) {
			if fault == history.ActionIsolate {
				skipWithoutIsolation(t)
			}
			c := startCluster(t, localcluster.Options{})
			keys := c.createKeys(1)
			// The first set contains the leader, and the second does not.
			for offset := range 2 {
				c.waitForEpochs(keys, allNodes...)
				silent := c.listNodesFromLeader()[offset:][:4]
				c.applyFault(fault, silent[:3]...)
				c.requireSignatures(keys, listOtherNodes(silent[:3]...)...)
				c.refreshKeys(keys, 1)
				keys = append(keys, c.createKeys(1)...)
				c.requireSignatures(keys, listOtherNodes(silent[:3]...)...)

				c.applyFault(fault, silent[3])
				c.requireRefusal(keys[0])
				c.applyFault(remedy, silent...)
				c.waitForRecovery()
			}
		})
	}
}

func TestRefreshWithEachSetOfThreePaused(t *testing.T) {
	t.Parallel()
	// Each subtest takes 7 of the 35 sets.
	for index, sets := range slices.Collect(slices.Chunk(seat.ListSets(seat.Count-seat.Threshold), 7)) {
		t.Run(fmt.Sprintf("part=%d", index), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			keys := c.createKeys(1)[index%2:][:1]
			for _, set := range sets {
				silent := listSetNodes(set)
				c.waitForEpochs(keys, allNodes...)
				c.applyFault(history.ActionPause, silent...)
				c.refreshKeys(keys, 1)
				c.requireSignatures(keys, listOtherNodes(silent...)...)
				c.applyFault(history.ActionResume, silent...)
			}
		})
	}
}
