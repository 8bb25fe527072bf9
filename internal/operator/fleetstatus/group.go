package fleetstatus

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// These are also the thresholds of DilmunRequestsRefused in deploy/alerts.yml. The count covers a minute.
	maxRefusedPercent     = 1
	maxMemberRefusalCount = 60
	// maxPeriodDifference is the spread of client.NodeStatus.RecentPeriod among members that have not restarted, with some slack.
	maxPeriodDifference = 7 * time.Second
	// minFullPeriod is the shortest RecentPeriod of a process that has run for a minute.
	minFullPeriod = 55 * time.Second
)

// Group is the state of a group. Its key counts and share age are the fourth best among its members with shards.
type Group struct {
	Group          int `json:"group"`
	ReachableCount int `json:"reachable_count"`
	// CurrentCount is the size of the largest set of current members that may sign and have one wire version.
	CurrentCount int `json:"current_count"`
	// HasMixedVersions is true if the members that answered differ in their wire version.
	HasMixedVersions bool `json:"mixed_wire_versions"`
	// NeedsOT is true if some member gets no new ECDSA multiplications from the helpers.
	NeedsOT bool `json:"ecdsa_needs_ot"`
	// RecentSignResults covers about the last minute, on the members that answered.
	RecentSignResults client.SignResults `json:"recent_sign_results"`
	// HasAllResults is false if a member that ran in that time has not answered, or has restarted.
	HasAllResults bool `json:"recent_sign_results_complete"`
	// Leader is the node that leads by its own report and that of most others, or -1.
	Leader             int `json:"leader"`
	ShardCount         int `json:"shard_count"`
	LostShardCount     int `json:"lost_shard_count,omitempty"`
	KeyCount           int `json:"key_count"`
	SpareEd25519Keys   int `json:"spare_ed25519_keys"`
	SpareSecp256k1Keys int `json:"spare_secp256k1_keys"`
	// IsFull is true if 4 members say that the group generates no further keys.
	IsFull bool `json:"is_full,omitempty"`
	// IsSigningHeld is true if members report the hold, and fewer than 4 current ones do not.
	IsSigningHeld bool `json:"signing_held,omitempty"`
	// OldestShareAgeSeconds is the time since the refresh of the shard that was refreshed longest ago.
	OldestShareAgeSeconds float64 `json:"oldest_share_age_s"`

	hasRefusingMember bool
}

// IsKnown reports whether a member with shards answered. Otherwise the key counts,
// the share age and the absence of its members are unknown.
func (g Group) IsKnown() bool { return g.ShardCount > 0 }

// GetQuorumMargin returns the number of current members that may fail before
// the group stops signing. It is negative without a quorum.
func (g Group) GetQuorumMargin() int { return g.CurrentCount - seat.Threshold }

// IsRateLimited reports whether a rate limit has refused a recent signing request.
func (g Group) IsRateLimited() bool { return g.RecentSignResults.RateLimitDenials > 0 }

// CountsAllRefusals is false if clients refuse requests that no member learns of: without a quorum, and under a rate limit.
func (g Group) CountsAllRefusals() bool { return g.GetQuorumMargin() >= 0 && !g.IsRateLimited() }

// HasRefusedPercent reports whether GetRefusedPercent covers every recent request.
func (g Group) HasRefusedPercent() bool { return g.HasAllResults && g.CountsAllRefusals() }

// GetRefusedPercent returns the share of the counted signing requests that were refused, from 0 to 100.
func (g Group) GetRefusedPercent() float64 { return computeRefusedPercent(g.RecentSignResults) }

func computeRefusedPercent(results client.SignResults) float64 {
	refusedCount := float64(results.Overloaded) + float64(results.NoQuorum)
	return 100 * refusedCount / max(refusedCount+float64(results.Signed), 1)
}

// IsRefusing reports whether so many recent signing requests were refused that an operator should look.
func (g Group) IsRefusing() bool {
	return g.hasRefusingMember || g.GetRefusedPercent() > maxRefusedPercent
}

// countMembers returns the number of members that satisfy isCounted.
func countMembers(members []client.NodeStatus, isCounted func(client.NodeStatus) bool) (count int) {
	for _, member := range members {
		if isCounted(member) {
			count++
		}
	}
	return count
}

func listAnswers(members []client.NodeStatus) []client.NodeStatus {
	return slices.DeleteFunc(slices.Clone(members), func(member client.NodeStatus) bool { return member.Err != nil })
}

// isReportedByPeers reports whether two of the answers satisfy isReporting, or the only one does.
func isReportedByPeers(answers []client.NodeStatus, isReporting func(client.NodeStatus) bool) bool {
	return len(answers) > 0 && countMembers(answers, isReporting) >= min(2, len(answers))
}

