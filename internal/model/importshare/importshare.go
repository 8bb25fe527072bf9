// Package importshare carries the shares of reserved slots from the members to an importer.
//
// An imported key is its slot's generated key r plus the public tweak x - r, so r is as secret as the key x.
// An honest member attests one Release.ComputeDigest per slot, and calls Seal only once all 7 have attested
// that. The importer calls OpenMasks under the same condition, so nobody else has had or will get r.
package importshare

import (
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ErrTooFewShares is returned by OpenMasks. The caller asks the members again, with their latest attestations.
var ErrTooFewShares = errors.New("no 4 members have released shares of one epoch")

// Recipient is the importer's key for one reservation: HPKE (RFC 9180) with X25519, HKDF-SHA256 and AES-256-GCM.
type Recipient = hpke.PrivateKey

// NewRecipient returns a random key. The standard library cannot erase it.
func NewRecipient() Recipient {
	recipient, _ := hpke.DHKEM(ecdh.X25519()).GenerateKey() // crypto/rand never fails.
	return recipient
}

// Release is one member's answer to a reservation.
type Release struct {
	Shard, FirstSlot uint32
	// PublicKeys holds the generated key of each reserved slot.
	PublicKeys []byte
	// Ciphertext holds the member's shares of Epoch. It is empty until the member has seen all attestations.
	Epoch      uint64
	Ciphertext []byte
	// Signature attests ComputeDigest. It is empty if the member never releases shares of Shard.
	Signature     []byte
	RosterVersion uint64
}

// ComputeDigest returns what a member attests. statement is that of the reservation, which names the recipient.
func (r *Release) ComputeDigest(statement []byte) [32]byte {
	return codec.ComputeDigest("import-release", statement, r.Shard, r.FirstSlot, r.PublicKeys)
}

func (r *Release) buildContext(statement []byte, holder seat.Index) []byte {
	digest := codec.ComputeDigest("import-shares", r.ComputeDigest(statement), r.Epoch, holder)
	return digest[:]
}

// Seal sets Ciphertext. All other fields must be final.
func (r *Release) Seal(statement []byte, holder seat.Index, recipientKey, shares []byte) error {
	recipient, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(recipientKey)
	if err == nil {
		r.Ciphertext, err = hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), r.buildContext(statement, holder), shares)
	}
	return err
}

// Mask is the private key of a reserved slot. It must serve one imported key only: two tweaks would show the keys' difference.
type Mask struct {
	Shard, Slot uint32
	Secret      curve.Scalar
}

// OpenMasks returns the private keys of the slots, each verified against its public key. All releases must have the same digest.
// It tries each set of 4 members with shares of one epoch, so 3 corrupt ones cannot spoil the shares of the others.
func OpenMasks(c curve.ID, statement []byte, recipient Recipient, releases *[seat.Count]Release) (masks []Mask, err error) {
	err = ErrTooFewShares
	for holders := range seat.Full + 1 {
		if isOneEpoch(releases, holders) {
			if masks, err = combineShares(c, statement, recipient, releases, holders); err == nil {
				break
			}
		}
	}
	return masks, err
}

// isOneEpoch reports whether holders are exactly 4 members that have released shares of the same epoch.
func isOneEpoch(releases *[seat.Count]Release, holders seat.Set) bool {
	epoch := uint64(0)
	for holder := range holders.All() {
		epoch = releases[holder].Epoch
	}
	return holders.GetSize() == seat.Threshold && holders == holders.Filter(func(i seat.Index) bool { return len(releases[i].Ciphertext) > 0 && releases[i].Epoch == epoch })
}

func combineShares(c curve.ID, statement []byte, recipient Recipient, releases *[seat.Count]Release, holders seat.Set) ([]Mask, error) {
	first := &releases[0]
	if len(first.PublicKeys) < c.GetPointSize() {
		return nil, fmt.Errorf("the reservation in shard %d has no slot", first.Shard)
	}
	secrets := make([]curve.Scalar, len(first.PublicKeys)/c.GetPointSize())
	defer clear(secrets)
	for i := range secrets {
		secrets[i].SetUint64(c, 0)
	}
	for holder := range holders.All() {
		if err := releases[holder].addShares(secrets, statement, recipient, holders, holder); err != nil {
			return nil, fmt.Errorf("the shares of seat %d in shard %d: %w", holder, first.Shard, err)
		}
	}
	points, publicKeys := make([]curve.Point, len(secrets)), make([]byte, 0, len(first.PublicKeys))
	curve.MultiplyBases(points, secrets)
	curve.NormalizePoints(points)
	for i := range points {
		publicKeys = points[i].AppendEncoding(publicKeys)
	}
	if string(publicKeys) != string(first.PublicKeys) {
		return nil, fmt.Errorf("the shares of seats %v in shard %d do not match the public keys that all members attest", holders, first.Shard)
	}
	masks := make([]Mask, len(secrets))
	for i := range masks {
		masks[i] = Mask{Shard: first.Shard, Slot: first.FirstSlot + uint32(i), Secret: secrets[i]}
	}
	return masks, nil
}

// addShares adds the shares of holder, weighted for the interpolation among holders, to sums.
func (r *Release) addShares(sums []curve.Scalar, statement []byte, recipient Recipient, holders seat.Set, holder seat.Index) error {
	shares, err := hpke.Open(recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), r.buildContext(statement, holder), r.Ciphertext)
	defer clear(shares)
	if err != nil {
		return err
	} else if len(shares) != len(sums)*curve.ScalarSize {
		return fmt.Errorf("%d bytes, expected %d shares", len(shares), len(sums))
	}
	var weight, share curve.Scalar
	defer share.Erase()
	c := sums[0].GetCurve()
	weight.SetLagrange(c, holders, holder)
	for i := range sums {
		if err := share.Decode(c, shares[i*curve.ScalarSize:][:curve.ScalarSize]); err != nil {
			return err
		}
		sums[i].MultiplyAdd(&weight, &share, &sums[i])
	}
	return nil
}
