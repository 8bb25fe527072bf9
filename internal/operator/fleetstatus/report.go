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
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

const minPollInterval = 100 * time.Millisecond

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
	// IsHidden reports that the node gave no answer, although its peers hear it.
	IsHidden bool `json:"heard_only_by_peers,omitempty"`
	// IsDraining reports that `node drain` has a lease on the node, which may stop at any time.
	IsDraining bool `json:"draining,omitempty"`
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

	// neededFormerMachines holds the seats whose former machine may have a log or a share that the group lacks.
	neededFormerMachines seat.Set
	isUnconfirmed        bool
}

// FormatAbsence returns AbsenceSeconds, or "unknown" for a node that is not current if no member has measured that.
func (n Node) FormatAbsence() string {
	if !isCurrent(n) && n.AbsenceSeconds < 1 {
		return "unknown"
	}
	return FormatSeconds(n.AbsenceSeconds)
}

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
	for members := range slices.Chunk(fleet.Nodes, seat.Count) {
		for _, status := range members {
			report.Nodes = append(report.Nodes, summarizeNode(status, isHidden(status, members)))
		}
		group := summarizeGroup(members)
		group.CurrentCount = len(selectCompatibleNodes(report.ListMembers(group.Group), isSigning))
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

// getPollInterval grows with the cluster, so that polling costs it little.
func getPollInterval(nodeCount int) time.Duration {
	return max(minPollInterval, time.Duration(nodeCount)*time.Millisecond)
}

// WaitUntil fetches reports until check returns nil. It checks at least once.
func WaitUntil(ctx context.Context, cluster *client.Client, timeout time.Duration, check func(*Report) error) error {
	deadline := time.Now().Add(timeout)
	interval := getPollInterval(cluster.GetNodeCount())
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

func summarizeNode(status client.NodeStatus, isHidden bool) Node {
	node := Node{
		Node: status.Node, Group: status.Group, State: status.State, PendingUpdates: status.PendingUpdates,
		Zone: status.Zone, Address: status.Address, IsReachable: status.Err == nil, AbsenceSeconds: status.Absence.Seconds(),
		Release: status.Release, WireVersion: status.WireVersion, ECDSASource: status.ECDSASource,
		TopologyVersion: status.TopologyVersion, WaitingFor: status.WaitingFor, Remedy: status.Remedy, Alerts: status.Alerts, IsDraining: status.IsDraining, IsHidden: isHidden,
		neededFormerMachines: status.Recovery.Remedy.FormerMachines, isUnconfirmed: status.Recovery.Remedy.IsUnconfirmed,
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
		node.Remedy = fmt.Sprintf("two machines used this member key; stop a replaced machine of this seat that still runs, and otherwise run `dilmun node replace %d`", node.Node)
	case client.NodeUnreachable:
		node.Remedy = fmt.Sprintf("start the node; if its machine or keystore is lost, run `dilmun node replace %d`", node.Node)
		if status.HasInvalidCertificate {
			node.Remedy = "the node runs, but this machine refuses its certificate; " + pki.CertificateRemedy
		} else if status.HasFailedLookup {
			node.Remedy = "this machine cannot resolve the node's host name; check its nameservers and the DNS record"
		}
	}
	return node
}