// isHidden reports whether a member did not answer, although its peers hear it.
func isHidden(member client.NodeStatus, members []client.NodeStatus) bool {
	return member.Err != nil && isReportedByPeers(listAnswers(members), func(peer client.NodeStatus) bool {
		return slices.Contains([]client.NodeState{client.NodeCurrent, client.NodeCatchingUp, client.NodeUnproven, client.NodeRepairing, client.NodeRejoining},
			peer.Seats[member.Node%seat.Count].State)
	})
}

// coversLastMinute reports whether a member's process has run for a minute, or since before its group had a key. The first release reports no period.
func coversLastMinute(member client.NodeStatus) bool {
	hasSeenEachKey := member.ShardCount > 0 && member.Counters.GeneratedKeys >= uint64(member.KeyCount+member.SpareEd25519Keys+member.SpareSecp256k1Keys)
	return member.RecentPeriod >= minFullPeriod || member.RecentPeriod == 0 || hasSeenEachKey
}

// hasAllResults needs members that cover the last minute, because only they show that another does not.
func hasAllResults(members, answers []client.NodeStatus) bool {
	return isReportedByPeers(answers, coversLastMinute) && !slices.ContainsFunc(members, func(member client.NodeStatus) bool {
		return isReportedByPeers(answers, func(peer client.NodeStatus) bool {
			if member.Err != nil {
				return slices.Contains(peer.RecentPeers, member.Node)
			}
			// A peer that has heard it for longer than it has run may have heard its previous process.
			return peer.RecentPeriod > member.RecentPeriod+maxPeriodDifference
		})
	})
}

// findLeader returns the member that the most answers name as the leader, among those that name themselves.
func findLeader(answers []client.NodeStatus) int {
	leader, leaderVoteCount := -1, min(2, len(answers))-1
	for _, member := range answers {
		voteCount := countMembers(answers, func(voter client.NodeStatus) bool { return voter.Leader == member.Node })
		if member.Leader == member.Node && voteCount > leaderVoteCount {
			leader, leaderVoteCount = member.Node, voteCount
		}
	}
	return leader
}

func summarizeGroup(members []client.NodeStatus) Group {
	answers := listAnswers(members)
	group := Group{Group: members[0].Group, ReachableCount: len(answers), Leader: findLeader(answers), HasAllResults: hasAllResults(members, answers)}
	var shardCounts, lostShardCounts, keyCounts, spareEd25519Counts, spareSecp256k1Counts []int
	var shareAges []time.Duration
	var fullCount int
	for _, member := range answers {
		group.HasMixedVersions = group.HasMixedVersions || member.WireVersion != answers[0].WireVersion
		group.NeedsOT = group.NeedsOT || member.ECDSASource == apiwire.SourceReserveOrOT
		results, sum := member.RecentSignResults, &group.RecentSignResults
		sum.Signed, sum.Overloaded, sum.NoQuorum = sum.Signed+results.Signed, sum.Overloaded+results.Overloaded, sum.NoQuorum+results.NoQuorum
		sum.RateLimitDenials += results.RateLimitDenials
		// No other member can dilute these refusals.
		if results.Overloaded+results.NoQuorum > maxMemberRefusalCount && computeRefusedPercent(results) > maxRefusedPercent {
			group.hasRefusingMember = true
		}
		if member.IsFull {
			fullCount++
		}
		if member.ShardCount > 0 {
			shardCounts, keyCounts, shareAges = append(shardCounts, member.ShardCount), append(keyCounts, member.KeyCount), append(shareAges, member.OldestShareAge)
			lostShardCounts = append(lostShardCounts, member.Recovery.LostShardCount)
			spareEd25519Counts, spareSecp256k1Counts = append(spareEd25519Counts, member.SpareEd25519Keys), append(spareSecp256k1Counts, member.SpareSecp256k1Keys)
		}
	}
	group.ShardCount, group.LostShardCount, group.KeyCount = seat.SelectQuorumHighest(shardCounts), seat.SelectQuorumHighest(lostShardCounts), seat.SelectQuorumHighest(keyCounts)
	group.SpareEd25519Keys, group.SpareSecp256k1Keys = seat.SelectQuorumHighest(spareEd25519Counts), seat.SelectQuorumHighest(spareSecp256k1Counts)
	group.OldestShareAgeSeconds, group.IsFull = seat.SelectQuorumLowest(shareAges).Seconds(), fullCount >= seat.Threshold
	group.IsSigningHeld = slices.ContainsFunc(answers, reportsSigningHold) &&
		countMembers(answers, func(member client.NodeStatus) bool {
			return member.State == client.NodeCurrent && !reportsSigningHold(member)
		}) < seat.Threshold
	return group
}

func reportsSigningHold(member client.NodeStatus) bool {
	return slices.ContainsFunc(member.Alerts, func(alert client.Alert) bool { return alert.Name == "signing_held" })
}
