package provision

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// updateTopology signs and saves the next version, which change builds, unless it changes nothing.
func (o *Operator) updateTopology(change func(*topology.Topology) error) error {
	if o.Topology == nil {
		return ErrNotEnrolled
	}
	next := o.Topology.Clone()
	if err := change(next); err != nil || reflect.DeepEqual(next, o.Topology.Topology) {
		return err
	}
	return o.signTopology(next)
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

// AdoptTopology stores a newer topology that the cluster has, as when the operator
// directory was restored from a backup. It ignores an older one.
func (o *Operator) AdoptTopology(signed *topology.Signed) error {
	if o.Topology != nil && signed.Version <= o.Topology.Version {
		return nil
	}
	for node := range signed.GetNodeCount() {
		if node == len(o.Manifest.Nodes) {
			o.Manifest.Nodes = append(o.Manifest.Nodes, ManifestNode{})
		}
		o.Manifest.Nodes[node].Placement = getPlacement(signed.GetMember(node))
	}
	o.Topology = signed
	return o.saveFiles()
}

// ReplaceNode orders that the machine which made request takes its seat, at placement.
func (o *Operator) ReplaceNode(request Request, placement Placement) error {
	if err := o.validateRequest(request); err != nil {
		return err
	}
	return o.updateMember(request.Node, func(member *topology.Member) error {
		entry := &o.Manifest.Nodes[request.Node]
		if request.MemberKey == entry.Request.MemberKey {
			return fmt.Errorf("node %d is already enrolled with this request; for another replacement, run `dilmun node init --replace %[1]d` on the new machine", request.Node)
		}
		entry.Request = request
		member.Replacement = topology.Replacement{Serial: member.Replacement.Serial + 1, MemberKey: request.MemberKey}
		member.Lost = false
		return o.moveMember(request.Node, member, placement)
	})
}

// SetAddress moves a node, with its keys and data, to another host or port.
func (o *Operator) SetAddress(node int, placement Placement) error {
	return o.updateMember(node, func(member *topology.Member) error { return o.moveMember(node, member, placement) })
}

func (o *Operator) moveMember(node int, member *topology.Member, placement Placement) error {
	o.Manifest.Nodes[node].Placement = placement
	if err := o.Manifest.validatePorts(); err != nil {
		return err
	}
	placement.applyTo(member)
	return o.issueCertificate(node, pki.DefaultValidity)
}

// ReadmitNode orders that an expired member is admitted once, and withdraws DeclareLost.
func (o *Operator) ReadmitNode(node int) error {
	return o.updateMember(node, func(member *topology.Member) error {
		member.ReadmitSerial, member.Lost = member.ReadmitSerial+1, false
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

// RevokeCredential removes a credential.
func (o *Operator) RevokeCredential(id string) error {
	return o.updateTopology(func(t *topology.Topology) error {
		if t.FindCredential(id) == nil {
			return fmt.Errorf("credential %q does not exist; `dilmun credential list` shows the IDs", id)
		}
		t.Credentials = slices.DeleteFunc(t.Credentials, func(c topology.Credential) bool { return c.ID == id })
		return nil
	})
}
