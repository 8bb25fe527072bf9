package auth_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

func TestProofOfAnImportCoversTheWholeBody(t *testing.T) {
	getScalar := func(value uint64) *curve.Scalar { return new(curve.Scalar).SetUint64(curve.Secp256k1, value) }
	getPoint := func(value uint64) []byte { return new(curve.Point).MultiplyBase(getScalar(value)).Encode() }
	buildRequest := func() *auth.Request {
		request := &auth.Request{
			Operation: auth.CreateKey, Scheme: keyid.ECDSA, Count: 1, Label: "user", RequestID: "r1", CredentialID: "backend",
			Import: &auth.Import{PublicKey: getPoint(7), Tweak: new(getScalar(4).Encode())[:]},
		}
		request.ProveImport(clusterID, getScalar(7))
		return request
	}
	require.NoError(t, buildRequest().Validate())
	require.NoError(t, buildRequest().VerifyImport(clusterID, getPoint(3)))
	require.ErrorContains(t, buildRequest().VerifyImport(clusterID, getPoint(4)), "tweak")
	require.ErrorContains(t, buildRequest().VerifyImport("other", getPoint(3)), "proof")
	for name, change := range map[string]func(*auth.Request){
		"owner":       func(r *auth.Request) { r.Owner = owner },
		"label":       func(r *auth.Request) { r.Label = "other" },
		"scheme":      func(r *auth.Request) { r.Scheme = keyid.BIP340 },
		"group":       func(r *auth.Request) { r.Group = 1 },
		"shard":       func(r *auth.Request) { r.Import.Shard = 1 },
		"slot":        func(r *auth.Request) { r.Import.Slot = 1 },
		"chain code":  func(r *auth.Request) { r.Import.ChainCode = digest },
		"related key": func(r *auth.Request) { r.Import.PublicKey, r.Import.Tweak = getPoint(8), new(getScalar(5).Encode())[:] },
	} {
		changed := buildRequest()
		change(changed)
		require.ErrorContains(t, changed.VerifyImport(clusterID, getPoint(3)), "proof", name)
	}
}
