package scenario

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// withholdEntries keeps seats from applying further entries. All other messages arrive.
func (c *cluster) withholdEntries(seats seat.Set) {
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return !seats.Has(p.To.Seat) || message.Log == nil && message.Page == nil
	})
}

// startLookup returns a reply that is zero until the member answers.
func (c *cluster) startLookup(node *simulator.Node, label string) *member.Reply {
	var reply member.Reply
	request := c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Label: label, FindOnly: true})
	node.Member.Submit(context.Background(), request, func(result member.Reply) { reply = result })
	node.ScheduleFlush()
	return &reply
}

func TestThreeLaggingMembersHideNoLabel(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, lagging := c.GetLeader(), c.listFollowers()[:3]
	// The answers to these lookups must not count for the later ones.
	for _, node := range lagging {
		reply := c.startLookup(node, "user")
		c.WaitUntil(heartbeatInterval, "the lookup of the unused label", func() bool { return reply.Flags.IsOpen })
	}
	c.withholdEntries(getSeats(lagging...))
	expected := leader.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Label: "user"})).Keys[0].ID
	var replies []*member.Reply
	for _, node := range lagging {
		replies = append(replies, c.startLookup(node, "user"))
	}
	c.AdvanceTime(heartbeatInterval)
	c.Intercept = nil
	c.AdvanceTime(3 * time.Second)
	for _, reply := range replies {
		require.Len(t, reply.Keys, 1, "%+v", reply)
		require.Equal(t, expected, reply.Keys[0].ID)
	}
}

func TestLookupsOfUnusedLabelsShareQueriesAndNeedOnlyThreeHonestPeers(t *testing.T) {
	const lookupCount, latency = 500, 50 * time.Millisecond
	c := startCluster(t, onDemandSettings)
	node, queryCount := c.Nodes[0], 0
	c.Latency = latency
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		if message.IndexQuery != nil && p.To.Seat == 1 {
			queryCount++
		} else if message.IndexAnswer != nil && p.From.Seat >= seat.Threshold {
			message.IndexAnswer.Index = math.MaxUint64
			p.SetMessage(message)
		}
		return true
	})
	var replies []*member.Reply
	for index := range lookupCount {
		replies = append(replies, c.startLookup(node, fmt.Sprint("unused-", index)))
		c.AdvanceTime(latency / lookupCount)
	}
	node.CreateKeys(keyid.Ed25519, 1)
	c.AdvanceTime(4 * latency)
	for _, reply := range replies {
		require.True(t, reply.Flags.IsOpen, reply.Err)
	}
	require.Equal(t, 2, queryCount)
}

func TestLaggingMemberDeniesNoCancellationOfTheNewOwner(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, lagging := c.GetLeader(), c.listFollowers()[0]
	getOwner := func(name string) []byte { return exchangetest.DeriveKey(name).Public().(ed25519.PublicKey) }
	id := leader.RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Owner: getOwner("first")})).Keys[0].ID
	buildRequest := func(operation auth.Operation, owner []byte, approver string, newOwners ...string) *auth.Request {
		request := c.AuthorizeRequest(auth.Request{Operation: operation, KeyID: id, Owner: owner})
		require.NoError(t, request.SignAsOwner(simulator.ClusterID, exchangetest.DeriveKey(approver)))
		for _, name := range newOwners {
			require.NoError(t, request.SignAsNewOwner(simulator.ClusterID, exchangetest.DeriveKey(name)))
		}
		return request
	}
	owners, err := auth.OwnerSet{Owners: [][]byte{getOwner("second")}, RecoveryOwner: getOwner("backup"), RecoveryDelay: auth.MinDeletionDelay}.Encode()
	require.NoError(t, err)
	c.WaitForConvergence(recoveryTimeout)

	c.withholdEntries(getSeats(lagging))
	leader.RequireCall(buildRequest(auth.SetOwner, owners, "first", "second", "backup"))
	leader.RequireCall(buildRequest(auth.StartRecovery, getOwner("thief"), "backup", "thief"))
	cancellation := lagging.StartCall(buildRequest(auth.CancelRecovery, nil, "second"))
	c.AdvanceTime(2 * heartbeatInterval)
	c.Intercept = nil
	c.WaitUntil(recoveryTimeout, "the cancellation", func() bool { return cancellation.IsDone })
	require.NoError(t, cancellation.Err)
	require.Nil(t, cancellation.Keys[0].Recovery)

	denied := lagging.RunCall(buildRequest(auth.CancelRecovery, nil, "first"))
	require.Equal(t, apierror.PermissionDenied, apierror.GetCode(denied.Err), denied.Err)
	require.Less(t, denied.Latency, heartbeatInterval/2)
}

func TestListOfKeysWaitsForEveryAcknowledgedKey(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	leader, node := c.GetLeader(), c.listFollowers()[0]
	var reply *member.Reply
	startList := func() {
		reply = nil
		node.Member.Submit(context.Background(), c.AuthorizeRequest(auth.Request{Operation: auth.ListKeys}), func(result member.Reply) { reply = &result })
		node.ScheduleFlush()
	}
	hasReply := func() bool { return reply != nil }

	c.withholdEntries(getSeats(node))
	id := leader.CreateKeys(keyid.Ed25519, 1)[0].ID
	startList()
	require.False(t, c.RunUntil(heartbeatInterval, hasReply))
	c.Intercept = nil
	c.WaitUntil(recoveryTimeout, "the list of the lagging member", hasReply)
	require.NoError(t, reply.Err)
	_, err := node.Ring.FindKey(id)
	require.NoError(t, err)

	c.IsolateSeats(getSeats(node))
	c.AdvanceTime(2 * time.Second)
	startList()
	c.WaitUntil(2*time.Second, "the refusal of the isolated member", hasReply)
	require.Equal(t, apierror.NoQuorum, apierror.GetCode(reply.Err), reply.Err)
}

func TestFalseDeclareIntactHidesNoKeyOrLabel(t *testing.T) {
	c := startUncheckedCluster(t)
	stale, restored := c.Nodes[0], c.Nodes[3]
	killNodes(c.Nodes[:3]...)
	snapshot := restored.Disk.Clone()
	c.waitForLeader(c.Nodes[3:]...).RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Label: "user"}))
	killNodes(c.Nodes[:]...)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	c.declareIntact(restored)
	c.WaitUntil(recoveryTimeout, "4 members to sign", func() bool { return stale.Ring.IsServing() && restored.Ring.IsServing() })

	var list member.Reply
	stale.Member.Submit(context.Background(), c.AuthorizeRequest(auth.Request{Operation: auth.ListKeys}), func(result member.Reply) { list = result })
	replies := []*member.Reply{&list, c.startLookup(stale, "user"), c.startLookup(restored, "user")}
	c.AdvanceTime(10 * time.Second)
	for index, reply := range replies {
		assert.True(t, apierror.GetCode(reply.Err).IsRetryable(), "reply %d: %+v", index, reply)
	}
}
