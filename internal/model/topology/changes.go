package topology

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// VersionField is the field of the only Change of a version that has no other.
const VersionField = "version"

// schemaWithCoveredRevocations is the first SchemaVersion whose bodies have CoveredRevocations.
const schemaWithCoveredRevocations = 4

// Change is a Difference with the order that has made it. Its JSON form is part of a line of the audit log.
type Change struct {
	Version         uint64 `json:"topology_version"`
	PreviousVersion uint64 `json:"previous_topology_version"`
	Difference
	Cause
}

// Cause names an order, or says that the holder of a topology has not seen it.
type Cause struct {
	// OrderID is the same for every holder. Approvers is nil under a single operator.
	OrderID   string   `json:"order_id,omitempty"`
	Approvers []string `json:"approvers,omitempty"`
	// IsSummary marks the net effect of unseen orders. LastApprovers have approved the later order that showed it to the holder, if one did.
	IsSummary     bool     `json:"summary,omitempty"`
	LastApprovers []string `json:"last_approvers,omitempty"`
	// IsRefused marks a summary that undoes a replace order or a withdrawal which the holder had stored, and the log has not taken.
	IsRefused bool `json:"refused,omitempty"`
}

// changeList leads from one topology to a document, one order at a time.
type changeList struct {
	*Signed
	// reached is a copy that has the effect of changes.
	reached *Topology
	changes []Change
	// hasHeldPrevious is the argument of ListChanges.
	hasHeldPrevious bool
}

// ListChanges returns the changes that s adds to previous, and the topology that they lead to. That is s.Topology itself unless s lacks something.
//
// A holder that has started from an older disk lacks orders that nobody has undone. So what s lacks counts as a change only if s has a later
// body, or if hasHeldPrevious says that the holder has gone from previous to s.
func (s *Signed) ListChanges(previous *Topology, hasHeldPrevious bool) ([]Change, *Topology) {
	list := changeList{Signed: s, reached: previous.Clone(), hasHeldPrevious: hasHeldPrevious}
	hasLaterBody := s.getApprovedVersion() > previous.Version
	if hasLaterBody {
		list.addBody()
	}
	list.addRevocations()
	list.addOrders()
	rest := ListDifferences(list.reached, s.Topology)
	if !hasLaterBody && !hasHeldPrevious && (len(rest) > 0 || s.Version < list.reached.Version) {
		return list.changes, list.reached
	}
	refusedPrefixes := list.listRefusedPrefixes(list.reached, s.Topology)
	for _, difference := range rest {
		list.addDifferences(list.reached.Version, s.Version, Cause{IsSummary: true, IsRefused: refusedPrefixes[difference.getPrefix()]}, difference)
	}
	return list.changes, s.Topology
}

func (s *Signed) getApprovedVersion() uint64 { return s.Version - uint64(len(s.revoked)) }

func (l *changeList) addDifferences(previousVersion, version uint64, cause Cause, differences ...Difference) {
	for _, difference := range differences {
		l.changes = append(l.changes, Change{Version: version, PreviousVersion: previousVersion, Difference: difference, Cause: cause})
	}
}

// findParentVersion returns the approved version that the body of s changes, and whether previous has it.
func (s *Signed) findParentVersion(previous *Topology) (version uint64, isHeld bool) {
	version = cmp.Or(s.Parent.Version, s.Root.AfterVersion, s.getApprovedVersion()-1)
	// A later version of previous has only revocations, because a body skips their numbers.
	return version, version <= previous.Version && (s.Root.Term == previous.Root.Term || version == s.Root.AfterVersion)
}

// buildBody returns the body of the document, with the revocations and orders that previous already has.
func (l *changeList) buildBody(previous *Topology) *Topology {
	body := cmp.Or(l.body, l.Topology).Clone()
	for _, credential := range l.revoked {
		if credential.AddedVersion > previous.Version || previous.hasCredential(&credential) {
			body.Credentials, body.Version = append(body.Credentials, credential), body.Version-1
		}
	}
	for _, order := range l.Orders {
		if int(order.Group) < len(previous.Groups) && order.isCoveredBy(&previous.Groups[order.Group]) {
			order.applyTo(&body.Groups[order.Group])
		}
	}
	return body
}

