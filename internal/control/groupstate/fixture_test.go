package groupstate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

var (
	testScope     = roster.Scope{ClusterID: "cluster"}
	quorum        = seat.NewSet(0, 1, 2, 3)
	credentialKey = exchangetest.DeriveKey("credential")
)

// fixture is a state with a topology, a tick, one Ed25519 shard and one key.
type fixture struct {
	*exchangetest.Group
	t            testing.TB
	topology     *topology.Topology
	keyID        keyid.ID
	requestCount int
}

func newFixture(t testing.TB, scope roster.Scope) *fixture {
	return newFixtureOfFormat(t, scope, groupstate.FormatVersion)
}

// newFixtureOfFormat takes groupstate.EntryFormat for a log before its barrier.
func newFixtureOfFormat(t testing.TB, scope roster.Scope, format int) *fixture {
	f := &fixture{Group: exchangetest.NewGroup(t, scope), t: t}
	f.State.Format, f.State.Roster.HasLatestRules = format, format == groupstate.FormatVersion
	f.topology = &topology.Topology{
		ClusterID: scope.ClusterID, Settings: topology.NewSettings(), Groups: []topology.Group{{Generation: 1}, {Generation: 2}},
		Credentials: []topology.Credential{{ID: "client", PublicKey: roster.GetPublicKey(credentialKey), Roles: topology.AllRoles}},
	}
	for node := range f.topology.GetNodeCount() {
		*f.topology.GetMember(node) = topology.Member{PeerAddress: "peer.invalid:1", APIAddress: "api.invalid:1"}
	}
	f.requireCommands(f.buildTopology(func(*topology.Group) {}), f.buildTick(seat.Full))
	f.AddShard(curve.Ed25519)
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Group: scope.Group, HomeGroup: &scope.Group, Scheme: keyid.Ed25519, Count: 1}))
	f.keyID = f.getKey().ID
	return f
}

func (f *fixture) getKey() keyring.Key { return f.State.GetShardKeys(0).GetKey(0) }

func (f *fixture) requireCommands(commands ...groupstate.Command) {
	f.t.Helper()
	require.Empty(f.t, f.State.ApplyEntry(groupstate.EncodeEntry(nil, commands), [32]byte{}).Errors)
	clone := f.cloneState(f.t)
	require.Equal(f.t, codec.Marshal(f.State), codec.Marshal(clone), "the previous capture hides a change")
	require.Equal(f.t, clone.GetShardOverview(), f.State.GetShardOverview(), "the previous overview hides a change")
}

// requireNoEffect applies an entry, and returns its first error.
func (f *fixture) requireNoEffect(record *groupstate.Record, commands ...groupstate.Command) error {
	f.t.Helper()
	expected := f.cloneState(f.t)
	expected.Index++
	errs := f.State.ApplyEntry(groupstate.EncodeEntry(record, commands), [32]byte{}).Errors
	require.NotEmpty(f.t, errs)
	require.Equal(f.t, codec.Marshal(expected), codec.Marshal(f.State))
	return errs[0]
}

// requireRejection applies a request, which must be recorded as rejected and change nothing else.
func (f *fixture) requireRejection(code apierror.Code, command groupstate.Command) {
	f.t.Helper()
	expected := f.cloneState(f.t)
	f.requireCommands(command)
	expected.Index, expected.RequestHistories, expected.LaterExpiries = expected.Index+1, f.State.RequestHistories, f.State.LaterExpiries
	require.Equal(f.t, codec.Marshal(expected), codec.Marshal(f.State))
	decision := f.cloneState(f.t).FindDecision(command.Request)
	require.Equal(f.t, f.State.Index, decision.Index)
	require.Equal(f.t, code, decision.Err.Code)
	require.True(f.t, apierror.IsRejected(decision.Err))
}

func (f *fixture) cloneState(t testing.TB) *groupstate.State {
	return exchangetest.CloneState(t, f.State, roster.GetPublicKey(f.OperatorKey))
}

// advanceClocks stands for a time with punctual ticks. Adding to f.ClockMS stands for an outage.
func (f *fixture) advanceClocks(durationMS int64) {
	f.ClockMS += durationMS
	f.State.DelayClockMS += durationMS
}

// runTicks advances the clocks in 20 steps, with a tick from reporters after each.
func (f *fixture) runTicks(duration time.Duration, reporters seat.Set) {
	for range 20 {
		f.advanceClocks(duration.Milliseconds() / 20)
		f.requireCommands(f.buildTick(reporters))
	}
}

