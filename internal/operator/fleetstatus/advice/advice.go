// Package advice turns the typed reasons of package recovery into sentences for an operator.
package advice

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// DescribeRemedy returns ownRemedy, which is for a fault outside the member, or else the member's remedy, followed by the advice for its recovery status. The options ascend by what they can lose.
func DescribeRemedy(node int, ownRemedy string, status *recovery.Status) string {
	group, _ := topology.LocateNode(node)
	ownRemedy = cmp.Or(ownRemedy, describeMemberRemedy(node, &status.Remedy, status.Unreachable))
	var options []string
	switch status.Remedy.Kind {
	case recovery.RemedySilentPeers:
		options = adviseRestartCheck(node, status)
	case recovery.RemedyMissingLogs:
		options = adviseMissingLogs(group, status)
	case recovery.RemedyHaltedLog:
		options = []string{"a leader has given the members different entries: stop and replace it, and run `dilmun fleet recover`"}
	default:
	}
	if status.NeedsKeyRecovery() && status.Snapshot.Index <= status.State.Index && (ownRemedy != "" || options != nil) {
		options = append(options, "if no log with this node's member key survives, do not replace this node, and run `dilmun fleet recover --member-key NODE:KEY` as in the runbook")
	}
	if ownRemedy == "" || options == nil {
		return ownRemedy + strings.Join(options, "; ")
	}
	return ownRemedy + "; " + strings.Join(options, "; ")
}

func adviseRestartCheck(node int, status *recovery.Status) []string {
	group, _ := topology.LocateNode(node)
	options := []string{fmt.Sprintf("start, reconnect or readmit nodes %v", topology.ListNodes(group, status.Silent))}
	if status.Refusing != 0 {
		options = append(options, fmt.Sprintf("nodes %v count this node as expired, so run `dilmun node readmit %d` if it stayed in safe custody", topology.ListNodes(group, status.Refusing), node))
	}
	if status.IsRolledBack {
		options = append(options, "or put this node's latest data directory and keystore back")
	} else if !status.IsDeclaredIntact {
		options = append(options, fmt.Sprintf("to sign until then, if this node's disk was not restored, run `dilmun node declare-intact %d:%s`", node, status.BootID))
	}
	if status.LaterShards != 0 {
		options = append(options, fmt.Sprintf("no order ends the wait, because the disks of nodes %v show a later state than any answering log", topology.ListNodes(group, status.LaterShards)))
	} else if status.Silent.GetSize() < seat.Threshold {
		options = append(options, "to continue without them, and give up what only they hold, run `dilmun fleet recover`")
	}
	return options
}

func adviseMissingLogs(group uint16, status *recovery.Status) (options []string) {
	if status.Unreachable != 0 {
		options = append(options, fmt.Sprintf("start or reconnect nodes %v", topology.ListNodes(group, status.Unreachable)))
	}
	if status.WithoutLog != 0 {
		options = append(options, fmt.Sprintf("stop nodes %v and mount or put back their latest data directories and keystores", topology.ListNodes(group, status.WithoutLog)))
	}
	if status.Snapshot.Index > status.State.Index && status.SnapshotFault == recovery.SnapshotLacksChunks {
		options = append(options, "this node's signed snapshot lacks chunks; if an order cannot fetch them from a peer, move its `shards/chunks/signed-snapshot` away")
	}
	switch {
	case status.Snapshot.Index > status.State.Index && status.HasShares:
		options = append(options, fmt.Sprintf("if no log with index %d survives, continue from the signed snapshots with `dilmun fleet recover --from-snapshots`", status.Snapshot.Index))
	case status.HasLog || status.State.Index == 0:
	case status.Dissenters != 0:
		options = append(options, fmt.Sprintf("nodes %v have another state than %s; if the survivors never agree, stop the nodes that are stale, forked or suspect", topology.ListNodes(group, status.Dissenters), status.State))
	// No command is printed in these two cases: a corrupt survivor can deny its signatures, and an operator can overlook a volume.
	case status.IsUnsigned:
		options = append(options, "the survivors have only an unsigned state, whose owners may be forged; see the runbook")
	case !status.HasShares:
		options = append(options, "if they are lost for good, see the runbook")
	default:
		options = append(options, fmt.Sprintf("to continue from index %d, and give up every later change, run `dilmun fleet recover`", status.State.Index))
	}
	return options
}

var differenceTexts = map[recovery.Difference]string{
	recovery.LacksShard:       "cannot be restored: the group lacks its shard",
	recovery.IsDeleted:        "cannot sign: the group has deleted it, or has erased its slot",
	recovery.IsReassigned:     "cannot be restored: it is from before release 6f5d503, and the group has given it to another request",
	recovery.LacksName:        "does not get a label or request ID back, because that names another key, or a key of its batch is missing",
	recovery.HasOtherRoute:    "was used differently on both branches, and the group keeps its own; compare the creations in their audit logs",
	recovery.HasUnsureRoute:   "gets its label or request ID back, but an earlier release may have led that to another group; check it with a lookup",
	recovery.GainsName:        "gets a further label or request ID, and may then have two labels",
	recovery.HasOtherRecord:   "has another state, owner or pending recovery on the lost branch, and the group keeps its own; repeat any lost change from the audit log",
	recovery.IsDisabled:       "is disabled, as each restored key is, and was enabled on the lost branch",
	recovery.HasEndedSessions: "may have had its sessions revoked on the lost branch, so the group ends them; its owner can certify new ones",
}

// DescribeDifference completes a sentence about a key or a name of a lost branch.
func DescribeDifference(difference recovery.Difference) string { return differenceTexts[difference] }
