package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func (f *fixture) signBarrier(signers seat.Set) (signatures roster.Signatures) {
	for i := range signers.All() {
		signatures[i] = f.Members[i].SignAsMember(groupstate.ComputeBarrierDigest(f.State.Scope, &f.State.Roster))
	}
	return signatures
}

func (f *fixture) crossBarrier() {
	f.t.Helper()
	require.Empty(f.t, f.State.ApplyEntry(groupstate.EncodeBarrier(f.signBarrier(quorum)), [32]byte{}).Errors)
	require.True(f.t, f.State.HasLatestRules())
	require.Equal(f.t, codec.Marshal(f.State), codec.Marshal(f.cloneState(f.t)))
}

// A release of format 5 leaves the roster as it is, so no certificate of the barrier is valid for it.
func TestBarrierRaisesTheRosterVersionOnce(t *testing.T) {
	f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
	require.False(t, f.cloneState(t).HasLatestRules())
	before := f.State.Roster
	forecast := f.State.AdvanceRoster(before, groupstate.EncodeBarrier(f.signBarrier(quorum)), [32]byte{})
	f.crossBarrier()
	require.Equal(t, forecast, f.State.Roster)
	require.Equal(t, forecast, f.cloneState(t).Roster)
	require.Equal(t, before.Keys, forecast.Keys)
	require.NotEqual(t, before.ComputeDigest(), forecast.ComputeDigest())

	require.NotEmpty(t, f.State.ApplyEntry(groupstate.EncodeBarrier(f.signBarrier(quorum)), [32]byte{}).Errors)
	require.Equal(t, forecast, f.State.Roster)
}

// A corrupt leader can log each of these under a release of format 5, which applies it as an empty entry.
func TestBarrierWithoutFourSignaturesOfThePresentRosterHasNoEffect(t *testing.T) {
	f := newFixtureOfFormat(t, testScope, groupstate.EntryFormat)
	outdated := f.signBarrier(quorum)
	f.rotateKey(6)
	forged := f.signBarrier(quorum)
	forged[3] = forged[2]
	for name, data := range map[string][]byte{
		"no signature":     groupstate.EncodeBarrier(roster.Signatures{}),
		"3 signatures":     groupstate.EncodeBarrier(f.signBarrier(quorum.Without(0))),
		"forged signature": groupstate.EncodeBarrier(forged),
		"earlier roster":   groupstate.EncodeBarrier(outdated),
		"commands":         codec.Marshal(groupstate.Entry{Format: groupstate.FormatVersion, Commands: []groupstate.Command{f.buildRotation(0, roster.Key{1})}}),
	} {
		expected := f.cloneState(t)
		expected.Index++
		require.Equal(t, expected.Roster, f.State.AdvanceRoster(f.State.Roster, data, [32]byte{}), name)
		require.NotEmpty(t, f.State.ApplyEntry(data, [32]byte{}).Errors, name)
		require.Equal(t, codec.Marshal(expected), codec.Marshal(f.State), name)
	}
}
