package groupstate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// buildNamedStep returns the first step of a creation. An empty requestID names no key.
func (f *fixture) buildNamedStep(requestID, label string, nextGroup uint16) groupstate.Command {
	if requestID == "" {
		requestID = auth.GeneratedIDPrefix + label
	}
	route := &auth.Route{BatchSize: 1, NextGroup: nextGroup}
	return f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, RequestID: requestID, Label: label, Route: route})
}

func applyCommands(t *testing.T, state *groupstate.State, format int, commands ...groupstate.Command) {
	t.Helper()
	if format < 4 {
		exchangetest.ApplyEarlierEntry(t, state, format, commands...)
	} else {
		require.Empty(t, state.ApplyEntry(groupstate.EncodeEntry(nil, commands), [32]byte{}).Errors)
	}
}

func (f *fixture) findKeyID(state *groupstate.State, requestID, label string) keyid.ID {
	f.t.Helper()
	outcome := state.FindOutcome(f.buildNamedStep(requestID, label, 0).Request)
	require.NotNil(f.t, outcome, "request ID %q, label %q", requestID, label)
	require.NotEmpty(f.t, outcome.Slots)
	return state.ListKeys(outcome)[0].ID
}

func (f *fixture) importBranch(branch *groupstate.State, sharedIndex uint64) {
	order, _ := branch.ExportKeys(sharedIndex)
	f.importKeys(order)
}

func TestImportRestoresMoreThan8192Names(t *testing.T) {
	f := newFixture(t, testScope)
	for range 5 {
		f.CommitRecord(f.RequireRecord(f.State.GetKeygenSubject(curve.Ed25519, 1024), seat.Full))
	}
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	const userCount = 4100
	for user := range userCount {
		applyCommands(t, discarded, groupstate.FormatVersion, f.buildNamedStep(fmt.Sprint("signup-", user), fmt.Sprint("user-", user), 0))
	}
	require.Greater(t, len(discarded.Placements), codec.MaxElementCount)
	f.importBranch(discarded, sharedIndex)
	for user := range userCount {
		requestID, label := fmt.Sprint("signup-", user), fmt.Sprint("user-", user)
		require.Equal(t, f.findKeyID(discarded, requestID, label), f.findKeyID(f.State, requestID, label))
	}
	require.Equal(t, discarded.CountFreeSlots(curve.Ed25519), f.State.CountFreeSlots(curve.Ed25519))
}

func TestImportedRouteLeadsNoNameAwayFromItsKey(t *testing.T) {
	f := newFixture(t, testScope)
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	applyCommands(t, discarded, groupstate.FormatVersion, f.buildNamedStep("", "user", 1))
	f.requireCommands(f.buildNamedStep("", "user", 0))
	expected := f.findKeyID(f.State, "", "user")
	f.importBranch(discarded, sharedIndex)
	require.Equal(t, expected, f.findKeyID(f.State, "", "user"))
}

func TestImportReportsWhatItCannotRestore(t *testing.T) {
	f := newFixture(t, testScope)
	f.AddShard(curve.Ed25519)
	discarded, sharedIndex := f.cloneState(t), f.State.Index
	applyCommands(t, discarded, 2, f.buildNamedStep("untweaked", "", 0))
	applyCommands(t, f.State, 2, f.buildNamedStep("other", "", 0))
	applyCommands(t, discarded, groupstate.FormatVersion, f.buildNamedStep("", "deleted", 0), f.buildNamedStep("signup", "repeated", 0))
	f.requireCommands(f.buildNamedStep("", "deleted", 0), f.buildNamedStep("", "filler", 0), f.buildNamedStep("", "repeated", 0), f.buildNamedStep("signup", "second", 0))
	deleted := f.findKeyID(f.State, "", "deleted")
	f.State.Shards[deleted.Shard].Slots[deleted.Slot].State = keyring.KeyDeleted

	f.importBranch(discarded, sharedIndex)
	require.Equal(t, []groupstate.ImportFailure{
		{FirstPosition: 0, Count: 1, Reason: groupstate.ImportIsReassigned},
		{FirstPosition: 1, Count: 1, Reason: groupstate.ImportIsDeleted},
		{FirstPosition: 2, Count: 1, Reason: groupstate.ImportHasNameConflict},
	}, f.State.ImportReport.Failures)
	require.Equal(t, 3, f.State.ImportReport.FailedKeyCount)
	require.Equal(t, 1, f.State.ImportReport.RouteConflictCount)
	require.Nil(t, f.State.FindOutcome(f.buildNamedStep("untweaked", "", 0).Request))

	f.importBranch(newFixture(t, testScope).State, 0)
	require.Equal(t, []groupstate.ImportFailure{{Count: 1, Reason: groupstate.ImportLacksShard}}, f.State.ImportReport.Failures)
}

