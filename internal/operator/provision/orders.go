package provision

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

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

// SetAddress moves a node, with its keys and data, to another host or port.
func (o *Operator) SetAddress(node int, placement Placement) error {
	if err := o.ValidateMember(node); err != nil {
		return err
	}
	return o.updateTopology(func(t *topology.Topology) error {
		if t.GetMember(node).Replacement != o.Topology.GetMember(node).Replacement {
			return fmt.Errorf("the last replace order of node %d sets its address, and its group has not confirmed that order; run `dilmun fleet push` first", node)
		}
		return o.moveMember(node, t.GetMember(node), placement)
	})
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
		t.DropAppliedReplacements()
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
	o.Confirmation.NeedsEveryGroup = true
	return o.updateTopology(func(t *topology.Topology) error {
		isInConflictingBody := slices.ContainsFunc(o.ListConflictingBodies(), func(conflicting *topology.Signed) bool { return conflicting.FindCredential(id) != nil })
		if err := o.Survey.CheckConflict(); err != nil && isInConflictingBody && t.FindCredential(id) == nil && o.NextRootGroup == nil {
			return fmt.Errorf("credential %q is still valid in some groups: %w\nAdd --root %d to revoke it with that move", id, err, t.Root.Group)
		}
		if !slices.Contains(o.Manifest.RevokedCredentials, id) {
			if t.FindCredential(id) == nil && (!isInConflictingBody || o.NextRootGroup == nil) {
				return fmt.Errorf("credential %q does not exist; `dilmun credential list` shows the IDs, and `dilmun fleet push` completes an earlier order", id)
			}
			o.Manifest.RevokedCredentials = append(o.Manifest.RevokedCredentials, id)
		}
		t.RemoveCredentials(id)
		return nil
	})
}
