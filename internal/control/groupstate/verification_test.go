package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func TestVerifyAheadChangesNoOutcome(t *testing.T) {
	f := newFixture(t, roster.Scope{ClusterID: "test"})
	encode := func(commands ...groupstate.Command) []byte { return groupstate.EncodeEntry(nil, commands) }
	forged := f.buildRotation(2, roster.Key{1})
	forged.Rotation.Signature[0] ^= 1
	sequences := [][][]byte{
		// The second rotation is valid only because the first is not.
		{encode(forged), encode(f.buildRotation(2, roster.Key{2}))},
		// The second rotation is signed with a retired key.
		{encode(f.buildRotation(2, roster.Key{1})), encode(f.buildRotation(2, roster.Key{2}))},
		{encode(f.buildRotation(2, roster.Key{1}), f.buildRotation(2, roster.Key{2}))},
	}
	for _, data := range f.listEntries() {
		sequences = append(sequences, [][]byte{data})
	}
	for _, entries := range sequences {
		expected, actual := f.cloneState(t), f.cloneState(t)
		actual.VerifyAhead(entries)
		for _, data := range entries {
			require.Equal(t, expected.ApplyEntry(data, [32]byte{}).Errors, actual.ApplyEntry(data, [32]byte{}).Errors)
			require.Equal(t, codec.Marshal(expected), codec.Marshal(actual))
		}
	}
}
