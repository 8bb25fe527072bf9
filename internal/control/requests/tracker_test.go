package requests

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

const shardSize = 1024

var credentialKey = exchangetest.DeriveKey("credential")

// newView returns a live group whose log has a topology and no shard.
func newView(t *testing.T) *View {
	g := exchangetest.NewGroup(t, roster.Scope{ClusterID: "cluster"})
	document := &topology.Topology{
		ClusterID: "cluster", Version: 1, Settings: topology.NewSettings(), Groups: make([]topology.Group, 1),
		Credentials: []topology.Credential{{ID: "client", PublicKey: roster.GetPublicKey(credentialKey), Roles: topology.AllRoles}},
	}
	for node := range document.GetNodeCount() {
		*document.GetMember(node) = topology.Member{PeerAddress: "peer.invalid:1", APIAddress: "api.invalid:1"}
	}
	signed, err := topology.Sign(document, g.OperatorKey)
	require.NoError(t, err)
	require.Empty(t, g.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Topology: signed.Document}}), [32]byte{}).Errors)
	return &View{State: g.State, Topology: document, Live: seat.Full, Intact: seat.Full, SendCommand: func(*groupstate.Command) {}}
}

func newCreation(number, keyCount int) *auth.Request {
	request := &auth.Request{
		Operation: auth.CreateKey, RequestID: fmt.Sprint(number), HomeGroup: new(uint16), Scheme: keyid.Ed25519, Count: uint32(keyCount), ExpiresAtMS: 1000,
	}
	request.Sign("cluster", "client", credentialKey)
	return request
}

func TestBacklogLimitsCreations(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount, spareCount int
		// delay precedes each request.
		delay    time.Duration
		expected int
	}{
		"a burst":                             {keyCount: 1, spareCount: shardSize, expected: 256},
		"a slow log":                          {keyCount: 1, spareCount: shardSize, delay: time.Second, expected: 19},
		"an election of 3 s at 25 per second": {keyCount: 1, spareCount: shardSize, delay: 40 * time.Millisecond, expected: 87},
		"whole shards, without spare keys":    {keyCount: shardSize, expected: 3},
		"whole shards, with 2 spare ones":     {keyCount: shardSize, spareCount: 2 * shardSize, expected: 5},
		"whole shards, and a slow log":        {keyCount: shardSize, delay: time.Second, expected: 3},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker Tracker
			var refusal error
			view := newView(t)
			view.State.Shards = []*groupstate.Shard{{Curve: curve.Ed25519, SlotCount: test.spareCount}}
			for number := 0; refusal == nil; number++ {
				view.Now += test.delay
				tracker.Submit(t.Context(), view, newCreation(number, test.keyCount), func(reply Reply) { refusal = reply.Err })
			}
			require.Equal(t, apierror.Overloaded, apierror.GetCode(refusal))
			require.Len(t, tracker.requests, test.expected)
			tracker.Submit(t.Context(), view, newCreation(0, test.keyCount), func(Reply) { t.Error("the copy of a pending creation was refused") })
		})
	}
}

func TestRequestEndsWithFourAcknowledgementsOrATimeout(t *testing.T) {
	three, four := seat.NewSet(0, 1, 2), seat.NewSet(0, 1, 2, 3)
	for name, test := range map[string]struct {
		live, settled seat.Set
		elapsed       time.Duration
		expected      apierror.Code
	}{
		"4 have applied the rejection": {live: seat.Full, settled: four, expected: apierror.NoCapacity},
		"3 have applied it":            {live: seat.Full, settled: three, elapsed: requestTimeout},
		"3, until the timeout":         {live: seat.Full, settled: three, elapsed: requestTimeout + 1, expected: apierror.Unavailable},
		"briefly without a quorum":     {live: three, elapsed: noQuorumTimeout},
		"without a quorum":             {live: three, elapsed: noQuorumTimeout + 1, expected: apierror.NoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker Tracker
			var code apierror.Code
			view := newView(t)
			view.SendCommand = func(command *groupstate.Command) {
				view.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{*command}), [32]byte{})
			}
			tracker.Submit(t.Context(), view, newCreation(0, 1), func(reply Reply) { code = apierror.GetCode(reply.Err) })
			tracker.Advance(view)
			for i := range test.settled.All() {
				view.SettledIndexes[i] = view.State.Index
			}
			view.Live, view.Now = test.live, test.elapsed
			tracker.Advance(view)
			require.Equal(t, test.expected, code)
		})
	}
}

func TestRequestedRefreshIsDemandedOnlyAfterTheRenewalTime(t *testing.T) {
	view, pending, demandCount := newView(t), &pendingRequest{}, 0
	view.State.Shards, view.State.RefreshRequestIndex = []*groupstate.Shard{{Urgency: groupstate.UrgencyRequested}}, 1
	view.HasLeader, view.RenewalTime, view.SendDemand = true, 10*time.Second, func(*refresh.Demand) { demandCount++ }
	view.FilterHolders = func(seats seat.Set, _ uint32) seat.Set { return seats }
	for expected, elapsed := range []time.Duration{view.RenewalTime + rotationWait, view.RenewalTime + rotationWait + 1} {
		view.Now = elapsed
		require.False(t, pending.advanceHealing(view, &groupstate.Outcome{Index: 1, Slots: make([]groupstate.SlotRange, 1)}))
		require.Equal(t, expected, demandCount)
	}
}

func TestCreationGetsNoAnswerFromALogOfAnEarlierFormat(t *testing.T) {
	var tracker Tracker
	view := newView(t)
	view.State.Format = 3
	tracker.Submit(t.Context(), view, newCreation(0, 1).WithStepOptions(auth.StepOptions{IsQuery: true}), func(reply Reply) { require.True(t, reply.Flags.IsOpen) })
	tracker.Advance(view)
	require.False(t, tracker.IsEmpty())
	view.State.Format = groupstate.FormatVersion
	tracker.Advance(view)
	require.True(t, tracker.IsEmpty())
}

func TestCreationWithTwoNamesIsRefusedOnlyBeforeItsFirstStep(t *testing.T) {
	var tracker Tracker
	view := newView(t)
	view.State.Shards = []*groupstate.Shard{{Curve: curve.Ed25519, SlotCount: shardSize}}
	for number := range maxCreationBacklog {
		tracker.Submit(t.Context(), view, newCreation(number, 1), func(Reply) { t.Error("a creation within the limit was refused") })
	}
	creation := &auth.Request{Operation: auth.CreateKey, RequestID: "signup", Label: "user", Scheme: keyid.Ed25519, Count: 1, ExpiresAtMS: 1000}
	creation.Sign("cluster", "client", credentialKey)
	var refusal error
	tracker.Submit(t.Context(), view, creation.WithStepOptions(auth.StepOptions{Names: auth.LabelOnly, IsQuery: true}), func(reply Reply) { refusal = reply.Err })
	require.Equal(t, apierror.Overloaded, apierror.GetCode(refusal))
	tracker.Submit(t.Context(), view, creation.WithStepOptions(auth.StepOptions{IDStep: 1}), func(Reply) { t.Error("the last step was refused") })
}
