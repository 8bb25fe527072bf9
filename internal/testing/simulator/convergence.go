package simulator

import (
	"bytes"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

// IsConverged reports whether all 7 members are current at one index with the latest
// topology, follow one leader, have their spare keys, and wait for and alert on nothing.
func (g *Group) IsConverged() bool {
	state, settings, leader := g.checker.state, g.Topology.Settings, g.Nodes[0].GetStatus().Leader
	if leader < 0 || !g.IsTopologyLogged() {
		return false
	}
	for _, node := range g.Nodes {
		status := node.GetStatus()
		if status.Leader != leader || status.CertifiedIndex != state.Index || status.WaitingFor != "" || status.Seats[node.Seat].PendingUpdates > 0 || slices.ContainsFunc(status.Alerts, isFaultAlert) ||
			min(status.SpareEd25519Keys, status.SpareSecp256k1Keys) <= (settings.SpareShards-1)*settings.ShardSize ||
			slices.ContainsFunc(status.Seats[:], func(s member.SeatStatus) bool { return s.State != member.StateCurrent }) {
			return false
		}
	}
	return true
}

// WaitForConvergence waits until IsConverged holds. It then checks that all members
// have the same state and every acknowledged key, and that each share that was ever
// stored is consistent with the public keys.
func (g *Group) WaitForConvergence(timeout time.Duration) {
	g.t.Helper()
	g.WaitUntil(timeout, "convergence", g.IsConverged)
	c := g.checker
	for _, node := range g.Nodes {
		c.checkMember(node)
	}
	c.checkSnapshotContent()
	for _, stored := range c.storedSnapshots {
		if !c.snapshotHashes[stored.hash] {
			c.reportViolation("one history: seat %d stored a state that the certified log does not produce", stored.writer)
		}
	}
	for number, shard := range c.state.Shards {
		for epoch := uint64(1); epoch <= shard.Epoch; epoch++ {
			shares := c.getEpochRecord(epochID{shard: uint32(number), epoch: epoch}).shares
			if seat.Full.Filter(func(i seat.Index) bool { return shares[i] != nil }).GetSize() < seat.Threshold {
				continue
			}
			if err := sharingtest.VerifyShares(shard.Curve, shares, shard.PublicKeys, shard.ListErasedSlots(epoch)...); err != nil {
				c.reportViolation("P6: the shares of shard %d, epoch %d are inconsistent: %v", number, epoch, err)
			}
		}
	}
}

func (c *checker) checkMember(node *Node) {
	for _, key := range c.group.AcknowledgedKeys {
		found, err := node.Ring.FindKey(key.ID)
		expected, _ := c.state.GetShardKeys(key.ID.Shard).FindKey(key.ID)
		if err != nil || !bytes.Equal(codec.Marshal(found), codec.Marshal(expected)) || !bytes.Equal(found.PublicKey, key.PublicKey) {
			c.reportViolation("P5: seat %d has the record %+v for key %s, expected %+v: %v", node.Seat, found, key.ID, expected, err)
		}
	}
	for number, shard := range c.state.Shards {
		stored, err := node.ReadShard(uint32(number))
		if err != nil && node.audit.damagedShards[uint32(number)] {
			continue
		}
		if err != nil || stored.Epoch != shard.Epoch || upke.PrivateKey(stored.UpdateKey).GetPublicKey() != shard.UpdateKeys[node.Seat] {
			c.reportViolation("P4: seat %d is current without the share and update key of shard %d, epoch %d: %v", node.Seat, number, shard.Epoch, err)
		}
	}
}

// SignWithAllKeys requires a signature from each enabled, acknowledged key, through a random member.
func (g *Group) SignWithAllKeys() {
	g.t.Helper()
	for _, key := range g.AcknowledgedKeys {
		if !g.isKeyEnabled(key.ID) {
			continue
		}
		// An earlier request that timed out may still disable the key meanwhile.
		if err := g.Nodes[g.Random.IntN(seat.Count)].RunCall(g.NewSignRequest(key.ID)).Err; err != nil && g.isKeyEnabled(key.ID) {
			g.Failf("P5: the enabled key %s does not sign: %v", key.ID, err)
		}
	}
}

func (g *Group) isKeyEnabled(id keyid.ID) bool {
	record, _ := g.checker.state.GetShardKeys(id.Shard).FindKey(id)
	return record.State == keyring.KeyEnabled
}

// isFaultAlert is false for the alerts that outlast the loss of a log or a late return: by a day, or until an order.
func isFaultAlert(alert member.Alert) bool {
	return alert.Name != member.AlertErasurePostponed && alert.Name != member.AlertDelaysCancelled && alert.Name != member.AlertMemberReadmitted
}