func (f *fixture) buildTopology(change func(*topology.Group)) groupstate.Command {
	f.topology = f.topology.Clone()
	f.topology.Version++
	change(&f.topology.Groups[f.State.Scope.Group])
	signed, err := topology.Sign(f.topology, f.OperatorKey)
	require.NoError(f.t, err)
	return groupstate.Command{Topology: signed.Document}
}

func (f *fixture) buildReport(reporter seat.Index, clockMS int64) groupstate.Report {
	report := groupstate.Report{Seat: reporter, TickIndex: f.State.TickIndex, SettledIndex: f.State.Index, ClockMS: clockMS}
	report.Signature = f.Members[reporter].SignAsMember(report.ComputeDigest(f.State.Scope))
	return report
}

func (f *fixture) buildTick(reporters seat.Set) (command groupstate.Command) {
	for i := range reporters.All() {
		command.Tick = append(command.Tick, f.buildReport(i, f.ClockMS))
	}
	return command
}

func (f *fixture) buildRequest(request auth.Request) groupstate.Command {
	if f.requestCount++; request.RequestID == "" {
		request.RequestID = fmt.Sprint("request-", f.requestCount)
	}
	request.ExpiresAtMS = f.ClockMS + time.Minute.Milliseconds()
	request.Sign(f.State.Scope.ClusterID, "client", credentialKey)
	return groupstate.Command{Request: &request}
}

func (f *fixture) buildRotation(index seat.Index, newKey roster.Key) groupstate.Command {
	rotation := &groupstate.Rotation{Seat: index, NewKey: newKey}
	rotation.Signature = f.Members[index].SignAsMember(rotation.ComputeDigest(f.State.Scope, f.State.KeyAnchors[index]))
	return groupstate.Command{Rotation: rotation}
}

func (f *fixture) rotateKey(index seat.Index) {
	next := exchangetest.DeriveKey("rotation", f.State.Index)
	f.requireCommands(f.buildRotation(index, roster.GetPublicKey(next)))
	f.Members[index].Key = next
}

func (f *fixture) buildRejoin(index seat.Index) groupstate.Command {
	rejoin := &groupstate.Rejoin{Seat: index, Incarnation: f.State.Seats[index].Incarnation, Nonce: [16]byte{1, byte(f.State.Index)}}
	rejoin.Signature = f.Members[index].SignAsMember(rejoin.ComputeDigest(f.State.Scope, f.State.Seats[index].RejoinNonce))
	return groupstate.Command{Rejoin: rejoin}
}

// buildFence signs with the member's present key.
func (f *fixture) buildFence(index seat.Index, supersedingKey roster.Key) groupstate.Command {
	fence := &groupstate.Fence{Seat: index, Key: roster.GetPublicKey(f.Members[index].Key), SupersedingKey: supersedingKey}
	fence.Signature = f.Members[index].SignAsMember(fence.ComputeDigest(f.State.Scope))
	return groupstate.Command{Fence: fence}
}

func (f *fixture) buildRepaired(index seat.Index) groupstate.Command {
	shard := f.State.Shards[0]
	repaired := &groupstate.Repaired{Seat: index, Epoch: shard.Epoch, Revision: shard.Revision, UpdateKey: upke.GenerateKey().GetPublicKey()}
	repaired.Signature = f.Members[index].SignAsMember(repaired.ComputeDigest(f.State.Scope))
	return groupstate.Command{Repaired: repaired}
}

// listEntries returns one valid next entry of each kind.
func (f *fixture) listEntries() map[string][]byte {
	entries := map[string][]byte{
		"refresh": groupstate.EncodeEntry(f.RequireRecord(f.State.GetSubject(0), quorum), nil),
		"keygen":  groupstate.EncodeEntry(f.RequireRecord(f.GetKeygenSubject(curve.Secp256k1), seat.Full), nil),
	}
	for name, command := range map[string]groupstate.Command{
		"topology": f.buildTopology(func(group *topology.Group) {
			group.Members[6].Replacement = topology.Replacement{Serial: 1, MemberKey: roster.Key{1}}
		}),
		"tick":     f.buildTick(quorum),
		"create":   f.buildRequest(auth.Request{Operation: auth.CreateKey, Group: f.State.Scope.Group, Scheme: keyid.Ed25519, Count: 2}),
		"deletion": f.buildRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: f.keyID, DeletionDelayMS: auth.MinDeletionDelay.Milliseconds()}),
		"rotation": f.buildRotation(1, roster.Key{2}),
		"rejoin":   f.buildRejoin(2),
		"freeze":   f.buildFence(3, f.State.Roster.Keys[3]),
		"repaired": f.buildRepaired(4),
	} {
		entries[name] = groupstate.EncodeEntry(nil, []groupstate.Command{command})
	}
	return entries
}
