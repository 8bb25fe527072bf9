package provision

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// updateTopology signs and saves the next version, which change builds, unless it changes nothing.
func (o *Operator) updateTopology(change func(*topology.Topology) error) error {
	if o.Topology == nil {
		return ErrNotEnrolled
	}
	next := o.Topology.DraftSuccessor()
	for group, checkpoint := range o.NextCheckpoints {
		next.Groups[group].Checkpoint = checkpoint
	}
	if err := change(next); err != nil || reflect.DeepEqual(next, o.Topology.DraftSuccessor()) {
		return err
	}
	return o.signTopology(o.Topology, next)
}

// ValidateMember returns an error unless node is in the topology.
func (o *Operator) ValidateMember(node int) error {
	if err := o.Manifest.ValidateNode(node); err != nil {
		return err
	}
	if node >= o.GetEnrolledCount() {
		return fmt.Errorf("node %d is not enrolled yet; run `dilmun fleet enroll`", node)
	}
	return nil
}

func (o *Operator) updateMember(node int, change func(*topology.Member) error) error {
	if err := o.ValidateMember(node); err != nil {
		return err
	}
	return o.updateTopology(func(t *topology.Topology) error { return change(t.GetMember(node)) })
}

// SetAddress moves a node, with its keys and data, to another host or port.
func (o *Operator) SetAddress(node int, placement Placement) error {
	return o.updateMember(node, func(member *topology.Member) error { return o.moveMember(node, member, placement) })
}

func (o *Operator) moveMember(node int, member *topology.Member, placement Placement) error {
	isMoved := normalizeHost(placement.Host) != normalizeHost(o.Manifest.Nodes[node].Host)
	for other := node - node%seat.Count; other/seat.Count == node/seat.Count; other++ {
		if isMoved && normalizeHost(placement.Host) == normalizeHost(o.Manifest.Nodes[other].Host) {
			return fmt.Errorf("host %s already runs node %d of the same group, and would hold 2 shares of each key; choose another host", placement.Host, other)
		}
	}
	if err := o.Manifest.checkHostZone(placement.Host, placement.Zone, node); isMoved && err != nil {
		return err
	}
	o.Manifest.Nodes[node].Placement = placement
	if err := o.Manifest.validatePorts(); err != nil {
		return err
	}
	placement.applyTo(member)
	return o.issueCertificate(node, pki.DefaultValidity)
}

// ReadmitNode ends the present absence of each of the nodes with one order, and withdraws DeclareLost.
func (o *Operator) ReadmitNode(nodes ...int) error {
	return o.updateTopology(func(t *topology.Topology) error {
		for _, node := range nodes {
			if err := o.ValidateMember(node); err != nil {
				return err
			}
			member := t.GetMember(node)
			member.ReadmitSerial, member.Lost = o.Topology.GetMember(node).ReadmitSerial+1, false
		}
		return nil
	})
}

// OverrideSettings returns base with each non-zero field of overrides.
func OverrideSettings(base, overrides topology.Settings) topology.Settings {
	return topology.Settings{
		RefreshIntervalMS: cmp.Or(overrides.RefreshIntervalMS, base.RefreshIntervalMS),
		MaxAbsenceMS:      cmp.Or(overrides.MaxAbsenceMS, base.MaxAbsenceMS),
		SpareShards:       cmp.Or(overrides.SpareShards, base.SpareShards),
		ShardSize:         cmp.Or(overrides.ShardSize, base.ShardSize),
	}
}

// UpdateSettings applies the non-zero fields of overrides.
func (o *Operator) UpdateSettings(overrides topology.Settings) error {
	return o.updateTopology(func(t *topology.Topology) error {
		t.Settings = OverrideSettings(t.Settings, overrides)
		return nil
	})
}

// AdvanceCheckpoints makes verified rosters, one per group, the checkpoints. It
// ignores a roster that is not newer, and returns the number of the others.
func (o *Operator) AdvanceCheckpoints(rosters []roster.Roster) (movedCount int, err error) {
	err = o.updateTopology(func(t *topology.Topology) error {
		// An upgrade relies on this order, even if no roster has changed.
		t.Operators, t.SchemaVersion = t.Operators.BindToCluster(t.ClusterID), max(t.SchemaVersion, topology.SchemaVersion)
		for group, next := range rosters {
			if next.Version > t.Groups[group].Checkpoint.Version {
				t.Groups[group].Checkpoint = next
				movedCount++
			}
		}
		return nil
	})
	return movedCount, err
}

// RevokeCredential removes a credential. Repeating it changes nothing.
func (o *Operator) RevokeCredential(id string) error {
	return o.updateTopology(func(t *topology.Topology) error {
		if !slices.Contains(o.Manifest.RevokedCredentials, id) {
			if t.FindCredential(id) == nil {
				return fmt.Errorf("credential %q does not exist; `dilmun credential list` shows the IDs, and `dilmun fleet push` completes an earlier order", id)
			}
			o.Manifest.RevokedCredentials = append(o.Manifest.RevokedCredentials, id)
		}
		t.RemoveCredentials(id)
		return nil
	})
}
