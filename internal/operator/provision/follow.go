package provision

import (
	"cmp"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

// FollowSurvey makes the directory continue from what the nodes hold. It may have been restored from a backup, or another copy may be in use.
func (o *Operator) FollowSurvey(survey *ordering.Survey) error {
	signed, isOwnVersion := survey.Topology, false
	o.Survey, o.NewOrders = survey, nil
	if signed.ApprovedID != o.Topology.ApprovedID {
		// The command that proposed the version has ended before its certificate.
		if pending, err := o.loadPending(); err == nil && pending.DraftID != (topology.ID{}) && len(pending.Orders) == 0 && pending.BaseDigest == o.manifestDigest &&
			(pending.DraftID == signed.ApprovedID || pending.DraftID == signed.Parent) {
			o.Manifest, isOwnVersion = pending.Manifest, true
		}
		// Another copy's orders may have added and revoked a key that was listed.
		o.Manifest.DiscardedCredentials = nil
	}
	// Another copy has changed the status key, so this copy's key may have been in use, and replaced, meanwhile.
	if key, err := o.loadAdminPublicKey(); err == nil && !slices.Contains([]roster.Key{{}, key, o.Topology.StatusKey}, signed.StatusKey) {
		o.Manifest.ReplacedStatusKeys = append(o.Manifest.ReplacedStatusKeys, key)
	}
	if survey.IsOwnDiscarded {
		o.discardOtherGroups(signed)
	}
	if err := o.adoptTopology(signed); err != nil || !isOwnVersion {
		return err
	}
	return o.CloseProposal()
}

// discardOtherGroups makes the manifest certify no machine of a group whose number an earlier release gave to two enrollments.
func (o *Operator) discardOtherGroups(kept *topology.Signed) {
	for node := range min(kept.GetNodeCount(), o.Topology.GetNodeCount()) {
		group, _ := topology.LocateNode(node)
		if own, other := o.Topology.Groups[group].Checkpoint, kept.Groups[group].Checkpoint; own.Version == 0 && other.Version == 0 && own.Keys != other.Keys {
			o.Manifest.Nodes[node] = ManifestNode{}
		}
	}
}

// adoptTopology follows and saves a document that is in effect.
func (o *Operator) adoptTopology(signed *topology.Signed) error {
	isSaved := o.savedTopology != nil && signed.IsEqual(o.savedTopology)
	if o.followTopology(signed); isSaved && o.Manifest.computeDigest() == o.manifestDigest {
		return nil
	}
	return o.saveFiles()
}

func (o *Operator) followTopology(signed *topology.Signed) {
	for node := range signed.GetNodeCount() {
		if node == len(o.Manifest.Nodes) {
			o.Manifest.Nodes = append(o.Manifest.Nodes, ManifestNode{})
		}
		o.followReplacement(node, signed)
		o.Manifest.Nodes[node].Placement = getPlacement(signed.GetMember(node))
	}
	if o.Topology != nil {
		o.recordReplacedStatusKeys(signed)
	}
	o.Topology = signed
}

// followReplacement makes the manifest enroll no other machine in a seat than signed does. It
// cannot know the request of a machine that another copy of the directory has enrolled.
func (o *Operator) followReplacement(node int, signed *topology.Signed) {
	entry, member := &o.Manifest.Nodes[node], signed.GetMember(node)
	order, wasUnconfirmed := member.Replacement, entry.Replaced != nil
	if wasUnconfirmed && (order.IsWithdrawn || order.MemberKey != entry.Request.MemberKey) {
		*entry = *entry.Replaced
	}
	if order.Serial == 0 || order.MemberKey == entry.Request.MemberKey {
		return
	}
	defer o.restoreWithdrawnMachine(node, order)
	var knownSerial uint64
	if node < o.GetEnrolledCount() {
		own := o.Topology.GetMember(node).Replacement
		// Another copy of the directory may have used the serials of this copy's unapplied orders.
		if knownSerial = own.Serial; own.MemberKey != order.MemberKey && (wasUnconfirmed || own.IsWithdrawn) {
			knownSerial = o.getMachineSerial(node)
		}
	}
	group, index := topology.LocateNode(node)
	appliedSerial := max(signed.Groups[group].Checkpoint.Serials[index], order.Roster.Serials[index])
	if appliedSerial > knownSerial {
		// The first applied order after knownSerial has replaced the machine that this copy knows.
		first := topology.Replacement{Serial: knownSerial + 1}
		if first.Serial == order.Serial {
			first = order
		}
		*entry = ManifestNode{FormerMachines: appendFormerMachine(entry.FormerMachines, entry.describeMachine(), first)}
	}
	if order.IsWithdrawn {
		return
	}
	former := *entry
	*entry = ManifestNode{KeepsFormerDisks: signed.Groups[group].Recovery.Abandoned.Has(index) || member.Adoption.AbandonedSerial == order.Serial || order.SkipsShareCheck, FormerMachines: former.FormerMachines}
	// Orders since this copy was made may have moved or readmitted the former machine.
	former.WasLost = order.WasLost || order.SkipsShareCheck
	former.Placement = cmp.Or(former.Placement, getPlacement(member))
	if order.FormerPeerAddress != "" {
		former.Placement = getPlacement(&topology.Member{Zone: former.Zone, PeerAddress: order.FormerPeerAddress})
	}
	entry.FormerMachines = appendFormerMachine(former.FormerMachines, former.describeMachine(), order)
	// The order may still be waiting, even if this copy does not know the machine that it replaces.
	if appliedSerial < order.Serial && (wasUnconfirmed || knownSerial < order.Serial || former.Request != Request{}) {
		entry.Replaced = &former
	}
}

// getMachineSerial returns the highest serial that is known not to have replaced the machine in the manifest, while the seat's last order is unapplied.
func (o *Operator) getMachineSerial(node int) uint64 {
	entry := &o.Manifest.Nodes[node]
	group, index := topology.LocateNode(node)
	serial := max(o.Topology.Groups[group].Checkpoint.Serials[index], o.Topology.GetMember(node).Replacement.Roster.Serials[index], entry.RecordedSerial)
	for _, machine := range entry.FormerMachines {
		serial = max(serial, machine.OrderSerial)
	}
	return serial
}

// restoreWithdrawnMachine enrolls the machine of order again, if the group applied that before this directory's withdrawal.
func (o *Operator) restoreWithdrawnMachine(node int, order topology.Replacement) {
	if machine, entry := o.Manifest.WithdrawnMachines[node], &o.Manifest.Nodes[node]; !order.IsWithdrawn && machine.Request.MemberKey == order.MemberKey {
		entry.Request, entry.Placement = machine.Request, machine.Placement
		// Without the CA's key, `dilmun node install` names the remedy.
		_ = o.issueCertificate(node, pki.DefaultValidity)
	}
}

// recordReplacedStatusKeys lists the directory's keys that signed replaces.
func (o *Operator) recordReplacedStatusKeys(signed *topology.Signed) {
	if signed.StatusKey == o.Topology.StatusKey || signed.StatusKey == (roster.Key{}) {
		return
	}
	previous := o.Topology.StatusKey
	if admin := o.Topology.FindCredential(AdminCredentialID); admin != nil && previous == (roster.Key{}) {
		previous = admin.PublicKey
	}
	if previous != signed.StatusKey && previous != (roster.Key{}) {
		o.Manifest.ReplacedStatusKeys = append(o.Manifest.ReplacedStatusKeys, previous)
	}
}
