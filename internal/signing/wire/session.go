package wire

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Origin is the coordinator of a session: a member, or any client.
type Origin uint8

// OriginClient is the Origin of all clients.
const OriginClient = Origin(seat.Count)

// GetMemberOrigin returns the Origin of the member in a seat.
func GetMemberOrigin(member seat.Index) Origin { return Origin(member) }

// GetSeat returns the seat of the coordinator, if it is a member.
func (o Origin) GetSeat() (member seat.Index, isMember bool) { return seat.Index(o), o != OriginClient }

// SessionBinding separates the sessions of clients, which share one Origin. It
// covers all that the signers must agree on, so a client can neither enter the
// session of another credential nor make honest signers fail each other's checks.
type SessionBinding [sha256.Size]byte

// ComputeBinding returns the SessionBinding of a start.
func (m *Message) ComputeBinding() SessionBinding {
	body := m.Request.GetBodyDigest()
	return sha256.Sum256(append(AppendUint64s(body[:], m.Epoch), byte(m.Signers)))
}

// HasRounds reports whether the signers of a scheme send messages to each other.
func HasRounds(scheme keyid.Scheme) bool { return scheme == keyid.ECDSA }

// GenerateID returns a random ID.
func GenerateID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.BigEndian.Uint64(random[:])
}

// DerivedKey is the key of a request after BIP-32 derivation.
type DerivedKey struct {
	// Root and Child are compressed points, with Child = Root + Tweak * G.
	Root, Child []byte
	// Tweak is a big-endian scalar, or nil if the request has no path.
	Tweak []byte
}

// DeriveKey reads chainCode only if path is not empty.
func DeriveKey(publicKey []byte, chainCode [32]byte, path []uint32) (DerivedKey, error) {
	if len(path) == 0 {
		return DerivedKey{Root: publicKey, Child: publicKey}, nil
	}
	root, err := bip32.NewRoot(publicKey, chainCode)
	if err != nil {
		return DerivedKey{}, fmt.Errorf("the key is not a BIP-32 root: %w", err)
	}
	child, tweak, err := root.Derive(path)
	if err != nil {
		return DerivedKey{}, fmt.Errorf("path %s: %w", bip32.FormatPath(path), err)
	}
	return DerivedKey{Root: publicKey, Child: child.PublicKey[:], Tweak: tweak[:]}, nil
}
