// Package fleetstatus interprets the status of a cluster for its operator: it
// summarizes groups, suggests remedies, and decides whether the cluster is
// ready and whether a node may be stopped or replaced. It needs no quorum.
package fleetstatus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	minPollInterval = 100 * time.Millisecond
	// maxRefusedPercent is also the threshold of DilmunRequestsRefused in deploy/alerts.yml.
	maxRefusedPercent = 1
)

// Node is one node's own status, completed with what its peers know.
type Node struct {
	Node           int              `json:"node"`
	Group          int              `json:"group"`
	State          client.NodeState `json:"state"`
	PendingUpdates int              `json:"pending_updates"`
	Zone           string           `json:"zone"`
	Address        string           `json:"address"`
	// IsReachable is false if the node gave no answer. Its state is then
	// unreachable, unless its peers report it as expired or frozen.
	IsReachable bool `json:"reachable"`
	// AbsenceSeconds is the age of the oldest entry that the node has not applied.
	AbsenceSeconds float64 `json:"absence_s"`
	// Release and WireVersion are empty if the node did not answer, or is of the first release.
	Release         string         `json:"release,omitempty"`
	WireVersion     string         `json:"wire_version,omitempty"`
	ECDSASource     string         `json:"ecdsa_source,omitempty"`
	TopologyVersion uint64         `json:"topology_version,omitempty"`
	WaitingFor      string         `json:"waiting_for,omitempty"`
	Remedy          string         `json:"remedy,omitempty"`
	Alerts          []client.Alert `json:"alerts,omitempty"`
	Error           string         `json:"error,omitempty"`
}

// Group is the state of a group. Its key counts and share age are those of the
// member with the longest certified log.
type Group struct {
	Group          int `json:"group"`
	ReachableCount int `json:"reachable_count"`
	// CurrentCount is the size of the largest set of current members with one wire version.
	CurrentCount int `json:"current_count"`
	// HasMixedVersions is true if the members that answered differ in their wire version.
	HasMixedVersions bool `json:"mixed_wire_versions"`
	// NeedsOT is true if some member gets no new ECDSA multiplications from the helpers.
	NeedsOT bool `json:"ecdsa_needs_ot"`
	// RecentSignResults covers about the last minute, on the members that answered.
	RecentSignResults client.SignResults `json:"recent_sign_results"`
	// Leader is the node that reports itself as the leader, or -1.
	Leader             int `json:"leader"`
	ShardCount         int `json:"shard_count"`
	KeyCount           int `json:"key_count"`
	SpareEd25519Keys   int `json:"spare_ed25519_keys"`
	SpareSecp256k1Keys int `json:"spare_secp256k1_keys"`
	// OldestShareAgeSeconds is the time since the refresh of the shard that was refreshed longest ago.
	OldestShareAgeSeconds float64 `json:"oldest_share_age_s"`
}

// IsKnown reports whether a member with shards answered. Otherwise the key counts,
// the share age and the absence of its members are unknown.
func (g Group) IsKnown() bool { return g.ShardCount > 0 }

// GetQuorumMargin returns the number of current members that may fail before
// the group stops signing. It is negative without a quorum.
func (g Group) GetQuorumMargin() int { return g.CurrentCount - seat.Threshold }

// GetRefusedPercent returns the share of the recent signing requests that were refused, from 0 to 100.
func (g Group) GetRefusedPercent() float64 {
	results := g.RecentSignResults
	refusedCount := results.Overloaded + results.NoQuorum
	return 100 * float64(refusedCount) / float64(max(refusedCount+results.Signed, 1))
}

// IsRefusing reports whether so many recent signing requests were refused that an operator should look.
func (g Group) IsRefusing() bool { return g.GetRefusedPercent() > maxRefusedPercent }

// Report is the state of a cluster. Nodes and Groups are indexed by number.
type Report struct {
	Nodes  []Node  `json:"nodes"`
	Groups []Group `json:"groups"`
	// HasSingleOperator reports that one key can give every order.
	HasSingleOperator bool `json:"single_operator"`
	// OldestShareAgeSeconds covers the groups of which a member answered.
	OldestShareAgeSeconds float64 `json:"oldest_share_age_s"`
}

// FormatSeconds formats an age of a report, in whole seconds.
func FormatSeconds(seconds float64) string { return (time.Duration(seconds) * time.Second).String() }

// NewReport summarizes the result of client.Client.GetStatus.
func NewReport(fleet *client.FleetStatus) *Report {
	report := &Report{OldestShareAgeSeconds: fleet.OldestShareAge.Seconds(), HasSingleOperator: fleet.HasSingleOperator}
	for _, status := range fleet.Nodes {
		report.Nodes = append(report.Nodes, summarizeNode(status))
	}
	for members := range slices.Chunk(fleet.Nodes, seat.Count) {
		group := summarizeGroup(members)
		group.CurrentCount = len(selectCompatibleNodes(report.ListMembers(group.Group), isCurrent))
		if group.HasMixedVersions {
			adviseUpgrade(report.ListMembers(group.Group))
		}
		report.Groups = append(report.Groups, group)
	}
	return report
}

