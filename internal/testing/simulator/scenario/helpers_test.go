package scenario

import (
	"crypto/ed25519"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// recoveryTimeout bounds, in simulated time, every recovery after the faults have ended.
const recoveryTimeout = 20 * time.Second

var (
	// simulatorSettings are the defaults of package simulator, with a maximum absence of 60 s.
	simulatorSettings = topology.Settings{}
	// onDemandSettings refresh and rotate nothing unless a test requests it.
	onDemandSettings = topology.Settings{RefreshIntervalMS: topology.DefaultRefreshInterval.Milliseconds(), MaxAbsenceMS: topology.DefaultMaxAbsence.Milliseconds()}
	// pacedSettings refresh every shard and rotate every member key once in pacedCycle.
	pacedSettings = topology.Settings{RefreshIntervalMS: 8000, MaxAbsenceMS: topology.DefaultMaxAbsence.Milliseconds()}
)

const (
	pacedCycle        = 6 * time.Second
	heartbeatInterval = 250 * time.Millisecond
)

// The marks that tests require to be absent. Another test requires each to be present.
const (
	markRejoin       = "rejoin certified"
	markExpiry       = "seat expired"
	markFence        = "seat frozen"
	markMissingShard = "log: the shard needs repair"
)

// cluster is a simulated group with one key in each of its two shards.
type cluster struct {
	*simulator.Group
	t *testing.T
	// keyID is the Ed25519 key.
	keyID keyid.ID
	// awaitsLeader makes GetLeader wait for the end of an election.
	awaitsLeader bool
}

func newCluster(t *testing.T, settings topology.Settings) *cluster {
	return &cluster{Group: simulator.NewGroup(t, simulator.Options{Seed: 1, Settings: settings}), t: t}
}

func startCluster(t *testing.T, settings topology.Settings) *cluster {
	t.Helper()
	c := newCluster(t, settings)
	c.startWithKeys()
	return c
}

func (c *cluster) startWithKeys() {
	c.t.Helper()
	startNodes(c.Nodes[:]...)
	c.WaitForConvergence(recoveryTimeout)
	c.keyID = c.Nodes[0].CreateKeys(keyid.Ed25519, 1)[0].ID
	c.Nodes[0].CreateKeys(keyid.BIP340, 1)
	c.WaitForConvergence(recoveryTimeout)
}

// GetLeader returns nil if no node leads, unless awaitsLeader is set.
func (c *cluster) GetLeader() *simulator.Node {
	if c.awaitsLeader {
		c.WaitUntil(supervisionTimeout, "a leader", func() bool { return c.Group.GetLeader() != nil })
	}
	return c.Group.GetLeader()
}

// listFollowers returns the 6 nodes other than the leader.
func (c *cluster) listFollowers() []*simulator.Node {
	leader := c.GetLeader()
	require.NotNil(c.t, leader)
	return slices.DeleteFunc(slices.Clone(c.Nodes[:]), func(node *simulator.Node) bool { return node == leader })
}

func getSeats(nodes ...*simulator.Node) (seats seat.Set) {
	for _, node := range nodes {
		seats = seats.With(node.Seat)
	}
	return seats
}

func startNodes(nodes ...*simulator.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

func killNodes(nodes ...*simulator.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

// requireRecovery ends all faults, and requires convergence and a signature from every key.
func (c *cluster) requireRecovery() {
	c.t.Helper()
	c.Intercept = nil
	c.HealPartitions()
	startNodes(c.Nodes[:]...)
	c.WaitForConvergence(recoveryTimeout)
	c.SignWithAllKeys()
}

// waitForLeader waits until all nodes follow one of them, and returns it.
func (c *cluster) waitForLeader(nodes ...*simulator.Node) *simulator.Node {
	c.t.Helper()
	var leader int
	c.WaitUntil(recoveryTimeout, fmt.Sprintf("a leader of seats %07b", getSeats(nodes...)), func() bool {
		leader = nodes[0].GetStatus().Leader
		return leader >= 0 && getSeats(nodes...).Has(seat.Index(leader)) && !slices.ContainsFunc(nodes, func(node *simulator.Node) bool {
			status := node.GetStatus()
			return status.Leader != leader || status.WaitingFor != ""
		})
	})
	return c.Nodes[leader]
}

func (c *cluster) waitForState(node *simulator.Node, state member.State) {
	c.t.Helper()
	c.WaitUntil(recoveryTimeout, fmt.Sprintf("seat %d to be %s", node.Seat, state), func() bool { return node.GetState() == state })
}

func (c *cluster) getEpoch() uint64 { return c.GetCertifiedState().Shards[c.keyID.Shard].Epoch }

func (c *cluster) newRefreshRequest() *auth.Request {
	return c.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: c.keyID})
}

func (c *cluster) newCreateRequest(scheme keyid.Scheme, count int) *auth.Request {
	return c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: scheme, Count: uint32(count)})
}

// requireSignatureBy lets only signers exchange signing messages, and returns the epoch that they sign with.
func (c *cluster) requireSignatureBy(signers seat.Set, id keyid.ID) uint64 {
	c.t.Helper()
	previous := c.Intercept
	c.Intercept = func(p *simulator.Packet) bool {
		return (!p.IsSigning || signers.Has(p.From.Seat) && signers.Has(p.To.Seat)) && (previous == nil || previous(p))
	}
	result := c.Nodes[slices.Collect(signers.All())[0]].RequireSignature(id)
	c.Intercept = previous
	require.Equal(c.t, signers, result.Signers)
	return result.Epoch
}

