package keyring

import (
	"testing"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// A member pays for "first use" once per key and start, and a signer for "signature" in place of "unbound".
func BenchmarkBoundKey(b *testing.B) {
	for _, scheme := range []keyid.Scheme{keyid.Ed25519, keyid.BIP340} {
		c := scheme.GetCurve()
		unbound := ShardKeys{Curve: c, PublicKeys: new(curve.Point).SetGenerator(c).Encode(), Slots: []Slot{{Scheme: scheme}}}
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