// hasCredential tells credential from a later one with its ID.
func (t *Topology) hasCredential(credential *Credential) bool {
	present := t.FindCredential(credential.ID)
	return present != nil && present.AddedVersion == credential.AddedVersion
}

// addBody attributes to a body neither the versions before it, nor the revocations and the orders for groups that it covers.
func (l *changeList) addBody() {
	previous, firstIndex := l.reached, len(l.changes)
	l.reached = l.buildBody(previous)
	version, approvers := l.reached.Version, l.Operators.listApprovers(l.approvedDigest, l.envelope.Approvals)
	own, summary := Cause{OrderID: l.ApprovedID.Digest, Approvers: approvers}, Cause{IsSummary: true, LastApprovers: approvers}
	previousVersion, hasParent := l.findParentVersion(previous)
	if !hasParent {
		own, previousVersion = summary, previous.Version
	} else if !previous.Operators.IsZero() {
		for _, credential := range slices.Clone(previous.Credentials) {
			if l.reached.hasCredential(&credential) {
				continue
			}
			cause := summary
			// A body of an earlier release does not say whether a single operator has revoked it.
			if l.SchemaVersion >= schemaWithCoveredRevocations && !slices.Contains(l.CoveredRevocations, credential.ID) {
				// A single operator may have revoked it concurrently, so the removal has that identity.
				cause = l.identifyRemoval(&credential, approvers)
			}
			l.addRemoval(previousVersion, version, &credential, cause)
			previous.RemoveCredentials(credential.ID)
		}
	}
	coveredPrefixes, refusedPrefixes := listCoveredPrefixes(previous, l.reached), l.listRefusedPrefixes(previous, l.reached)
	for _, difference := range ListDifferences(previous, l.reached) {
		cause := own
		if prefix := difference.getPrefix(); refusedPrefixes[prefix] {
			cause = Cause{IsSummary: true, IsRefused: true}
		} else if coveredPrefixes[prefix] {
			cause = summary
		}
		l.addDifferences(previousVersion, version, cause, difference)
	}
	if !slices.ContainsFunc(l.changes[firstIndex:], func(change Change) bool { return change.IsSummary == own.IsSummary }) {
		l.addDifferences(previousVersion, version, own, Difference{Field: VersionField, Old: previousVersion, New: version})
	}
}

// getPrefix returns the start of Field that names a node or a group, or "".
func (d *Difference) getPrefix() string {
	if parts := strings.SplitAfterN(d.Field, ".", 3); len(parts) == 3 {
		return parts[0] + parts[1]
	}
	return ""
}

// listRefusedPrefixes returns the prefix of each node whose replace order is earlier in next. A running member drops only an order that its log refuses.
func (l *changeList) listRefusedPrefixes(previous, next *Topology) map[string]bool {
	prefixes := map[string]bool{}
	for node := range min(previous.GetNodeCount(), next.GetNodeCount()) {
		if l.hasHeldPrevious && compareReplacements(next.GetMember(node).Replacement, previous.GetMember(node).Replacement) < 0 {
			prefixes[fmt.Sprintf("nodes.%d.", node)] = true
		}
	}
	return prefixes
}