func TestImportRestoresARequestIDOfFormat1AfterAChangeOfOwner(t *testing.T) {
	repeatCreation := func(changesOwner bool) *apierror.Error {
		f := newFixture(t, testScope)
		discarded, sharedIndex := f.cloneState(t), f.State.Index
		applyCommands(t, discarded, 1, f.buildNamedStep("lost", "", 0))
		keyID := discarded.GetShardKeys(0).GetKey(1).ID
		if changesOwner {
			applyCommands(t, discarded, 1, f.buildRequest(auth.Request{Operation: auth.SetOwner, KeyID: keyID, Owner: f.encodeOwners("", "phone")}))
		}
		f.importBranch(discarded, sharedIndex)
		return f.State.FindDecision(f.buildNamedStep("lost", "", 0).Request).Err
	}
	require.Nil(t, repeatCreation(false))
	require.Nil(t, repeatCreation(true))
}

func TestImportedRequestIDOfFormat1KeepsItsFirstOwner(t *testing.T) {
	f := newFixture(t, testScope)
	discarded, sharedIndex, owner := f.cloneState(t), f.State.Index, f.encodeOwners("", "phone")
	applyCommands(t, discarded, 1, f.buildNamedStep("lost", "", 0))
	keyID := discarded.GetShardKeys(0).GetKey(1).ID
	applyCommands(t, discarded, 1, f.buildRequest(auth.Request{Operation: auth.SetOwner, KeyID: keyID, Owner: owner}))
	f.importBranch(discarded, sharedIndex)
	repetition := f.buildNamedStep("lost", "", 0).Request
	repetition.Owner = owner
	require.NotNil(t, f.State.FindDecision(repetition).Err)
	f.requireCommands(f.buildNamedStep("lost", "alice", 0))
	require.Equal(t, keyID, f.findKeyID(f.State, "", "alice"))
}

func TestImportNamesEachOfManySeparateFailures(t *testing.T) {
	f := newFixture(t, testScope)
	for range 3 {
		f.CommitRecord(f.RequireRecord(f.State.GetKeygenSubject(curve.Ed25519, 1024), seat.Full))
		f.requireCommands(f.buildRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 700}))
	}
	discarded := f.cloneState(t)
	for _, shard := range f.State.Shards {
		for index := 0; index < len(shard.Slots); index += 2 {
			shard.Slots[index].State = keyring.KeyDeleted
		}
	}
	countNamedKeys := func(state *groupstate.State) (keyCount int) {
		var report groupstate.ImportReport
		require.NoError(t, codec.UnmarshalTrusted([]byte(state.EncodeImportReport()), &report))
		for _, failure := range report.Failures {
			keyCount += failure.Count
		}
		return keyCount
	}
	f.importBranch(discarded, 0)
	require.Greater(t, f.State.ImportReport.FailedKeyCount, 1024)
	for _, state := range []*groupstate.State{f.State, f.cloneState(t)} {
		require.Equal(t, state.ImportReport.FailedKeyCount, countNamedKeys(state))
	}
	f.requireCommands(f.buildTopology(func(group *topology.Group) { group.KeyImport = nil }))
	require.Zero(t, countNamedKeys(f.State))
}
