package placement_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/requests"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

const (
	logCount = 3
	// fullGroup has no spare keys, although its members report that it can generate some.
	fullGroup = 2
)

var testOwner = []byte(apitest.DeriveKey("owner").Public().(ed25519.PublicKey))

// groupLog is the real state of a group. It applies each command at once, for all members.
type groupLog struct {
	sync.Mutex
	*exchangetest.Group
	// isFull makes the group behave like fullGroup.
	isFull atomic.Bool
}

func (l *groupLog) applyCommand(format int, command *groupstate.Command) []error {
	if request := command.Request; request != nil && request.Operation == auth.CreateKey && l.State.Scope.Group != fullGroup && !l.isFull.Load() {
		for keyCurve := request.Scheme.GetCurve(); l.State.CountFreeSlots(keyCurve) < int(request.Count); {
			l.AddShard(keyCurve)
		}
	}
	return l.State.ApplyEntry(codec.Marshal(groupstate.Entry{Format: format, Commands: []groupstate.Command{*command}}), [32]byte{}).Errors
}

// proposeCommand is applyCommand in the current format, for a caller that does not hold the mutex.
func (l *groupLog) proposeCommand(command *groupstate.Command) []error {
	l.Lock()
	defer l.Unlock()
	return l.applyCommand(currentFormat, command)
}

type logBackend struct {
	apiserver.Backend
	log  *groupLog
	ring *keyring.Ring
}

func (b logBackend) GetStatus() member.Status {
	status := b.Backend.GetStatus()
	status.IsFull = false
	return status
}

func (b logBackend) ReadState(_ context.Context, read func(*groupstate.State) error) error {
	b.log.Lock()
	defer b.log.Unlock()
	return read(b.log.State)
}

func (b logBackend) ProposeCommand(_ context.Context, command *groupstate.Command) error {
	b.log.proposeCommand(command)
	return nil
}

func (b logBackend) Submit(_ context.Context, request *auth.Request) (member.Reply, error) {
	b.log.Lock()
	defer b.log.Unlock()
	reply := member.Reply{Err: fmt.Errorf("the log has not decided the step %+v", request.GetRoute())}
	view := &requests.View{
		State: b.log.State, Topology: b.GetTopology().Topology, Live: seat.Full, Intact: seat.Full,
		FilterHolders: func(seats seat.Set, _ uint32) seat.Set { return seats },
		SendCommand:   func(command *groupstate.Command) { b.log.applyCommand(currentFormat, command) },
		HasAllKeys:    true, IsCurrent: func(*requests.ReadPoint) bool { return true },
	}
	var tracker requests.Tracker
	tracker.Submit(context.Background(), view, request, func(result requests.Reply) { reply = result })
	tracker.Advance(view)
	for i := range view.SettledIndexes {
		view.SettledIndexes[i] = b.log.State.Index
	}
	tracker.Advance(view)
	for _, key := range reply.Keys {
		b.ring.SetKeys(b.log.State.GetShardKeys(key.ID.Shard))
	}
	return reply, reply.Err
}

var currentFormat = func() int {
	entry, _ := groupstate.DecodeEntry(groupstate.EncodeEntry(nil, nil))
	return entry.Format
}()

// logCluster has real API servers and real states for 3 home groups.
type logCluster struct {
	*apitest.Cluster
	t    *testing.T
	logs [logCount]groupLog
	// clients is indexed by credential ID. Each role is also the ID of a credential with only that role.
	clients map[string]*client.Client
	sdk     *client.Client
}

func startLogCluster(t *testing.T, changes ...func(*apiserver.Config)) *logCluster {
	c := &logCluster{t: t, clients: map[string]*client.Client{}}
	c.Cluster = apitest.StartCluster(t, logCount, func(config *apiserver.Config) {
		config.Backend = logBackend{config.Backend, &c.logs[config.Node/seat.Count], config.Ring}
		for _, change := range changes {
			change(config)
		}
	})
	c.PublishTopology(func(next *topology.Topology) {
		for _, role := range topology.AllRoles {
			next.Credentials = append(next.Credentials, topology.Credential{ID: string(role), PublicKey: next.Credentials[0].PublicKey, Roles: []topology.Role{role}})
		}
	})
	current := c.Nodes[0].GetTopology()
	for group := range c.logs {
		c.logs[group].Group = exchangetest.NewGroup(t, roster.Scope{ClusterID: apitest.ClusterID, Group: uint16(group)})
		// The log verifies the endorsements that the API servers sign.
		for i, member := range c.logs[group].Members {
			member.Key = c.Groups[group].GetMemberKey(seat.Index(i))
			c.logs[group].State.Roster.Keys[i] = roster.GetPublicKey(member.Key)
		}
		require.Empty(t, c.logs[group].applyCommand(currentFormat, &groupstate.Command{Topology: current.Document}))
	}
	for _, credential := range current.Credentials {
		c.clients[credential.ID] = c.openClient(credential.ID, longTimeout)
	}
	c.sdk = c.clients[apitest.CredentialID]
	return c
}

func (c *logCluster) openClient(credentialID string, options client.Options) *client.Client {
	profile, err := client.LoadProfile(c.ProfilePath)
	require.NoError(c.t, err)
	profile.CredentialID = credentialID
	sdk, err := client.New(c.t.Context(), profile, options)
	require.NoError(c.t, err)
	c.t.Cleanup(sdk.Close)
	return sdk
}

// findName returns a text that has the given home group as a request ID and as an Ed25519 or BIP340 label.
func (c *logCluster) findName(prefix string, home uint16) string {
	current := c.Nodes[0].GetTopology().Topology
	for i := 0; ; i++ {
		name := fmt.Sprint(prefix, "-", i)
		id, label := auth.Request{CredentialID: apitest.CredentialID, RequestID: name}, auth.Request{Scheme: keyid.Ed25519, Label: name}
		otherLabel := auth.Request{Scheme: keyid.BIP340, Label: name}
		if id.GetHomeGroup(current) == home && label.GetHomeGroup(current) == home && otherLabel.GetHomeGroup(current) == home {
			return name
		}
	}
}

func (c *logCluster) setGroupNetwork(group int, network apitest.Network) {
	for _, node := range c.Nodes[group*seat.Count:][:seat.Count] {
		node.SetNetwork(network)
	}
}
