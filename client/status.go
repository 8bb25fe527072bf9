package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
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
	// RateLimitDenials counts no requests: several signers deny one, and an SDK then refuses others itself.
	RateLimitDenials uint64 `json:"rate_limit_denials"`
}

func decodeSignResults(message *dilmunv1.SignResults) SignResults {
	return SignResults{Signed: message.GetSigned(), Overloaded: message.GetOverloaded(), NoQuorum: message.GetNoQuorum(), RateLimitDenials: message.GetRateLimitDenials()}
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
	// HasInvalidCertificate reports that Err is this client's refusal of the node's TLS certificate.
	HasInvalidCertificate bool
	// HasFailedLookup reports that Err is this client's failure to resolve the node's host name.
	HasFailedLookup bool
	// lacksDescriptor reports that Err is this client's failure to open a socket, which says nothing about the node.
	lacksDescriptor bool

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
	// IsFull says that the group generates no further keys.
	IsFull bool
	// RecentSignResults covers RecentPeriod, which is about a minute, or the life of the process.
	// RecentPeers lists the other members that the node has heard in that time.
	RecentSignResults SignResults
	RecentPeriod      time.Duration
	RecentPeers       []int
	// IsDraining reports a lease of LeaseDrain.
	IsDraining bool
	// Members work together only if their WireVersion is equal. A node of the
	// first release reports no Release, no WireVersion and no SignResults.
	Release, WireVersion string
	// ECDSASource is "helpers", "filling" while their reserve is not full, or "reserve_or_ot" while a member is missing or faulty.
	ECDSASource string
	// Recovery is what `dilmun fleet recover` reads.
	Recovery recovery.Status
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
// has Err set. The call fails only if nodes answer and all refuse the credential,
// or if this process lacks the file descriptors to ask them all.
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
		} else if status.lacksDescriptor {
			return nil, apierror.New(apierror.Unavailable, "this process has no file descriptor for node %d, and needs one for each of %d nodes; raise `ulimit -n`", status.Node, len(fleet.Nodes))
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

// mergeGroupStatus completes each member's status from its peers' views, and returns the group's oldest share age. A favorable
// view counts only if 4 members share it, or all that answer. So 3 members neither hide a condition, nor overrule 4 others.
func mergeGroupStatus(members []NodeStatus) (oldestShareAge time.Duration) {
	// A member without shards has no log, and knows nothing about its peers.
	reporters := slices.DeleteFunc(slices.Clone(members), func(member NodeStatus) bool { return member.Err != nil || member.ShardCount == 0 })
	for i := range members {
		members[i].mergeViews(i, reporters)
	}
	var ages []time.Duration
	for _, reporter := range reporters {
		ages = append(ages, reporter.OldestShareAge)
	}
	return seat.SelectQuorumLowest(ages)
}

// mergeViews completes the status of the member in seat index. reporters may include it.
func (s *NodeStatus) mergeViews(index int, reporters []NodeStatus) {
	var expiredCount, frozenCount, cutOffCount int
	var pendingCounts []int
	var absences []time.Duration
	for _, reporter := range reporters {
		view := reporter.Seats[index]
		pendingCounts, absences = append(pendingCounts, view.PendingUpdates), append(absences, view.Absence)
		switch {
		case view.State == NodeExpired:
			expiredCount++
		case view.State == NodeFrozen:
			frozenCount++
		case view.State == NodeUnreachable && s.WaitingFor != "" && s.CertifiedIndex < reporter.CertifiedIndex:
			cutOffCount++
		}
	}
	isBelieved := func(viewCount int) bool { return viewCount > 0 && len(reporters)-viewCount < seat.Threshold }
	isRefused, isCutOff := isBelieved(expiredCount+frozenCount), isBelieved(cutOffCount)
	switch {
	case s.State == NodeRejoining && frozenCount > expiredCount:
		// The peers repeat the state of a replaced machine until they hear its successor, which itself reports a frozen seat.
	case isRefused && frozenCount > expiredCount:
		s.State = NodeFrozen
	case isRefused:
		s.State = NodeExpired
	case isCutOff && s.State == NodeCurrent:
		s.State = NodeCatchingUp
	}
	// A member does not measure its own absence, and these members do not know what they have missed.
	if s.State != NodeCurrent {
		s.Absence = max(s.Absence, seat.SelectQuorumLowest(absences))
	}
	if isRefused || isCutOff || s.Err != nil || s.State == NodeStalled || s.State == NodeStorageFailed {
		s.PendingUpdates = max(s.PendingUpdates, seat.SelectQuorumLowest(pendingCounts))
	}
}

func (c *Client) fetchNodeStatus(ctx context.Context, number int, request *auth.Request) NodeStatus {
	group, index := topology.LocateNode(number)
	member := c.topology.Load().FindMember(number)
	status := NodeStatus{Node: number, Group: int(group), Zone: member.Zone, Address: member.APIAddress, IsDeclaredLost: member.Lost, Leader: -1}
	response, err := askNode(ctx, c, number, func(ctx context.Context, node *routing.Node) (*dilmunv1.GetStatusResponse, error) {
		response, err := node.Cluster.GetStatus(ctx, &dilmunv1.GetStatusRequest{Authorization: apiwire.EncodeAuthorization(request)})
		_, status.HasInvalidCertificate = errors.AsType[*tls.CertificateVerificationError](err)
		_, status.HasFailedLookup = errors.AsType[*net.DNSError](err)
		status.lacksDescriptor = errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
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
	status.IsFull = response.GetIsFull()
	status.SpareEd25519Keys, status.SpareSecp256k1Keys = int(response.GetSpareEd25519Keys()), int(response.GetSpareSecp256K1Keys())
	status.OldestShareAge, status.RetainedBytes = time.Duration(response.GetOldestShareAgeMs())*time.Millisecond, response.GetRetainedBytes()
	status.Release, status.WireVersion, status.ECDSASource = response.GetRelease(), response.GetWireVersion(), response.GetEcdsaSource()
	status.RecentSignResults = decodeSignResults(response.GetRecentSignResults())
	status.RecentPeriod, status.IsDraining = time.Duration(response.GetRecentPeriodMs())*time.Millisecond, response.GetIsDraining()
	for _, peer := range response.GetRecentPeers() {
		status.RecentPeers = append(status.RecentPeers, int(peer))
	}
	if codec.Unmarshal(response.GetRecovery(), &status.Recovery) != nil {
		status.Recovery = recovery.Status{}
	}
	counters := response.GetCounters()
	status.Counters = Counters{
		AppliedEpochs: counters.GetAppliedEpochs(), RefreshedKeys: counters.GetRefreshedKeys(),
		GeneratedKeys: counters.GetGeneratedKeys(), RepairedShards: counters.GetRepairedShards(), Signatures: counters.GetSignatures(),
		SignTime: time.Duration(counters.GetSignTimeUs()) * time.Microsecond, CPUTime: time.Duration(counters.GetCpuTimeUs()) * time.Microsecond,
		SignResults: decodeSignResults(counters.GetSignResults()),
	}
	return status
}
