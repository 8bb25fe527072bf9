package provision

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// This file names what a move of the root discards of the conflicting bodies.

// checkDiscardedChanges returns an error if next, a move of the root, drops a group, revokes a credential in doubt or may undo a CA's retirement, unless DiscardsConflicts is set.
func (o *Operator) checkDiscardedChanges(next *topology.Topology) error {
	var causes []string
	for _, conflicting := range o.ListConflictingBodies() {
		for group := range conflicting.Groups {
			if other := &conflicting.Groups[group]; next.Groups[group].IsOtherEnrollment(other) {
				causes = append(causes, fmt.Sprintf("It drops the machines that a conflicting topology has enrolled as group %d, such as %s, and their keys stop signing. "+
					"Only one group can keep that number, so move the funds of the other's keys first.", group, other.Members[0].PeerAddress))
			}
		}
		if ids := o.Topology.ListPossiblyRevokedBy(conflicting); len(ids) > 0 {
			causes = append(causes, fmt.Sprintf("It revokes the credentials %q, because a conflicting topology may have revoked their keys without a record. Add those that you need again after the move.", ids))
		}
		// Only a retirement removes the oldest CA, which is the last.
		trusted := splitCertificates(o.Manifest.CACertificate)
		if conflicting.CACertificates != "" && len(trusted) > 0 && !slices.Contains(splitCertificates(conflicting.CACertificates), trusted[len(trusted)-1]) {
			causes = append(causes, "It trusts a CA that a conflicting topology may have retired. Replace and retire the CA again after the move.")
		}
	}
	if len(causes) == 0 || o.DiscardsConflicts {
		return nil
	}
	return errors.New("the root is not moved:\n- " + strings.Join(slices.Compact(slices.Sorted(slices.Values(causes))), "\n- ") +
		"\nAdd --discard-conflicts to accept that, or give the order from an operator directory that has the conflicting topology")
}

// PreviewMove returns the body that a move of the root without another change would have.
func (o *Operator) PreviewMove() *topology.Topology {
	next := o.Topology.DraftSuccessor()
	o.supersedeBodies(o.Topology, next, next.Root.Group, o.ListConflictingBodies())
	return next
}

// ListDiscardedValues returns the settings, addresses, zones and CAs in which conflicting, as Old, differs from the result of PreviewMove.
func (o *Operator) ListDiscardedValues(conflicting *topology.Signed) []topology.Difference {
	return slices.DeleteFunc(topology.ListDifferences(conflicting.Topology, o.PreviewMove()), func(difference topology.Difference) bool {
		path := strings.Split(difference.Field, ".")
		isPlacement := path[0] == "nodes" && slices.Contains([]string{"zone", "peer_address", "api_address"}, path[len(path)-1])
		return !isPlacement && path[0] != "settings" && (path[0] != "ca_certificates" || difference.Old == nil)
	})
}
