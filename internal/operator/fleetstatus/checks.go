package fleetstatus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// noNode excludes no member from checkCount.
const noNode = -1

func (n Node) describeState() string {
	text := fmt.Sprintf("node %d is %s", n.Node, n.State)
	if n.IsDraining && isCurrent(n) {
		text = fmt.Sprintf("node %d is draining, until it stops or its lease ends", n.Node)
	}
	if n.WaitingFor != "" {
		text += ", waiting for: " + n.WaitingFor
	}
	return text
}

// checkCount returns an error unless minCount members of a group, other than
// excludedNode, satisfy isCounted and can work together.
func (r *Report) checkCount(group, excludedNode, minCount int, description string, isCounted func(Node) bool) error {
	members := slices.DeleteFunc(slices.Clone(r.ListMembers(group)), func(node Node) bool { return node.Node == excludedNode })
	counted := selectCompatibleNodes(members, isCounted)
	if len(counted) >= minCount {
		return nil
	}
	var others []string
	for _, node := range members {
		if !isCounted(node) {
			others = append(others, node.describeState())
		} else if node.WireVersion != counted[0].WireVersion {
			others = append(others, fmt.Sprintf("node %d runs %s and cannot work with %s", node.Node, node.FormatVersion(), counted[0].FormatVersion()))
		}
	}
	return fmt.Errorf("group %d has %d %s, expected at least %d (%s)", group, len(counted), description, minCount, strings.Join(others, "; "))
}

func isCurrent(node Node) bool { return node.State == client.NodeCurrent }

// isSigning is false for a restarted member that holds every share, and lacks the answers of 3 peers.
func isSigning(node Node) bool { return isCurrent(node) && !node.isUnconfirmed }

// CheckCurrent returns an error unless every group has minCount current members that may sign.
func (r *Report) CheckCurrent(minCount int) error {
	for group := range r.Groups {
		if err := r.checkCount(group, noNode, minCount, "current members", isSigning); err != nil {
			return err
		}
	}
	return nil
}

// CheckReady returns an error unless every group can sign, and can create keys or is full.
func (r *Report) CheckReady() error {
	if err := r.CheckCurrent(seat.Threshold); err != nil {
		return err
	}
	for _, group := range r.Groups {
		if group.Leader < 0 {
			return fmt.Errorf("group %d has no leader", group.Group)
		} else if group.IsSigningHeld {
			return fmt.Errorf("group %d was recovered from its snapshots, and signs nothing until `dilmun fleet resume-signing`", group.Group)
		}
	}
	return r.CheckSpareKeys(1)
}

// CheckSpareKeys returns an error unless every group that is not full has minCount spare keys on each curve.
func (r *Report) CheckSpareKeys(minCount int) error {
	for _, group := range r.Groups {
		if min(group.SpareEd25519Keys, group.SpareSecp256k1Keys) < minCount && !group.IsFull {
			return fmt.Errorf("group %d lacks spare keys; generating them needs all %d members, and %d are current", group.Group, seat.Count, group.CurrentCount)
		}
	}
	return nil
}

// CheckReplace returns an error unless enough other members hold every shard that is
// not declared lost, to repair the node's successor. node must be in the report.
//
// A member that is catching up may also lack shares, which its state does not
// show. With countsCatchingUp, the result only tells whether waiting can help.
func (r *Report) CheckReplace(node int, countsCatchingUp bool, alsoReplaced ...int) error {
	return r.checkCount(r.Nodes[node].Group, node, seat.Threshold, "other members that hold shares", func(other Node) bool {
		return !slices.Contains(alsoReplaced, other.Node) &&
			(isCurrent(other) || other.State == client.NodeUnproven && other.PendingUpdates == 0 || countsCatchingUp && other.State == client.NodeCatchingUp)
	})
}

// NeedsFormerMachine reports whether a member names a former machine of node as a holder of something that the group lacks.
// That can hold while all members are current, because their state ignores the shards that are declared lost.
func (r *Report) NeedsFormerMachine(node int) bool {
	return slices.ContainsFunc(r.ListMembers(r.Nodes[node].Group), func(member Node) bool { return member.neededFormerMachines.Has(seat.Index(node % seat.Count)) })
}
