// Package simulator runs one group of real members, stores and signing services
// on one goroutine, with a simulated clock, network and disks. One seed
// determines every event, so a failure replays exactly.
//
// Start with NewGroup for a scripted test, or RunSeed for random faults. In both,
// a checker observes the messages, disks and replies, and fails the test when a
// promise is broken. Only tests may import this package, and not in parallel,
// because it seeds crypto/rand.
package simulator

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/eventqueue"
)

// The identifiers in the simulated topology.
const (
	ClusterID    = "simulated-cluster"
	CredentialID = "client"
)

// logVariable names the environment variable that prints every node's log and every fault.
const logVariable = "DILMUN_SIMULATOR_LOG"

// Options configures NewGroup.
type Options struct {
	Seed uint64
	// Settings defaults, by field, to a refresh interval of 20 s, a maximum
	// absence of 60 s, 1 spare shard per curve and 4 slots per shard.
	Settings topology.Settings
	// DisableChecker is for tests that leave the threat model on purpose.
	DisableChecker bool
}

// Group is 7 seats, their network, an operator and a client.
type Group struct {
	// Nodes holds the machine of each seat. Clones are not listed.
	Nodes [seat.Count]*Node
	// Topology is the operator's latest document. A node reads it at Start.
	Topology      *topology.Signed
	OperatorKey   ed25519.PrivateKey
	CredentialKey ed25519.PrivateKey
	// Random is the source of all simulated decisions.
	Random *rand.Rand
	// Marks counts events by name: every log message of the nodes, and every CountMark.
	Marks map[string]int
	// AcknowledgedKeys holds every key that a reply to CreateKey has named.
	AcknowledgedKeys []keyring.Key
	// CPUSlowdown multiplies the CPU time of signing work. With 0, work takes no time.
	CPUSlowdown float64
	// RenewalTime is the time that each member gives its clients to replace their connections before a new member key.
	RenewalTime time.Duration
	Network

	// ownerKeys holds the owners that keys may have.
	ownerKeys    [2]ed25519.PrivateKey
	credentialID string
	t            *testing.T
	startTime    time.Time
	now          time.Duration
	events       eventqueue.Queue
	// machines holds, per seat, every node that claims it.
	machines     [seat.Count][]*Node
	checker      *checker
	client       *directClient
	requestCount int
	logOutput    io.Writer
}

// NewGroup provisions 7 nodes and starts none of them.
func NewGroup(t *testing.T, options Options) *Group {
	cryptotest.SetGlobalRandom(t, options.Seed)
	g := &Group{t: t, Random: rand.New(rand.NewPCG(options.Seed, 1)), Marks: map[string]int{}}
	g.credentialID, g.startTime = CredentialID, time.Unix(1_800_000_000, 0)
	g.Latency, g.Jitter = 500*time.Microsecond, 500*time.Microsecond
	if os.Getenv(logVariable) != "" {
		g.logOutput = os.Stdout
	}
	g.OperatorKey, g.CredentialKey = g.generateKey(), g.generateKey()
	g.ownerKeys = [2]ed25519.PrivateKey{g.generateKey(), g.generateKey()}
	initial := &topology.Topology{
		ClusterID: ClusterID, Version: 1, Groups: make([]topology.Group, 1),
		Settings: topology.Settings{
			RefreshIntervalMS: cmp.Or(options.Settings.RefreshIntervalMS, 20_000), MaxAbsenceMS: cmp.Or(options.Settings.MaxAbsenceMS, 60_000),
			SpareShards: cmp.Or(options.Settings.SpareShards, 1), ShardSize: cmp.Or(options.Settings.ShardSize, 4),
		},
		Credentials: []topology.Credential{{ID: CredentialID, PublicKey: roster.GetPublicKey(g.CredentialKey), Roles: topology.AllRoles}},
	}
	for index := range seat.Full.All() {
		g.Nodes[index] = g.addMachine(index)
		initial.Groups[0].Checkpoint.Keys[index] = g.Nodes[index].FormatDisks()
		// The addresses are never dialed.
		initial.Groups[0].Members[index] = topology.Member{PeerAddress: "peer.invalid:1", APIAddress: "api.invalid:1"}
	}
	g.signTopology(initial)
	g.checker = newChecker(g, !options.DisableChecker)
	return g
}

// StartGroup returns a running group that has converged and has its spare shards.
func StartGroup(t *testing.T, options Options) *Group {
	t.Helper()
	g := NewGroup(t, options)
	for _, node := range g.Nodes {
		node.Start()
	}
	g.WaitForConvergence(30 * time.Second)
	return g
}

// SetTest lets the group outlive the test that created it, which a fuzz target needs. It seeds crypto/rand anew.
func (g *Group) SetTest(t *testing.T) {
	g.t = t
	cryptotest.SetGlobalRandom(t, g.Random.Uint64())
}

func (g *Group) generateKey() ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	g.requireNoError(err)
	return key
}

// GetScope returns the scope of the members' signatures.
func (g *Group) GetScope() roster.Scope { return roster.Scope{ClusterID: g.Topology.ClusterID} }

// GetLeader returns the running node that leads the highest term, or nil.
func (g *Group) GetLeader() *Node {
	var leader *Node
	var term uint64
	for _, node := range g.Nodes {
		if status := node.GetStatus(); status.Leader == int(node.Seat) && status.Term >= term {
			leader, term = node, status.Term
		}
	}
	return leader
}

// CountMark counts one occurrence of a named event.
func (g *Group) CountMark(name string) { g.Marks[name]++ }

// Logf prints a line with the simulated time, if DILMUN_SIMULATOR_LOG is set.
func (g *Group) Logf(format string, args ...any) {
	if g.logOutput != nil {
		fmt.Fprintf(g.logOutput, "%9.4f %s\n", g.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// Failf ends the test, and prints the status of every seat.
func (g *Group) Failf(format string, args ...any) {
	g.t.Helper()
	g.t.Fatalf("violation at %s: %s\n%s", g.now.Round(time.Millisecond), fmt.Sprintf(format, args...), g.FormatStatus())
}

func (g *Group) requireNoError(err error) {
	g.t.Helper()
	if err != nil {
		g.Failf("unexpected error: %v", err)
	}
}

// FormatStatus returns one line per seat.
func (g *Group) FormatStatus() string {
	var text strings.Builder
	for _, node := range g.Nodes {
		if node == nil {
			continue
		}
		s := node.GetStatus()
		var states []member.State
		for _, seatStatus := range s.Seats {
			states = append(states, seatStatus.State)
		}
		fmt.Fprintf(&text, "seat %d: %s, leader %d, term %d, certified %d, topology %d, roster %d, pending %d, waits for %q, alerts %v, sees %v\n",
			node.Seat, node.GetState(), s.Leader, s.Term, s.CertifiedIndex, s.TopologyVersion, s.Roster.Version,
			s.Seats[node.Seat].PendingUpdates, s.WaitingFor, s.Alerts, states)
	}
	return text.String()
}
