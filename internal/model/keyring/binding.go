package keyring

import (
	"crypto/sha512"
	"fmt"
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
	// FirstIndex differs from FirstSlot only for a key that was imported, or restored from another branch of the log.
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
		if actual, _ := s.Bindings.LocateRecord(slot); actual == slot && slot < s.Slots.Len() && !yield(slot) {
			return
		}
		for i := range s.Bindings {
			// Such a Binding has one record.
			if binding := &s.Bindings[i]; int(binding.FirstSlot) == slot && binding.FirstIndex != binding.FirstSlot && !yield(int(binding.FirstIndex)) {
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
// Only a slot's single record may store its tweak: whoever could choose a second one could reach a derived key of the first.
func (k *Key) ComputeTweak(tweak *curve.Scalar) bool {
	if k.IsImported() {
		return tweak.Decode(k.ID.Scheme.GetCurve(), k.Import.Tweak[:]) == nil
	}
	if k.creationDigest == [32]byte{} {
		return false
	}
	input := append(make([]byte, 0, sha512.BlockSize), "dilmun/v1/key-tweak"...)
	wide := sha512.Sum512(append(append(input, k.creationDigest[:]...), k.generatedKey...))
	tweak.SetWideBytes(k.ID.Scheme.GetCurve(), &wide)
	return true
}

// computePublicKeys returns the concatenated keys of consecutive records that have a tweak.
func (s *ShardKeys) computePublicKeys(firstIndex, count int) (encodings []byte) {
	keys, tweaks, points := make([]Key, count), make([]curve.Scalar, count), make([]curve.Point, count)
	for i := range keys {
		keys[i] = s.getRecord(firstIndex + i)
		keys[i].ComputeTweak(&tweaks[i])
	}
	curve.MultiplyBases(points, tweaks)
	for i := range keys {
		var generated curve.Point
		if err := generated.Decode(s.Curve, keys[i].generatedKey); err != nil {
			panic(fmt.Sprintf("keyring: the generated key of record %d in shard %d: %v", firstIndex+i, s.Shard, err))
		}
		points[i].Add(&points[i], &generated)
	}
	curve.NormalizePoints(points)
	for i := range points {
		encodings = points[i].AppendEncoding(encodings)
	}
	return encodings
}

// FillCache computes the public keys of a new Binding together, which is cheaper than at their first uses.
func (s *ShardKeys) FillCache(firstIndex, count int) {
	count = max(0, min(count, len(s.Cache)-firstIndex))
	encodings, size := s.computePublicKeys(firstIndex, count), s.Curve.GetPointSize()
	for i := range count {
		s.CacheKey(firstIndex+i, encodings[i*size:][:size])
	}
}

// CacheKey stores the public key of a new record, which the caller has computed or verified.
func (s *ShardKeys) CacheKey(index int, publicKey []byte) {
	if index < len(s.Cache) {
		s.Cache[index].once.Do(func() { copy(s.Cache[index].point[:], publicKey) })
	}
}

func (s *ShardKeys) getTweakedPublicKey(index int) []byte {
	if index >= len(s.Cache) {
		return s.computePublicKeys(index, 1)
	}
	cached, size := &s.Cache[index], s.Curve.GetPointSize()
	cached.once.Do(func() { copy(cached.point[:], s.computePublicKeys(index, 1)) })
	return cached.point[:size:size]
}