// listCoveredPrefixes returns the prefix of each node and group for which body has other orders than previous, and than those that it gives itself.
func listCoveredPrefixes(previous, body *Topology) map[string]bool {
	prefixes := map[string]bool{}
	// The releases without a root had no orders for single groups.
	if body.Root.Term == "" {
		return prefixes
	}
	for number := range uint16(min(len(previous.Groups), len(body.Groups))) {
		before, after := &previous.Groups[number], &body.Groups[number]
		if before.Recovery != after.Recovery || before.IsSigningHeld != after.IsSigningHeld || before.ErasureSerial != after.ErasureSerial ||
			before.LostShards.Serial != after.LostShards.Serial || before.RestoreSerial != after.RestoreSerial || before.KeyRecoverySerial != after.KeyRecoverySerial {
			prefixes[fmt.Sprintf("groups.%d.", number)] = true
		}
		for index := range seat.Full.All() {
			was, is, node := &before.Members[index], &after.Members[index], GetNodeNumber(number, index)
			hasOrder := compareReplacements(was.Replacement, is.Replacement) != 0 || was.AdmissionSerial != is.AdmissionSerial
			if slices.Contains(body.ReplacedNodes, node) {
				hasOrder = is.Replacement.Serial > was.Replacement.Serial+1 || was.ReadmitSerial != is.ReadmitSerial
			}
			if hasOrder || was.IntactSerial != is.IntactSerial {
				prefixes[fmt.Sprintf("nodes.%d.", node)] = true
			}
		}
	}
	return prefixes
}

func (l *changeList) identifyRemoval(credential *Credential, approvers []string) Cause {
	digest := l.digestRevocation(credential)
	return Cause{OrderID: hex.EncodeToString(digest[:8]), Approvers: approvers}
}

func (l *changeList) addRemoval(previousVersion, version uint64, credential *Credential, cause Cause) {
	l.addDifferences(previousVersion, version, cause, Difference{Field: "credentials." + credential.ID, Old: convertToObject(credential)})
}

func (l *changeList) addRevocations() {
	// applyRevocations has filled revoked in this sequence.
	for i, order := range slices.Concat(l.envelope.ChainedRevocations, l.envelope.Revocations) {
		if credential := &l.revoked[i]; l.reached.hasCredential(credential) {
			l.addRemoval(l.reached.Version, l.reached.Version+1, credential, l.identifyRemoval(credential, l.envelope.Chain.findNames(order.PublicKey)))
			l.reached.RemoveCredentials(credential.ID)
			l.reached.Version++
		}
	}
}

func (l *changeList) addOrders() {
	hasSkipped := map[int]bool{}
	for _, order := range l.Orders {
		if int(order.Group) >= len(l.reached.Groups) || order.isCoveredBy(&l.reached.Groups[order.Group]) {
			continue
		}
		group, node := &l.reached.Groups[order.Group], order.GetNode()
		cause := Cause{OrderID: order.ID, Approvers: l.listOrderApprovers(&order)}
		// After an unseen order the old values are not those that this one has changed.
		if hasSkipped[node] = hasSkipped[node] || order.followsUnseenOrder(group); hasSkipped[node] {
			cause = Cause{IsSummary: true, LastApprovers: cause.Approvers}
		}
		before := indexGroupFields(l.reached, order.Group)
		order.applyTo(group)
		l.addDifferences(l.reached.Version, l.reached.Version, cause, appendDifferences(nil, "", before, indexGroupFields(l.reached, order.Group))...)
	}
}

// followsUnseenOrder covers the kinds of which a document keeps only the last orders.
func (o *Order) followsUnseenOrder(g *Group) bool {
	switch member := &g.Members[o.Seat]; o.Kind {
	case OrderAdmission:
		return o.Serial > max(member.AdmissionSerial, member.ReadmitSerial)+1
	case OrderIntact:
		return o.Serial > member.IntactSerial+1
	default:
		return o.Kind == OrderKeyRestore && o.Serial > g.RestoreSerial+1
	}
}

// indexGroupFields is indexFields for one group and its nodes.
func indexGroupFields(t *Topology, group uint16) map[string]any {
	omittedGroups := map[int]bool{}
	for number := range int(group) {
		omittedGroups[number] = true
	}
	return indexFields(&Topology{Groups: t.Groups[:group+1]}, omittedGroups)
}
