package provision

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// ErrUndecidedConflict is returned by Reconcile while any of several conflicting topologies may be acknowledged.
var ErrUndecidedConflict = errors.New("two copies of the operator directory signed conflicting topologies, and too few members answer " +
	"to show which may have been acknowledged; start the other members and repeat the command, or run `dilmun fleet push` if one of them changes the operators")

// Reconcile makes the directory continue from the topologies that the nodes
// have. held and isProven are indexed by node, and held is nil for one that gave
// no answer. Of conflicting documents it keeps one that may have been
// acknowledged, and signs a successor of all. isOwnDiscarded reports that the
// directory's own last orders were not kept.
func (o *Operator) Reconcile(held []*topology.Signed, isProven []bool) (isOwnDiscarded bool, err error) {
	var heads []*topology.Signed
	for _, signed := range append([]*topology.Signed{o.Topology}, held...) {
		if signed != nil && !slices.ContainsFunc(heads, func(head *topology.Signed) bool { return isSuccessor(head, signed) }) {
			heads = append(slices.DeleteFunc(heads, func(head *topology.Signed) bool { return isSuccessor(signed, head) }), signed)
		}
	}
	// A resolution withdraws the replacements of a discarded order, although a group may have applied them.
	slices.SortStableFunc(heads, func(a, b *topology.Signed) int { return cmp.Compare(countReplacements(b), countReplacements(a)) })
	index := slices.IndexFunc(heads, func(candidate *topology.Signed) bool {
		return !slices.ContainsFunc(heads, func(rival *topology.Signed) bool {
			return !canSupersede(candidate, rival, held, isProven) || !o.MayTransfer && !candidate.HasOperatorsOf(rival)
		})
	})
	if index < 0 {
		index = o.breakTie(heads, held, isProven)
	}
	if index < 0 {
		return false, ErrUndecidedConflict
	}
	kept, err := heads[index].MergeRevocations(heads...)
	if err != nil {
		return false, err
	}
	isOwnDiscarded = !kept.Supersedes(o.Topology)
	if err := o.discardRivalGroups(kept); err != nil {
		return false, err
	}
	// Another copy's orders may have added and revoked a key that was listed.
	if kept.ApprovedID != o.Topology.ApprovedID {
		o.Manifest.DiscardedCredentials = listDiscardedCredentials(o.Topology, kept)
	}
	// Another copy has changed the status key, so this copy's key may have been in use, and replaced, meanwhile.
	if key, err := o.loadAdminPublicKey(); err == nil && !slices.Contains([]roster.Key{{}, key, o.Topology.StatusKey}, kept.StatusKey) {
		o.Manifest.ReplacedStatusKeys = append(o.Manifest.ReplacedStatusKeys, key)
	}
	homeCount := FindHomeGroupLimit(held, isProven)
	heads = slices.DeleteFunc(heads, kept.Supersedes)
	var rivals []*topology.Signed
	if o.MayTransfer {
		heads = append(heads, listStrandedAncestors(kept, held, isProven)...)
		rivals = heads
	}
	if len(heads) == 0 && kept.CountHomeGroups() <= homeCount {
		return isOwnDiscarded, o.adoptTopology(kept)
	}
	next := kept.DraftSuccessor(heads...)
	next.Operators = selectOperators(kept, heads)
	for _, rival := range heads {
		keepAppliedOrders(next, rival.Topology)
		mergeMemberOrders(next, rival, held, isProven)
		o.keepAddedAuthorities(next, rival.Topology)
		o.recordDiscardedAddresses(kept, rival)
		next.RemoveCredentials(o.listRivalRevocations(kept, rival, held, isProven)...)
	}
	o.KeptReadmissionNodes = listReadmittedNodes(kept.Topology, next)
	if next.CountHomeGroups() > homeCount {
		next.HomeGroupCount = homeCount
	}
	if err := o.signTopology(kept, next, rivals...); err != nil {
		return false, fmt.Errorf("the nodes hold conflicting topologies, which an order must resolve first: %w", err)
	}
	return isOwnDiscarded, nil
}

func countReplacements(signed *topology.Signed) (count uint64) {
	for node := range signed.GetNodeCount() {
		count += signed.GetMember(node).Replacement.Serial
	}
	return count
}

// listDiscardedCredentials returns the keys of the credentials that own has added in orders that kept does not include.
func listDiscardedCredentials(own, kept *topology.Signed) (keys []roster.Key) {
	discarded := own.ListUnknownTo(kept)
	for _, credential := range own.Credentials {
		if slices.ContainsFunc(discarded, func(id topology.ID) bool { return id.Version == credential.AddedVersion }) {
			keys = append(keys, credential.PublicKey)
		}
	}
	return keys
}

