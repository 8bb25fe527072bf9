package keyring

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

func TestBatchAndFirstUseGiveTheKeyOfTheTweakedSecret(t *testing.T) {
	const count = 19
	for _, scheme := range keyid.Schemes {
		c, random := scheme.GetCurve(), rand.New(rand.NewPCG(1, 2))
		keys := ShardKeys{Curve: c, Bindings: Bindings{{Digest: [32]byte{1}, Count: count}}}
		var secrets [count]curve.Scalar
		for i := range secrets {
			keys.PublicKeys = new(curve.Point).MultiplyBase(secrets[i].SetUint64(c, random.Uint64())).AppendEncoding(keys.PublicKeys)
			keys.Slots = keys.Slots.Append(Slot{Scheme: scheme}, 1)
		}
		filled := keys
		filled.Cache = make([]CachedKey, count)
		filled.FillCache(0, count)
		for i := range secrets {
			var tweak curve.Scalar
			key := keys.GetKey(i)
			require.True(t, key.ComputeTweak(&tweak))
			require.Equal(t, new(curve.Point).MultiplyBase(tweak.Add(&tweak, &secrets[i])).Encode(), key.PublicKey)
			require.Equal(t, key, filled.GetKey(i))
		}
	}
}

// A member pays for "first use" once per key after a start, and a signer for "signature" in place of "unbound".
func BenchmarkBoundKey(b *testing.B) {
	for _, scheme := range []keyid.Scheme{keyid.Ed25519, keyid.BIP340} {
		c := scheme.GetCurve()
		unbound := ShardKeys{Curve: c, PublicKeys: new(curve.Point).SetGenerator(c).Encode(), Slots: NewSlots(Slot{Scheme: scheme})}
		uncached := unbound
		uncached.Bindings = Bindings{{Digest: [32]byte{1}, Count: 1}}
		cached := uncached
		cached.Cache = make([]CachedKey, 1)
		for name, keys := range map[string]*ShardKeys{"unbound": &unbound, "first use": &uncached, "signature": &cached} {
			b.Run(scheme.String()+"/"+name, func(b *testing.B) {
				id, share := keys.GetKey(0).ID, [ShareSize]byte{1}
				var tweak, sum curve.Scalar
				b.ReportAllocs()
				for b.Loop() {
					if key, _ := keys.FindKey(id); key.ComputeTweak(&tweak) && sum.Decode(c, share[:]) == nil {
						share = sum.Add(&sum, &tweak).Encode()
					}
				}
			})
		}
	}
}
