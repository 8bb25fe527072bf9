package groupstate_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

const importShard = 1

var accountOrigin = auth.ImportOrigin{Depth: 3, ParentFingerprint: [4]byte{1, 2, 3, 4}, ChildIndex: 1 << 31}

// runOnFormats runs test before and after the barrier. isLatest is true for the rules of groupstate.FormatVersion.
func runOnFormats(t *testing.T, test func(t *testing.T, f *fixture, isLatest bool)) {
	for name, isLatest := range map[string]bool{"format 5": false, "format 6": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
			if isLatest {
				f.crossBarrier()
			}
			test(t, f, isLatest)
		})
	}
}

func (f *fixture) addImportShard() {
	f.topology.Credentials[0].AddRole(topology.RoleImport)
	f.requireCommands(f.buildTopology(func(*topology.Group) {}))
	f.CommitRecord(f.RequireRecord(f.State.GetImportSubject(curve.Secp256k1, 32), seat.Full))
}

func (f *fixture) reserveSlot() {
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.ReserveImport, Scheme: keyid.BIP340, Count: 1, Recipient: bytes.Repeat([]byte{9}, 32)}))
}

// buildImport imports one fixed key into slot 0 of importShard.
func (f *fixture) buildImport(origin auth.ImportOrigin) groupstate.Command {
	slotKey, err := sharingtest.InterpolateSecret(curve.Secp256k1, f.GetShares(importShard), quorum, 0)
	require.NoError(f.t, err)
	tweak := new(curve.Scalar).SetUint64(curve.Secp256k1, 7)
	privateKey := new(curve.Scalar).Add(slotKey, tweak)
	request := auth.Request{
		Operation: auth.CreateKey, Scheme: keyid.BIP340, Count: 1, Label: "wallet", RequestID: auth.GeneratedIDPrefix + "wallet", CredentialID: "client", Route: &auth.Route{BatchSize: 1},
		Import: &auth.Import{
			PublicKey: new(curve.Point).MultiplyBase(privateKey).Encode(), ChainCode: bytes.Repeat([]byte{5}, 32), Shard: importShard, Tweak: new(tweak.Encode())[:], Origin: origin,
		},
	}
	request.ProveImport(testScope.ClusterID, privateKey)
	return f.buildRequest(request)
}

func TestUnusedImportSlotsPostponeNoErasure(t *testing.T) {
	runOnFormats(t, func(t *testing.T, f *fixture, isLatest bool) {
		f.addImportShard()
		f.requireCommands(f.buildDeletion(f.keyID))
		for range 6 {
			f.reserveSlot()
			f.advanceClocks(day.Milliseconds() / 2)
			f.requireCommands(f.buildTick(seat.Full))
		}
		require.Equal(t, keyring.KeyDeleted, f.getKey().State)
		require.Equal(t, isLatest, len(f.State.Shards[0].ErasureEpochs) == 1, "the deleted key")
		require.Equal(t, isLatest, len(f.State.Shards[importShard].ErasureEpochs) == 5, "the unused slots before the last tick")
	})
}

func TestUnreportedDeletionPostponesOnlyTheErasuresOfItsShard(t *testing.T) {
	runOnFormats(t, func(t *testing.T, f *fixture, isLatest bool) {
		f.addImportShard()
		f.requireCommands(f.buildDeletion(f.keyID))
		f.runTicks(2*day, quorum)
		f.reserveSlot()
		earlierIndex := f.State.Index
		f.runTicks(day, quorum)
		f.requireCommands(f.buildFlaggedTick(five, func(report *groupstate.Report) { report.SettledIndex = earlierIndex }))
		require.Equal(t, isLatest, len(f.State.Shards[0].ErasureEpochs) == 1)
		require.Empty(t, f.State.Shards[importShard].ErasureEpochs)
	})
}

func TestDeletionBeforeTheBarrierStillNeedsFiveReports(t *testing.T) {
	f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
	f.requireCommands(f.buildDeletion(f.keyID))
	earlierIndex := f.State.Index
	f.runTicks(2*day, quorum)
	f.crossBarrier()
	f.requireCommands(f.buildFlaggedTick(five, func(report *groupstate.Report) { report.SettledIndex = earlierIndex }))
	f.requireRefreshErases(0)
	f.requireCommands(f.buildTick(five))
	f.requireRefreshErases(0, 0)
}

func TestImportedKeyKeepsItsOriginInSnapshotsAndRestores(t *testing.T) {
	f := newFixture(t, testScope)
	f.addImportShard()
	f.reserveSlot()
	lost := f.cloneState(t)
	applyCommands(t, lost, groupstate.FormatVersion, f.buildImport(accountOrigin))
	require.Equal(t, bip32.Origin(accountOrigin), lost.GetShardKeys(importShard).GetKey(0).Origin)
	require.Empty(t, f.restoreBranch(lost))
	f.State = f.cloneState(t)
	require.Equal(t, bip32.Origin(accountOrigin), f.State.GetShardKeys(importShard).GetKey(0).Origin)

	for _, origin := range []auth.ImportOrigin{{}, accountOrigin} {
		require.NotNil(t, f.State.FindDecision(f.buildImport(origin).Request).Outcome)
	}
	conflict := f.State.FindDecision(f.buildImport(auth.ImportOrigin{Depth: 2}).Request).Err
	require.Equal(t, apierror.Conflict, conflict.Code)
	require.Contains(t, conflict.Message, "depth 3, parent fingerprint 01020304")
}

func TestCredentialSignsEachFieldOfAnOrigin(t *testing.T) {
	f := newFixture(t, testScope)
	f.addImportShard()
	f.reserveSlot()
	for _, change := range []func(*auth.ImportOrigin){
		func(o *auth.ImportOrigin) { *o = auth.ImportOrigin{} },
		func(o *auth.ImportOrigin) { o.Depth++ },
		func(o *auth.ImportOrigin) { o.ParentFingerprint[3]++ },
		func(o *auth.ImportOrigin) { o.ChildIndex++ },
	} {
		command := f.buildImport(accountOrigin)
		change(&command.Request.Import.Origin)
		require.Error(t, f.requireNoEffect(nil, command))
	}
	require.ErrorContains(t, f.buildImport(auth.ImportOrigin{ChildIndex: 1}).Request.Validate(), "depth above 0")
}

// A corrupt leader could add the key to an entry of a release that ignored it.
func TestFormat5IgnoresAnOriginOfAnyType(t *testing.T) {
	f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
	f.addImportShard()
	f.reserveSlot()
	command := f.buildImport(auth.ImportOrigin{})
	data, encodedImport := groupstate.EncodeEntry(nil, []groupstate.Command{command}), codec.Marshal(command.Request.Import)
	expected := f.cloneState(t)
	require.Empty(t, expected.ApplyEntry(data, [32]byte{}).Errors)
	for _, added := range []map[any]any{{7: accountOrigin}, {7: "text"}, {7: nil}, {7: map[int]int{1: 256}}, {7: 1, "7": accountOrigin}} {
		// The first byte of a short map has its number of pairs.
		altered := slices.Concat([]byte{encodedImport[0] + byte(len(added))}, encodedImport[1:], codec.Marshal(added)[1:])
		actual := f.cloneState(t)
		require.Empty(t, actual.ApplyEntry(bytes.Replace(data, encodedImport, altered, 1), [32]byte{}).Errors, "%v", added)
		require.Equal(t, codec.Marshal(expected), codec.Marshal(actual), "%v", added)
	}
}
