package client

import (
	"context"
	"slices"
	"sync"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// NodeState summarizes whether a node can do its work.
type NodeState string

// The states of a node.
const (
	NodeCurrent       NodeState = "current"
	NodeCatchingUp    NodeState = "catching_up"
	NodeUnproven      NodeState = "unproven"
	NodeRejoining     NodeState = "rejoining"
	NodeRepairing     NodeState = "repairing"
	NodeExpired       NodeState = "expired"
	NodeFrozen        NodeState = "frozen"
	NodeUnreachable   NodeState = "unreachable"
	NodeStalled       NodeState = "stalled"
	NodeStorageFailed NodeState = "storage_failed"
)

// SeatStatus describes one member of a group.
type SeatStatus struct {
	State NodeState
	// PendingUpdates counts the shard epochs that it has yet to apply or repair.
	PendingUpdates int
	// Absence is the age of the oldest certified entry that it has not applied.
	Absence time.Duration
}

// Alert is a condition that needs an operator.
type Alert struct {
	Name    string `json:"name"`
	Message string `json:"message"`
}

// SignResults counts signing requests, however many attempts each took. A request counts on one member of its group.
type SignResults struct {
	Signed     uint64 `json:"signed"`
	Overloaded uint64 `json:"overloaded"`
	NoQuorum   uint64 `json:"no_quorum"`
}

func decodeSignResults(message *dilmunv1.SignResults) SignResults {
	return SignResults{Signed: message.GetSigned(), Overloaded: message.GetOverloaded(), NoQuorum: message.GetNoQuorum()}
}

// Counters count a node's events since it started.
type Counters struct {
	AppliedEpochs, RefreshedKeys, GeneratedKeys, RepairedShards uint64
	// Signatures counts the node's partial signatures, and SignTime is the sum of the times from request to reply.
	Signatures uint64
	SignTime   time.Duration
	// CPUTime is the user and system time of the node's process.
	CPUTime     time.Duration
	SignResults SignResults
}

// NodeStatus describes one node.
type NodeStatus struct {
	Node, Group   int
	Zone, Address string
	// IsDeclaredLost reports that an order makes the peers refuse the node.
	IsDeclaredLost bool
	SeatStatus
	// Err says why the node did not answer. If it is set, SeatStatus is what
	// the node's peers know, and the fields below are zero.
	Err error

	// Seats is the node's view of the 7 members of its group.
	Seats []SeatStatus
	// WaitingFor and Remedy say what blocks the node and what the operator can do.
	WaitingFor, Remedy string
	Alerts             []Alert
	// Leader is the node number of the group's Raft leader, or -1.
	Leader                                               int
	Term, CertifiedIndex, TopologyVersion, RosterVersion uint64
	ShardCount, KeyCount                                 int
	SpareEd25519Keys, SpareSecp256k1Keys                 int
	OldestShareAge                                       time.Duration
	RetainedBytes                                        int64
	Counters                                             Counters
	// RecentSignResults covers about the last minute.
	RecentSignResults SignResults
	// Members work together only if their WireVersion is equal. A node of the
	// first release reports no Release, no WireVersion and no SignResults.
	Release, WireVersion string
	// ECDSASource is "helpers", "filling" while their reserve is not full, or "reserve_or_ot" while a member is missing or faulty.
	ECDSASource string
}

// FleetStatus describes every node.
type FleetStatus struct {
	// Nodes is indexed by node number.
	Nodes []NodeStatus
	// OldestShareAge is the time since the refresh of the shard that was
	// refreshed longest ago, in the groups that have a reachable member.
	OldestShareAge time.Duration
	// HasSingleOperator reports that one key can give every order.
	HasSingleOperator bool
}

// GetNodeStatus returns what one node says about itself and its group.
func (c *Client) GetNodeStatus(ctx context.Context, node int) (*NodeStatus, error) {
	request := &auth.Request{Operation: auth.GetStatus}
	if err := c.authorizeRequest(request, nil); err != nil {
		return nil, err
	}
	if _, err := c.getNode(node); err != nil {
		return nil, err
	}
	status := c.fetchNodeStatus(ctx, node, request)
	if status.Err != nil {
		return nil, status.Err
	}
	return &status, nil
}

// GetStatus asks every node, and needs no quorum. A node that does not answer
// has Err set. The call fails only if nodes answer and all refuse the credential.
func (c *Client) GetStatus(ctx context.Context) (*FleetStatus, error) {
	request := &auth.Request{Operation: auth.GetStatus}
	if err := c.authorizeRequest(request, nil); err != nil {
		return nil, err
	}
	asked := c.topology.Load()
	fleet := &FleetStatus{Nodes: make([]NodeStatus, asked.GetNodeCount()), HasSingleOperator: asked.Operators.IsZero()}
	var requests sync.WaitGroup
	for node := range fleet.Nodes {
		requests.Go(func() { fleet.Nodes[node] = c.fetchNodeStatus(ctx, node, request) })
	}
	if requests.Wait(); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	var refusal error
	hasAnswer := false
	for _, status := range fleet.Nodes {
		if status.Err == nil {
			hasAnswer = true
		} else if apierror.GetCode(status.Err) != apierror.Unavailable {
			refusal = status.Err
		}
		if status.TopologyVersion > c.topology.Load().Version {
			// If the node does not supply its topology, the known one stays in use.
			_ = c.router.PollTopology(ctx, []*routing.Node{c.router.GetNode(status.Node)}, c.options.Timeout)
		}
	}
	if !hasAnswer && refusal != nil {
		return nil, refusal
	}
	if c.topology.Load() != asked {
		return c.GetStatus(ctx)
	}
	for members := range slices.Chunk(fleet.Nodes, seat.Count) {
		fleet.OldestShareAge = max(fleet.OldestShareAge, mergeGroupStatus(members))
	}
	return fleet, nil
}

// mergeGroupStatus completes each member's status from the members with the
// longest certified log, and returns their oldest share age.
func mergeGroupStatus(members []NodeStatus) (oldestShareAge time.Duration) {
	var newestIndex uint64
	for _, member := range members {
		newestIndex = max(newestIndex, member.CertifiedIndex)
	}
	for _, reporter := range members {
		if reporter.Err != nil || reporter.CertifiedIndex < newestIndex {
			continue
		}
		oldestShareAge = max(oldestShareAge, reporter.OldestShareAge)
		for i, view := range reporter.Seats {
			member := &members[i]
			isRefused := view.State == NodeExpired || view.State == NodeFrozen
			if isRefused {
				member.State = view.State
			}
			isCutOff := view.State == NodeUnreachable && member.WaitingFor != "" && member.CertifiedIndex < newestIndex
			if isCutOff && member.State == NodeCurrent {
				member.State = NodeCatchingUp
			}
			// These members do not know what they have missed.
			if isRefused || isCutOff || member.Err != nil || member.State == NodeStalled || member.State == NodeStorageFailed {
				member.PendingUpdates, member.Absence = max(member.PendingUpdates, view.PendingUpdates), max(member.Absence, view.Absence)
			}
		}
	}
	return oldestShareAge
}

func (c *Client) fetchNodeStatus(ctx context.Context, number int, request *auth.Request) NodeStatus {
	group, index := topology.LocateNode(number)
	member := c.topology.Load().GetMember(number)
	status := NodeStatus{Node: number, Group: int(group), Zone: member.Zone, Address: member.APIAddress, IsDeclaredLost: member.Lost, Leader: -1}
	response, err := askNode(ctx, c, number, func(ctx context.Context, node *routing.Node) (*dilmunv1.GetStatusResponse, error) {
		response, err := node.Cluster.GetStatus(ctx, &dilmunv1.GetStatusRequest{Authorization: apiwire.EncodeAuthorization(request)})
		if err == nil && len(response.GetSeats()) != seat.Count {
			err = apierror.New(apierror.Unavailable, "the status has %d seats, expected %d", len(response.GetSeats()), seat.Count)
		}
		return response, err
	})
	if err != nil {
		status.State, status.Err = NodeUnreachable, err
		return status
	}
	for _, view := range response.GetSeats() {
		status.Seats = append(status.Seats, SeatStatus{
			State: NodeState(view.GetState()), PendingUpdates: int(view.GetPendingUpdates()), Absence: time.Duration(view.GetAbsenceMs()) * time.Millisecond,
		})
	}
	for _, alert := range response.GetAlerts() {
		status.Alerts = append(status.Alerts, Alert{Name: alert.GetName(), Message: alert.GetMessage()})
	}
	status.SeatStatus, status.WaitingFor, status.Remedy = status.Seats[index], response.GetWaitingFor(), response.GetRemedy()
	status.Leader, status.Term, status.CertifiedIndex = int(response.GetLeader()), response.GetTerm(), response.GetCertifiedIndex()
	status.TopologyVersion, status.RosterVersion = response.GetTopologyVersion(), response.GetRosterVersion()
	status.ShardCount, status.KeyCount = int(response.GetShardCount()), int(response.GetKeyCount())
	status.SpareEd25519Keys, status.SpareSecp256k1Keys = int(response.GetSpareEd25519Keys()), int(response.GetSpareSecp256K1Keys())
	status.OldestShareAge, status.RetainedBytes = time.Duration(response.GetOldestShareAgeMs())*time.Millisecond, response.GetRetainedBytes()
	status.Release, status.WireVersion, status.ECDSASource = response.GetRelease(), response.GetWireVersion(), response.GetEcdsaSource()
	status.RecentSignResults = decodeSignResults(response.GetRecentSignResults())
	counters := response.GetCounters()
	status.Counters = Counters{
		AppliedEpochs: counters.GetAppliedEpochs(), RefreshedKeys: counters.GetRefreshedKeys(),
		GeneratedKeys: counters.GetGeneratedKeys(), RepairedShards: counters.GetRepairedShards(), Signatures: counters.GetSignatures(),
		SignTime: time.Duration(counters.GetSignTimeUs()) * time.Microsecond, CPUTime: time.Duration(counters.GetCpuTimeUs()) * time.Microsecond,
		SignResults: decodeSignResults(counters.GetSignResults()),
	}
	return status
}
