package advice

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// waitTexts complete "waiting for". NODES and COUNT stand for Remedy.Seats, UNREACHABLE and SHARDS for those fields.
var waitTexts = map[recovery.RemedyKind]string{
	recovery.RemedyDeclaredLost:          "an operator order: the node was declared lost",
	recovery.RemedyExpired:               "an operator order: the node was absent for longer than the limit",
	recovery.RemedyUnconfirmedExpiry:     "peers that confirm or overrule its clock, by which it was stopped for longer than the limit",
	recovery.RemedyOtherBranch:           "an operator order: nodes NODES report another branch of the log",
	recovery.RemedyRefusedKey:            "an operator order: the group no longer accepts this node's member key",
	recovery.RemedyUnboundHandover:       "its peers' topology, which it accepts only from its topology file",
	recovery.RemedyUnenrolledKey:         "the group to enroll this node's member key",
	recovery.RemedyWithdrawnEntry:        "nodes UNREACHABLE, which may have applied a withdrawn replacement",
	recovery.RemedyForeignReplacement:    "new orders for nodes NODES, whose replacement names a roster that the log has lost",
	recovery.RemedyBlockedReplacement:    "4 other members that hold every shard, before it applies the replacement of nodes NODES",
	recovery.RemedyRejoinWithoutQuorum:   "a quorum that certifies its rejoin",
	recovery.RemedyUncertifiedRejoin:     "the other members to certify its rejoin",
	recovery.RemedyAbandonedBranch:       "a quorum on one branch of the log: nodes NODES report another",
	recovery.RemedyMinorityBranch:        "a quorum on one branch of the log: nodes NODES report another",
	recovery.RemedyConflictingLog:        "a fifth signature: nodes NODES report a conflicting log",
	recovery.RemedyExpiredPeers:          "an operator order for nodes NODES, which it needs and refuses for their absence",
	recovery.RemedyUnconfirmedPeerExpiry: "peers that confirm or overrule its clock, by which nodes NODES were absent for longer than the limit",
	recovery.RemedyLaterLogs:             "the later logs of nodes NODES",
	recovery.RemedyNoQuorum:              "a quorum: COUNT members are voting, and 4 are needed",
	recovery.RemedyMissingShards:         "4 other members that hold shards SHARDS",
	recovery.RemedyBackfill:              "the rest of the retained log",
	recovery.RemedyUnloggedLoss:          "an operator order for nodes NODES, which it refuses by an order of replaced operators that the log lacks",
	recovery.RemedyMissingLogs:           "4 intact members; COUNT are reachable",
	recovery.RemedySilentPeers:           "answers to the restart check from nodes NODES",
	recovery.RemedyHaltedLog:             "4 members that sign the same entries",
	recovery.RemedyRestartCheck:          "the end of its restart check",
	recovery.RemedyUncertifiedEntries:    "the certification of the log's last entries",
}

// DescribeWait says what a member of group waits for, or returns "".
func DescribeWait(group uint16, status *recovery.Status) string {
	remedy := &status.Remedy
	text := waitTexts[remedy.Kind]
	switch {
	case text == "":
		return ""
	case remedy.IsUnconfirmed:
		text += "; it does not sign until 3 peers have answered its restart check"
	case remedy.Kind != recovery.RemedySilentPeers:
	case status.IsRolledBack:
		text += ", because its data directory was restored"
	case status.IsDeclaredIntact:
		text += "; it signs by order, but does not vote"
	}
	return strings.NewReplacer("NODES", fmt.Sprint(topology.ListNodes(group, remedy.Seats)), "COUNT", strconv.Itoa(remedy.Seats.GetSize()),
		"UNREACHABLE", fmt.Sprint(topology.ListNodes(group, status.Unreachable)), "SHARDS", fmt.Sprint(remedy.Shards)).Replace(text)
}