// adviseUpgrade replaces the remedy of the members that wait for peers in a group with several wire versions.
// They cannot hear the members of another version, and so would name those as down.
func adviseUpgrade(members []Node) {
	for index := range members {
		if members[index].State == client.NodeUnproven || strings.HasPrefix(members[index].Remedy, "start or reconnect") {
			members[index].Remedy = "the members of this group have different wire versions; finish the upgrade"
		}
	}
}

// ListMembers returns the nodes of a group in the report.
func (r *Report) ListMembers(group int) []Node { return r.Nodes[group*seat.Count:][:seat.Count] }

// FetchReport asks every node for its status.
func FetchReport(ctx context.Context, cluster *client.Client) (*Report, error) {
	fleet, err := cluster.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return NewReport(fleet), nil
}

// ErrTimeout is returned by WaitUntil, together with the last error of its check.
var ErrTimeout = errors.New("timed out")

// WaitUntil fetches reports until check returns nil. It checks at least once.
func WaitUntil(ctx context.Context, cluster *client.Client, timeout time.Duration, check func(*Report) error) error {
	deadline := time.Now().Add(timeout)
	// The interval grows with the cluster, so that polling costs it little.
	interval := max(minPollInterval, time.Duration(cluster.GetNodeCount())*time.Millisecond)
	for {
		report, err := FetchReport(ctx, cluster)
		if err != nil {
			return err
		}
		if err = check(report); err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w after %v: %w", ErrTimeout, timeout, err)
		}
		if cause := wait.Sleep(ctx, interval); cause != nil {
			return errors.Join(cause, err)
		}
	}
}

func summarizeNode(status client.NodeStatus) Node {
	node := Node{
		Node: status.Node, Group: status.Group, State: status.State, PendingUpdates: status.PendingUpdates,
		Zone: status.Zone, Address: status.Address, IsReachable: status.Err == nil, AbsenceSeconds: status.Absence.Seconds(),
		Release: status.Release, WireVersion: status.WireVersion, ECDSASource: status.ECDSASource,
		TopologyVersion: status.TopologyVersion, WaitingFor: status.WaitingFor, Remedy: status.Remedy, Alerts: status.Alerts,
	}
	if status.Err != nil {
		node.Error = status.Err.Error()
	}
	// The node's own remedy applies only if it agrees with its peers on its state.
	if status.Err == nil && status.Seats[status.Node%seat.Count].State == status.State && status.Remedy != "" {
		return node
	}
	if status.IsDeclaredLost {
		node.Remedy = fmt.Sprintf("the node is declared lost; run `dilmun node replace %d`, or `dilmun node readmit %[1]d` if the machine stayed in safe custody", node.Node)
		return node
	}
	switch node.State {
	case client.NodeExpired:
		node.Remedy = fmt.Sprintf("run `dilmun node readmit %d` if the machine stayed in safe custody, otherwise `dilmun node replace %[1]d`", node.Node)
	case client.NodeFrozen:
		node.Remedy = fmt.Sprintf("two machines used this member key; run `dilmun node replace %d`", node.Node)
	case client.NodeUnreachable:
		node.Remedy = fmt.Sprintf("start the node; if its machine or keystore is lost, run `dilmun node replace %d`", node.Node)
	}
	return node
}

func summarizeGroup(members []client.NodeStatus) Group {
	group := Group{Group: members[0].Group, Leader: -1}
	var newest client.NodeStatus
	var leaderTerm uint64
	for _, member := range members {
		if member.Err != nil {
			continue
		}
		group.HasMixedVersions = group.HasMixedVersions || group.ReachableCount > 0 && member.WireVersion != newest.WireVersion
		group.NeedsOT = group.NeedsOT || member.ECDSASource == apiwire.SourceReserveOrOT
		group.ReachableCount++
		group.RecentSignResults.Signed += member.RecentSignResults.Signed
		group.RecentSignResults.Overloaded += member.RecentSignResults.Overloaded
		group.RecentSignResults.NoQuorum += member.RecentSignResults.NoQuorum
		if member.CertifiedIndex >= newest.CertifiedIndex {
			newest = member
		}
		if member.Leader == member.Node && member.Term >= leaderTerm {
			group.Leader, leaderTerm = member.Node, member.Term
		}
	}
	group.ShardCount, group.KeyCount = newest.ShardCount, newest.KeyCount
	group.SpareEd25519Keys, group.SpareSecp256k1Keys = newest.SpareEd25519Keys, newest.SpareSecp256k1Keys
	group.OldestShareAgeSeconds = newest.OldestShareAge.Seconds()
	return group
}
