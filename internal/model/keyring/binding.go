package keyring

import (
	"crypto/sha512"
	"iter"
	"sort"
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

// Binding ties consecutive records of a shard to their creation. Each of their keys is the slot's
// generated key plus a tweak, so two creations never get one key, even if a forked log gives them one slot.
type Binding struct {
	_ struct{} `cbor:",toarray"`
	// Digest identifies the creation and its owners. It is zero for a key without a tweak.
	Digest [32]byte
	// FirstIndex differs from FirstSlot only for a key that was imported from another branch of the log.
	FirstIndex, FirstSlot, Count uint16
}

// Bindings ascends by index. A record without a Binding has the generated key of the slot with its index.
type Bindings []Binding

// LocateRecord returns the slot that holds the shares of a record, and the Digest of its creation.
func (b Bindings) LocateRecord(index int) (slot int, digest [32]byte) {
	position := sort.Search(len(b), func(i int) bool { return index < int(b[i].FirstIndex)+int(b[i].Count) })
	if position == len(b) || index < int(b[position].FirstIndex) {
		return index, digest
	}
	return int(b[position].FirstSlot) + index - int(b[position].FirstIndex), b[position].Digest
}

// ListRecords yields the index of each record whose shares are in slot.
func (s *ShardKeys) ListRecords(slot int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if actual, _ := s.Bindings.LocateRecord(slot); actual == slot && slot < len(s.Slots) && !yield(slot) {
			return
		}
		for _, binding := range s.Bindings {
			// An imported Binding has one record.
			if binding.FirstIndex != binding.FirstSlot && int(binding.FirstSlot) == slot && !yield(int(binding.FirstIndex)) {
				return
			}
		}
	}
}

// CachedKey holds a tweaked public key from its first use, so that neither a snapshot nor a start pays for it.
type CachedKey struct {
	once  sync.Once
	point [curve.MaxPointSize]byte
}

// ComputeTweak sets tweak to the difference between the key and its slot's generated key. It returns false if they are equal.
// The state never stores a tweak: whoever could choose one could reach a derived key of another record in the slot.
func (k *Key) ComputeTweak(tweak *curve.Scalar) bool {
	if k.creationDigest == [32]byte{} {
		return false
	}
	input := append(make([]byte, 0, sha512.BlockSize), "dilmun/v1/key-tweak"...)
	wide := sha512.Sum512(append(append(input, k.creationDigest[:]...), k.generatedKey...))
	tweak.SetWideBytes(k.ID.Scheme.GetCurve(), &wide)
	return true
}

func (s *ShardKeys) getTweakedPublicKey(key *Key) []byte {
	var cached *CachedKey
	if key.Index < len(s.Cache) {
		cached = &s.Cache[key.Index]
	} else {
		cached = new(CachedKey)
	}
	cached.once.Do(func() {
		var point, offset curve.Point
		var tweak curve.Scalar
		if err := point.Decode(s.Curve, key.generatedKey); err != nil || !key.ComputeTweak(&tweak) {
			panic("keyring: a bound record has no valid generated key")
		}
		point.Add(&point, offset.MultiplyBaseVarTime(&tweak)).AppendEncoding(cached.point[:0])
	})
	return cached.point[:len(key.generatedKey):len(key.generatedKey)]
}
