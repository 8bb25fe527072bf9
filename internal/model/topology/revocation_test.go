package topology

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
)

func revokeCredential(t *testing.T, base *Signed, id, operator string) *Signed {
	signed, err := base.RevokeCredential(id, getKey(operator))
	require.NoError(t, err)
	return signed
}

func mergeSuccessor(t *testing.T, held, next *Signed) *Signed {
	merged, err := held.Merge(next)
	require.NoError(t, err)
	return merged
}

func TestRevocationAndConcurrentOrderBothTakeEffect(t *testing.T) {
	base := applyChange(t, buildMigrated(t), addCredential, "a", "b")
	for name, change := range map[string]func(*Topology){
		"a setting":              func(next *Topology) { next.Settings.SpareShards++ },
		"the operator's removal": setOperators("b", "c", "d"),
		"the same revocation":    func(next *Topology) { next.RemoveCredentials("client") },
	} {
		order, revoked := applyChange(t, base, change, "b", "c"), revokeCredential(t, revokeCredential(t, base, "client", "a"), "added", "a")
		merged := mergeSuccessor(t, revoked, order)
		require.Equal(t, order.ID, merged.ApprovedID, name)
		require.Empty(t, merged.Credentials, name)
		require.Greater(t, merged.Version, revoked.Version, name)
		require.Equal(t, merged.ID, mergeSuccessor(t, base, merged).ID, "%s, on a node that missed both", name)
		require.Same(t, merged, mergeSuccessor(t, merged, revoked), name)
		require.Same(t, merged, mergeSuccessor(t, merged, order), name)
	}
}

func TestConcurrentRevocationsConverge(t *testing.T) {
	base := applyChange(t, buildMigrated(t), addCredential, "a", "b")
	first, second := revokeCredential(t, base, "client", "a"), revokeCredential(t, base, "added", "b")
	merged := mergeSuccessor(t, first, second)
	require.Empty(t, merged.Credentials)
	require.Equal(t, merged.ID, mergeSuccessor(t, second, first).ID)
}

func TestReplacedOperatorAddsNoRevocation(t *testing.T) {
	base := applyChange(t, buildMigrated(t), addCredential, "a", "b")
	held := mergeSuccessor(t, revokeCredential(t, base, "client", "a"), applyChange(t, base, setOperators("b", "c", "d"), "b", "c"))
	forged, err := held.AddSignatures(revokeCredential(t, base, "added", "a"))
	require.NoError(t, err)
	require.Empty(t, forged.Credentials)
	require.Same(t, held, mergeSuccessor(t, held, forged))
	require.Empty(t, mergeSuccessor(t, held, revokeCredential(t, held, "added", "d")).Credentials)
}

// A chained revocation could not be merged, so it would void a concurrent order.
func TestBoundTopologyTakesNoChainedRevocation(t *testing.T) {
	base := buildMigrated(t)
	outer := base.envelope
	outer.ChainedRevocations = []revocation{{"client", signDigest(codec.ComputeDigest("revocation", base.digest, "client"), "a")[0]}}
	_, err := outer.encodeAndParse(base.rootKey)
	require.ErrorContains(t, err, "use the current binary")
}

func TestPaddedEnvelopeBlocksNoRevocation(t *testing.T) {
	base := buildMigrated(t)
	padding := Signature{Bytes: make([]byte, (MaxDocumentSize-len(base.Document)-200)*3/4)}
	for name, addPadding := range map[string]func(*envelope){
		"approvals": func(outer *envelope) { outer.Approvals = append(outer.Approvals, padding) },
		"handover":  func(outer *envelope) { outer.Chain[0].Approvals = append(outer.Chain[0].Approvals, padding) },
		"signature": func(outer *envelope) { outer.Signature = padding.Bytes },
		"transfers": func(outer *envelope) { outer.TransferApprovals, _ = json.Marshal(padding) },
	} {
		outer := buildMigrated(t).envelope
		addPadding(&outer)
		padded, err := outer.encodeAndParse(base.rootKey)
		require.NoError(t, err, name)
		_, err = padded.RevokeCredential("client", getKey("a"))
		require.NoError(t, err, name)
	}
}
