package keyid_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

var (
	publicKey = bytes.Repeat([]byte{2}, 33)
	sampleID  = keyid.New(39, 70000, 1023, keyid.BIP340, publicKey)
)

func TestTextFormIsStable(t *testing.T) {
	const expected = "key_aebaajyaaeixaa772sn2tvx3ioltkomxbf3nesufc3pommiu"
	require.Equal(t, expected, sampleID.String())
	parsed, err := keyid.Parse(expected)
	require.NoError(t, err)
	require.Equal(t, sampleID, parsed)
}

func TestEverySubstitutionAndTranspositionIsDetected(t *testing.T) {
	text := sampleID.String()
	for position := range len(text) {
		for character := range 256 {
			mistyped := []byte(text)
			mistyped[position] = byte(character)
			if _, err := keyid.Parse(string(mistyped)); string(mistyped) != text {
				require.Equal(t, apierror.InvalidArgument, apierror.GetCode(err), "%q", mistyped)
			}
		}
		swapped := []byte(text)
		next := (position + 1) % len(text)
		swapped[position], swapped[next] = swapped[next], swapped[position]
		_, err := keyid.Parse(string(swapped))
		require.Equal(t, string(swapped) == text, err == nil, "%q", swapped)
	}
}

func TestBindingCoversPublicKeyAndLocation(t *testing.T) {
	require.True(t, sampleID.MatchesPublicKey(publicKey))
	require.False(t, sampleID.MatchesPublicKey(append([]byte{3}, publicKey[1:]...)))
	for _, change := range []func(*keyid.ID){
		func(id *keyid.ID) { id.Group++ }, func(id *keyid.ID) { id.Shard++ },
		func(id *keyid.ID) { id.Slot-- }, func(id *keyid.ID) { id.Scheme = keyid.ECDSA },
	} {
		id := sampleID
		change(&id)
		require.False(t, id.MatchesPublicKey(publicKey))
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sampleID.String())
	f.Add(keyid.ID{Scheme: 9}.String())
	f.Add(sampleID.String()[:44] + "\n\n\n\n\r\r\r\r")
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := keyid.Parse(text); err == nil {
			require.Equal(t, text, id.String())
			require.True(t, id.Scheme.IsValid())
		}
	})
}
