package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
)

// FuzzReadPointer stores any content under a valid checksum. Only the signed summary may verify, and only existing chunks may count as intact.
func FuzzReadPointer(f *testing.F) {
	signer := newFixture(f, createDisk(f))
	signer.signNewName()
	signed, err := ReadPointer(signer.chunks, PointerName)
	require.NoError(f, err)
	f.Add(codec.Marshal(signed))
	for _, mutation := range codectest.ListMutations(codec.Marshal(signed)) {
		f.Add(mutation.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		const name = ArchivePrefix + "fuzzed"
		require.NoError(t, signer.chunks.WritePointer(name, data))
		state, verifyErr := ReadPointedState(signer.chunks, name, roster.Scope{}, roster.Key{}, new(buildRoster()), nil)
		pointer, err := ReadPointer(signer.chunks, name)
		if err != nil {
			require.Error(t, verifyErr)
			return
		}
		require.NotNil(t, pointer, "a file with a valid checksum counts as damaged")
		fault := pointer.FindFault(signer.chunks)
		if verifyErr == nil {
			require.Equal(t, signed.Summary, pointer.Summary)
			require.Equal(t, signer.state.Index, state.Index)
			require.NotEqual(t, recovery.SnapshotLacksChunks, fault)
		}
		if _, err := signer.chunks.ReadChunk(pointer.Summary.GetRoot()); err != nil {
			require.Equal(t, recovery.SnapshotLacksChunks, fault)
		}
		if pointer.Summary == signed.Summary && len(pointer.Links) == 0 && string(codec.Marshal(pointer.Signatures)) == string(codec.Marshal(signed.Signatures)) {
			require.NoError(t, verifyErr)
		}
	})
}
