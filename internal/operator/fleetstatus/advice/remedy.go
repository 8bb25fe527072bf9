package advice

import (
	"fmt"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// describeMemberRemedy returns "" for a zero remedy.
func describeMemberRemedy(node int, remedy *recovery.Remedy, unreachable seat.Set) string {
	group, _ := topology.LocateNode(node)
	text := describeRemedyKind(node, remedy, unreachable)
	if text != "" && remedy.MayLackCheckpoint {
		text += "; if the rejoin does not end, run `dilmun fleet checkpoint`, because the recovered log may lack the present checkpoint"
	}
	if remedy.FormerMachines == 0 || remedy.Kind == recovery.RemedyBlockedReplacement {
		return text
	}
	var exception string
	if len(remedy.RefreshedShards) > 0 {
		exception = fmt.Sprintf(", which does not restore shards %v, because they were refreshed since", remedy.RefreshedShards)
	}
	return strings.TrimSuffix("if a former machine has its disks and stayed in safe custody, give it the seat back with "+formatOrders(group, remedy.FormerMachines, "replace %d --withdraw", " or ")+
		" (--request FILE selects the machine)"+exception+"; otherwise "+text, "; otherwise ")
}

func describeRemedyKind(node int, remedy *recovery.Remedy, unreachable seat.Set) string {
	group, _ := topology.LocateNode(node)
	nodes, replace := topology.ListNodes(group, remedy.Seats), fmt.Sprintf("run `dilmun node replace %d`", node)
	readmitSelf := fmt.Sprintf("run `dilmun node readmit %d` if the machine stayed in safe custody, otherwise %s", node, replace)
	readmitPeers := fmt.Sprintf("run `dilmun node readmit %s`, without any machine that left safe custody", strings.Trim(fmt.Sprint(nodes), "[]"))
	startPeers := fmt.Sprintf("start or reconnect nodes %v", topology.ListNodes(group, unreachable))
	if unreachable == 0 {
		startPeers = "follow the remedies of the members that do not vote"
	}
	switch remedy.Kind {
	case recovery.RemedyDeclaredLost:
		return replace + fmt.Sprintf(", or `dilmun node readmit %d` if the machine stayed in safe custody", node)
	case recovery.RemedyExpired:
		return readmitSelf
	case recovery.RemedyUnconfirmedExpiry:
		return startPeers + ", or " + readmitSelf
	case recovery.RemedyOtherBranch:
		return "copy this node's data directory, which may be the only record of some keys, and follow \"A forked log\" in the runbook before you " + replace
	case recovery.RemedyRefusedKey:
		return replace
	case recovery.RemedyUnboundHandover:
		return "copy the newest manifest.json to its machine, run `dilmun node install` there, and restart the node"
	case recovery.RemedyUnenrolledKey:
		return replace + ", unless that order has been given"
	case recovery.RemedyWithdrawnEntry:
		return startPeers + "; if they cannot return, run " + formatOrders(group, unreachable, "declare-lost %d", " and ")
	case recovery.RemedyForeignReplacement:
		return "repeat " + formatOrders(group, remedy.Seats, "replace %d", " and ")
	case recovery.RemedyBlockedReplacement:
		return describeBlockedReplacement(group, remedy)
	case recovery.RemedyRejoinWithoutQuorum:
		return fmt.Sprintf("follow the remedies of the members that have a log; if they restore no quorum, stop nodes %v, keep their disks, start any machine that replaces them, and read the status again", nodes)
	case recovery.RemedyUncertifiedRejoin:
		if unreachable != 0 {
			return startPeers + ", and stop any other process that runs in this seat"
		}
		return "stop any other process that runs in this seat"
	case recovery.RemedyAbandonedBranch:
		return "follow the remedies of those nodes, because the last recovery order has abandoned this one"
	case recovery.RemedyMinorityBranch:
		return fmt.Sprintf("to keep this node's branch, stop nodes %v, keep their disks, and read the status again; "+
			"if the recovery then needs their shares, they return without their logs, as under \"A forked log\" in the runbook", nodes)
	case recovery.RemedyConflictingLog:
		return "start every member of the group, and replace the one that signed both logs"
	case recovery.RemedyExpiredPeers:
		return readmitPeers
	case recovery.RemedyUnconfirmedPeerExpiry:
		return "correct the clocks, start the other members, or " + readmitPeers
	case recovery.RemedyLaterLogs:
		return "follow the remedies of those nodes"
	case recovery.RemedyNoQuorum:
		return startPeers
	case recovery.RemedyMissingShards:
		return "start every member of the group, and mount or put back the latest shard files of those that lack them; if those are lost for good, see declare-shards-lost in the runbook"
	case recovery.RemedyBackfill:
		if remedy.Seats&^unreachable != 0 {
			return ""
		}
		return fmt.Sprintf("start or reconnect one of nodes %v", nodes)
	case recovery.RemedyUnloggedLoss:
		return "run " + formatOrders(group, remedy.Seats, "replace %d", " and ") + ", or " + readmitPeers
	default:
		return ""
	}
}

func describeBlockedReplacement(group uint16, remedy *recovery.Remedy) string {
	text := "start or readmit the other members, or give a seat back to its former machine with " + formatOrders(group, remedy.Seats, "replace %d --withdraw", " or ")
	if remedy.Shards == nil {
		return text
	}
	return fmt.Sprintf("%s; shards %v need the shares of nodes %v, so no plain replacement applies: if those shares are lost for good, give up the keys of these shards with %s, and then replace each node with --force",
		text, remedy.Shards, topology.ListNodes(group, remedy.Seats), formatOrders(group, remedy.Checked, "declare-lost %d", " and "))
}

// formatOrders returns one command for each seat. format takes the node number.
func formatOrders(group uint16, seats seat.Set, format, separator string) string {
	var orders []string
	for _, node := range topology.ListNodes(group, seats) {
		orders = append(orders, "`dilmun node "+fmt.Sprintf(format, node)+"`")
	}
	return strings.Join(orders, separator)
}
