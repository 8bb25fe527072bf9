package roster

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestCertificateMixesNoKeysOfARosterAndItsRecoveries(t *testing.T) {
	var privateKeys [3][seat.Count]ed25519.PrivateKey
	var keys [3][seat.Count]Key
	for generation := range keys {
		for i := range seat.Count {
			_, privateKeys[generation][i], _ = ed25519.GenerateKey(nil)
			keys[generation][i] = GetPublicKey(privateKeys[generation][i])
		}
	}
	members := Roster{Version: 5, Keys: keys[0]}
	recoveries := []KeyRecovery{{RosterDigest: members.ComputeDigest(), Keys: keys[1]}, {RosterDigest: members.ComputeDigest(), Keys: keys[2]}}
	verifyGenerations := func(verifier Roster, generations ...int) error {
		var certificate Certificate
		digest := certificate.Position.ComputeDigest(Scope{})
		for i, generation := range generations {
			certificate.Signatures[i] = ed25519.Sign(privateKeys[generation][i], digest[:])
		}
		return verifier.VerifyCertificate(Scope{}, &certificate, recoveries)
	}
	for generation := range keys {
		require.NoError(t, verifyGenerations(members, generation, generation, generation, generation))
		require.Error(t, verifyGenerations(members, generation, generation, generation, (generation+1)%len(keys)))
	}
	require.Equal(t, keys[2], members.RecoverKeys(recoveries).Keys)

	later := Roster{Version: 6, Keys: keys[0]}
	require.Error(t, verifyGenerations(later, 1, 1, 1, 1))
	require.Equal(t, later, later.RecoverKeys(recoveries))
}