// hasQuorum reports whether 4 proven members of one group hold a topology that satisfies matches.
func hasQuorum(held []*topology.Signed, isProven []bool, matches func(*topology.Signed) bool) bool {
	counts := map[int]int{}
	for node, signed := range held {
		if signed != nil && isProven[node] && matches(signed) {
			if counts[node/seat.Count]++; counts[node/seat.Count] == seat.Threshold {
				return true
			}
		}
	}
	return false
}

// FindHomeGroupLimit returns the largest number of home groups that no group is known to refuse. Its arguments are those of Reconcile.
func FindHomeGroupLimit(held []*topology.Signed, isProven []bool) int {
	limit := topology.MaxGroupCount
	for _, candidate := range held {
		if candidate == nil || candidate.CountHomeGroups() >= limit {
			continue
		}
		if count := candidate.CountHomeGroups(); hasQuorum(held, isProven, func(signed *topology.Signed) bool { return signed.CountHomeGroups() <= count }) {
			limit = count
		}
	}
	return limit
}

// canSupersede reports whether rival adds only revocations, which are kept, or no order of rival that candidate lacks can ever be acknowledged:
// for each, 4 members of a group that its confirmation needs hold a document that conflicts with it.
func canSupersede(candidate, rival *topology.Signed, held []*topology.Signed, isProven []bool) bool {
	if candidate.Includes(rival.ApprovedID) {
		return !hasFormerOperators(candidate, rival)
	}
	// An order can be confirmed without a group that was added later, or that had not started.
	isCounted := make([]bool, len(isProven))
	copy(isCounted, isProven[:min(len(isProven), countInitialGroups(rival.Topology)*seat.Count)])
	return len(listConfirmableOrders(candidate, rival, held, isCounted)) == 0
}

// listConfirmableOrders returns the orders of rival that candidate lacks, and with which no 4 counted members of a group conflict.
func listConfirmableOrders(candidate, rival *topology.Signed, held []*topology.Signed, isCounted []bool) []topology.ID {
	return slices.DeleteFunc(rival.ListUnknownTo(candidate), func(id topology.ID) bool {
		return hasQuorum(held, isCounted, func(signed *topology.Signed) bool { return !signed.Includes(id) && !rival.Includes(signed.ApprovedID) })
	})
}

// keepAppliedOrders copies the parts of discarded that a group cannot undo once it has applied them, except those of mergeMemberOrders.
func keepAppliedOrders(next, discarded *topology.Topology) {
	next.Groups = append(next.Groups, discarded.Groups[min(len(next.Groups), len(discarded.Groups)):]...)
	next.SchemaVersion = max(next.SchemaVersion, discarded.SchemaVersion)
	if discarded.HomeGroupCount > 0 && discarded.HomeGroupCount < next.CountHomeGroups() {
		next.HomeGroupCount = discarded.HomeGroupCount
	}
	for number, group := range discarded.Groups {
		if isRivalGroup(next, discarded, number) {
			continue
		}
		kept := &next.Groups[number]
		if group.HasReplacedCheckpoint(kept) || group.Checkpoint.Version > kept.Checkpoint.Version && !kept.HasReplacedCheckpoint(&group) {
			kept.Checkpoint = group.Checkpoint
		}
		mergeRecoveries(kept, &group)
		kept.KeyRecoveries = append(group.ListNewKeyRecoveries(kept), kept.KeyRecoveries...)
	}
}

func (o *Operator) adoptTopology(signed *topology.Signed) error {
	for node := range signed.GetNodeCount() {
		if node == len(o.Manifest.Nodes) {
			o.Manifest.Nodes = append(o.Manifest.Nodes, ManifestNode{})
		}
		o.followReplacement(node, signed)
		o.Manifest.Nodes[node].Placement = getPlacement(signed.GetMember(node))
	}
	if o.Topology != nil {
		if signed.ID == o.Topology.ID && o.Manifest.computeDigest() == o.manifestDigest {
			return nil
		}
		o.recordReplacedStatusKeys(signed)
	}
	o.Topology = signed
	return o.saveFiles()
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

// MayHideReplacement reports whether a resolution may have overwritten an applied replacement of node with a withdrawn one.
func (o *Operator) MayHideReplacement(node int) bool {
	order := o.Topology.GetMember(node).Replacement
	return order.IsWithdrawn && order.Serial > o.getMachineSerial(node)+1
}

// FollowHiddenReplacement makes the manifest certify no machine that such a replacement has displaced. appliedSerial is from the group's roster.
func (o *Operator) FollowHiddenReplacement(node int, appliedSerial uint64) error {
	entry, serial := &o.Manifest.Nodes[node], o.getMachineSerial(node)
	if appliedSerial <= serial || appliedSerial >= o.Topology.GetMember(node).Replacement.Serial {
		return nil
	}
	*entry = ManifestNode{Placement: entry.Placement, FormerMachines: appendFormerMachine(entry.FormerMachines, entry.describeMachine(), topology.Replacement{Serial: serial + 1})}
	return o.saveFiles()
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
