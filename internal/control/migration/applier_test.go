package migration_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

var barrier = groupstate.EncodeEntry(nil, nil)

// newRotation returns the applier of an empty log, and a valid entry of format 4 that rotates a member key.
func newRotation() (*migration.Applier, []byte) {
	key := exchangetest.DeriveKey("member")
	var genesis roster.Roster
	genesis.Keys[0] = roster.GetPublicKey(key)
	rotation := &format4.Rotation{NewKey: roster.Key{1}}
	digest := rotation.ComputeDigest(roster.Scope{}, [32]byte{})
	rotation.Signature = ed25519.Sign(key, digest[:])
	return migration.New(roster.Scope{}, genesis, roster.Key{}), codec.Marshal(format4.Entry{Format: 4, Commands: []format4.Command{{Rotation: rotation}}})
}

func TestEntryOfAnEarlierFormatAppliesOnlyBeforeTheBarrier(t *testing.T) {
	for _, isPastBarrier := range []bool{false, true} {
		applier, entry := newRotation()
		state := applier.State
		// A vote and a page compute the roster before the state has reached the barrier.
		forecast := applier.AdvanceRoster(state.Roster, entry, [32]byte{}, isPastBarrier)
		if isPastBarrier {
			applier.ApplyEntry(barrier, [32]byte{})
		}
		effects := applier.ApplyEntry(entry, [32]byte{})
		require.Equal(t, isPastBarrier, len(effects.Errors) > 0)
		require.Equal(t, isPastBarrier, state.Roster.Version == 0)
		require.Equal(t, isPastBarrier, state.HasCurrentFormat())
		require.Equal(t, forecast, state.Roster)
	}
}

func TestMalformedEntryIsNoBarrier(t *testing.T) {
	applier, _ := newRotation()
	for _, entry := range [][]byte{nil, {0xff}, codec.Marshal(map[int]any{1: groupstate.EntryFormat, 3: "text"}), codec.Marshal(map[int]any{1: groupstate.FormatVersion + 1})} {
		applier.ApplyEntry(entry, [32]byte{})
		require.False(t, applier.State.HasCurrentFormat())
	}
}

func TestSnapshotOfALaterFormatIsRefused(t *testing.T) {
	_, err := migration.ListChunks(codec.Marshal(map[int]any{1: groupstate.FormatVersion + 1}))
	require.ErrorIs(t, err, release.ErrUnknownFormat)
}

// Members of an earlier release applied a corrupt leader's entry of format 5 as an empty one.
func TestBarrierFromBeforeTheUpgradeHidesNoEntry(t *testing.T) {
	replayLog := func(upgradeIndex uint64) uint64 {
		applier, entry := newRotation()
		applier.UpgradeIndex = upgradeIndex
		applier.ApplyEntry(barrier, [32]byte{})
		applier.ApplyEntry(entry, [32]byte{})
		return applier.State.Roster.Version
	}
	require.EqualValues(t, 1, replayLog(1))
	testenv.ExpectFailure(t, "A false barrier strands a member that was absent", func(t require.TestingT) { require.EqualValues(t, 1, replayLog(0)) })
}