// interceptMessages installs a function that may alter each control message, and returns false to drop it.
func (c *cluster) interceptMessages(intercept func(*simulator.Packet, *member.Message) bool) {
	c.Intercept = func(p *simulator.Packet) bool {
		if p.IsSigning {
			return true
		}
		message := p.DecodeMessage()
		isKept := intercept(p, message)
		p.SetMessage(message)
		return isKept
	}
}

// getMemberKey returns the private key that the roster lists for a running node.
func getMemberKey(node *simulator.Node) ed25519.PrivateKey {
	current, pending := node.Keystore.GetMemberKeys()
	if roster.GetPublicKey(current) != node.GetStatus().Roster.Keys[node.Seat] {
		return pending
	}
	return current
}

func hasAlert(node *simulator.Node, name member.AlertName) bool {
	return slices.ContainsFunc(node.GetStatus().Alerts, func(alert member.Alert) bool { return alert.Name == name })
}

// getKind names a control message by its field, and by its type or round.
func getKind(message *member.Message) string {
	switch {
	case message.IsClosed:
		return "IsClosed"
	case message.Log != nil && message.Log.Raft != nil:
		return "Log/Raft/" + message.Log.Raft.Type.String()
	case message.Log != nil:
		return "Log/" + getPayloadField(*message.Log)
	case message.Command != nil:
		return "Command/" + getPayloadField(*message.Command)
	case message.ExchangeRequest != nil:
		return fmt.Sprint("ExchangeRequest/", message.ExchangeRequest.Round)
	case message.ExchangeResponse != nil:
		return fmt.Sprint("ExchangeResponse/", message.ExchangeResponse.Round)
	case message.RepairRequest != nil:
		return fmt.Sprint("RepairRequest/", message.RepairRequest.Round)
	case message.RepairResponse != nil:
		return fmt.Sprint("RepairResponse/", message.RepairResponse.Round)
	case message.TransferRequest != nil:
		return fmt.Sprint("TransferRequest/", message.TransferRequest.Kind)
	case message.TransferResponse != nil:
		return fmt.Sprint("TransferResponse/", message.TransferResponse.Request.Kind)
	}
	return getPayloadField(*message)
}

// getPayloadField returns the name of the first pointer or slice field that is set.
func getPayloadField(message any) string {
	for field, value := range reflect.ValueOf(message).Fields() {
		if kind := value.Kind(); (kind == reflect.Pointer || kind == reflect.Slice) && !value.IsNil() {
			return field.Name
		}
	}
	return ""
}

// isPeriodic reports whether a message is also sent while the group is idle.
func isPeriodic(message *member.Message) bool {
	return message.Heartbeat != nil || isRaftType(message, raftpb.MsgHeartbeat) || isRaftType(message, raftpb.MsgHeartbeatResp)
}

func isRaftType(message *member.Message, messageType raftpb.MessageType) bool {
	return message.Log != nil && message.Log.Raft != nil && message.Log.Raft.Type == messageType
}

// listEntries returns the entries that a leader's message proposes.
func listEntries(message *member.Message) (entries []groupstate.Entry) {
	if isRaftType(message, raftpb.MsgApp) {
		for _, proposed := range message.Log.Raft.Entries {
			entry, _ := groupstate.DecodeEntry(proposed.Data) // A malformed entry is empty.
			entries = append(entries, entry)
		}
	}
	return entries
}

// messageFault is a fault that is injected at one message of an operation.
type messageFault struct {
	// isCounted selects the messages of the operation. Nil selects all control messages.
	isCounted func(*member.Message) bool
	// inject returns false to drop the packet.
	inject func(*simulator.Packet) bool
	// expectedKinds must each receive the fault at least once.
	expectedKinds []string
}

// injectAtEachMessage runs an operation repeatedly, with the fault at its first,
// second, ... message, until a run has fewer messages. run calls start when the operation begins.
// The order of the messages varies between runs, so each expected kind that was missed gets a run of its own.
func (c *cluster) injectAtEachMessage(fault messageFault, run func(start func(), isInjected func() bool)) {
	c.t.Helper()
	var kinds []string
	// runOnce counts only the messages of selectedKind, unless that is empty.
	runOnce := func(position int, selectedKind string) {
		count := 0
		run(func() {
			c.Intercept = func(p *simulator.Packet) bool {
				if p.IsSigning || count > position {
					return true
				}
				message := p.DecodeMessage()
				if fault.isCounted != nil && !fault.isCounted(message) || selectedKind != "" && getKind(message) != selectedKind {
					return true
				}
				if count++; count <= position {
					return true
				}
				kinds = append(kinds, getKind(message))
				c.Logf("fault at message %d, %s from seat %d to seat %d", position, getKind(message), p.From.Seat, p.To.Seat)
				return fault.inject(p)
			}
		}, func() bool { return count > position })
		c.Intercept = nil
	}
	for position := 0; len(kinds)*faultStride == position; position += faultStride {
		runOnce(position, "")
	}
	c.t.Logf("injected the fault at %d messages", len(kinds))
	require.NotEmpty(c.t, kinds)
	if faultStride == 1 {
		for _, kind := range fault.expectedKinds {
			if !slices.Contains(kinds, kind) {
				runOnce(0, kind)
			}
		}
		require.Subset(c.t, kinds, fault.expectedKinds)
	}
}
