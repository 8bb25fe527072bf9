package groupstate_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// A leader can replace the entry that a member has prefetched.
func TestPrefetchOfAnyEntryChangesNoOutcome(t *testing.T) {
	f := newFixture(t, testScope)
	record := f.RequireRecord(f.State.GetKeygenSubject(curve.Ed25519, 32), seat.Full)
	var commands, forgeries []groupstate.Command
	for i := range 40 {
		owner := exchangetest.DeriveKey("owner", i)
		command := f.buildRequest(auth.Request{
			Operation: auth.CreateKey, HomeGroup: new(uint16(0)), Scheme: keyid.Ed25519, Count: 1, Owner: auth.Owner(owner[ed25519.SeedSize:]), OwnerType: auth.OwnerEd25519,
		})
		forged := *command.Request
		require.NoError(t, command.Request.SignAsNewOwner(testScope.ClusterID, owner))
		require.NoError(t, forged.SignAsNewOwner(testScope.ClusterID, exchangetest.DeriveKey("other")))
		if forgery := (groupstate.Command{Request: &forged}); i%2 == 0 {
			commands, forgeries = append(commands, command), append(forgeries, forgery)
		} else {
			commands, forgeries = append(commands, forgery), append(forgeries, command)
		}
	}
	data, expected := groupstate.EncodeEntry(record, commands), f.cloneState(t)
	require.Len(t, expected.ApplyEntry(data, [32]byte{}).KeyChanges, len(commands)/2)
	reversed, unknownCurve := *record, *record
	reversed.KeyVector, unknownCurve.Plan.Subject.Curve, unknownCurve.KeyVector = slices.Concat(record.KeyVector[32:], record.KeyVector[:32]), 9, nil
	for i, prefetched := range [][]byte{data, groupstate.EncodeEntry(&reversed, forgeries), groupstate.EncodeEntry(&unknownCurve, commands), data[:len(data)-1]} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			state := f.cloneState(t)
			state.PrefetchEntry(func() []byte { return prefetched })
			state.PrefetchEntry(func() []byte { panic("the index was prefetched before") })
			state.PrefetchRequest(forgeries[1].Request)
			state.ApplyEntry(data, [32]byte{})
			require.Equal(t, codec.Marshal(expected), codec.Marshal(state))
		})
	}
}
