package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

// discardRefreshes runs change and 2 refreshes of shard 0, and then resets the state, but not the shares.
func (f *fixture) discardRefreshes(change func()) {
	surviving, clockMS := f.cloneState(f.t), f.ClockMS
	change()
	for range 2 {
		f.CommitRecord(f.RequireRecord(f.State.GetSubject(0), seat.Full))
	}
	f.State, f.ClockMS = surviving, clockMS
}

func (f *fixture) buildShareClaim(holder seat.Index, changes ...func(*groupstate.ShareClaim)) groupstate.Command {
	stored := f.Members[holder].Shards[0]
	claim, err := f.State.NewShareClaim(holder, 0, stored.Epoch, stored.Shares)
	require.NoError(f.t, err)
	for _, change := range changes {
		change(claim)
	}
	claim.Signature = f.Members[holder].SignAsMember(claim.ComputeDigest(f.State.Scope))
	return groupstate.Command{ShareClaim: claim}
}

func (f *fixture) applyShareClaims(holders ...seat.Index) {
	for _, holder := range holders {
		f.requireCommands(f.buildShareClaim(holder))
		f.State = f.cloneState(f.t)
	}
}

func TestShareClaimsKeepTheErasuresOfBothBranches(t *testing.T) {
	for _, isDeletionLost := range []bool{true, false} {
		f := newFixture(t, testScope)
		deleteKey := func() {
			f.requireCommands(f.buildDeletion(f.keyID))
			f.runTicks(2*day, seat.Full)
		}
		if isDeletionLost {
			f.discardRefreshes(deleteKey)
		} else {
			f.discardRefreshes(func() {})
			deleteKey()
		}
		f.applyShareClaims(0, 1, 2, 3)
		shard := f.State.Shards[0]
		require.EqualValues(t, 3, shard.Epoch)
		require.Equal(t, keyring.KeyDeleted, f.getKey().State)
		require.Zero(t, f.State.CountFreeSlots(shard.Curve))
		f.CommitRecord(f.RequireRecord(f.State.GetSubject(0), seat.Full))
		require.NoError(t, sharingtest.VerifyShares(shard.Curve, f.GetShares(0), shard.PublicKeys, 0))
	}
}

func TestFalseShareClaimNeitherCompletesNorBlocksAQuorum(t *testing.T) {
	for name, change := range map[string]func(*groupstate.ShareClaim){
		"other epoch":      func(claim *groupstate.ShareClaim) { claim.Epoch++ },
		"present epoch":    func(claim *groupstate.ShareClaim) { claim.Epoch = 1 },
		"erased slot":      func(claim *groupstate.ShareClaim) { claim.ErasedSlots[0] = 1 },
		"no bitmap":        func(claim *groupstate.ShareClaim) { claim.ErasedSlots = nil },
		"other checksum":   func(claim *groupstate.ShareClaim) { claim.Checksum[1]++ },
		"other seat":       func(claim *groupstate.ShareClaim) { claim.Seat = 5 },
		"invalid seat":     func(claim *groupstate.ShareClaim) { claim.Seat = 200 },
		"unknown shard":    func(claim *groupstate.ShareClaim) { claim.Subject.Shard = 1 },
		"other slot count": func(claim *groupstate.ShareClaim) { claim.Subject.SlotCount = 8 },
	} {
		f := newFixture(t, testScope)
		f.discardRefreshes(func() {})
		f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{f.buildShareClaim(0, change)}), [32]byte{})
		f.applyShareClaims(1, 2, 3)
		require.EqualValues(t, 1, f.State.Shards[0].Epoch, name)
		f.applyShareClaims(4)
		require.EqualValues(t, 3, f.State.Shards[0].Epoch, name)
	}
}

func TestShareClaimCountsOnlyForItsSubject(t *testing.T) {
	f := newFixture(t, testScope)
	f.discardRefreshes(func() {})
	f.applyShareClaims(0, 1, 2)
	withheld := f.buildShareClaim(3)
	f.rotateKey(6)
	require.Error(t, f.requireNoEffect(nil, withheld))
	f.applyShareClaims(3)
	require.EqualValues(t, 1, f.State.Shards[0].Epoch)
}
