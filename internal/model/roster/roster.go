// Package roster holds a group's member keys and the certificates that they sign.
//
// Each change of a member key is certified by the previous roster. A verifier
// that trusts one roster, such as the checkpoint in the topology, follows the
// chain of links to the current one.
package roster

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Key is an Ed25519 public key. Its text form is hex.
type Key [ed25519.PublicKeySize]byte

// GetPublicKey returns the public half of privateKey.
func GetPublicKey(privateKey ed25519.PrivateKey) Key {
	return Key(privateKey[ed25519.SeedSize:])
}

// IsProvenBy reports whether k is one of provenKeys. The zero key never is.
func (k Key) IsProvenBy(provenKeys []Key) bool { return k != Key{} && slices.Contains(provenKeys, k) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(k) {
		return fmt.Errorf("an Ed25519 public key must be %d hex digits", 2*len(k))
	}
	*k = Key(decoded)
	return nil
}

// Scope names the group that a signature is valid in.
type Scope struct {
	_         struct{} `cbor:",toarray"`
	ClusterID string
	Group     uint16
}

// Roster lists the member key of each seat.
type Roster struct {
	_ struct{} `cbor:",toarray"`
	// Version counts the changes since the group was created.
	Version uint64          `json:"version"`
	Keys    [seat.Count]Key `json:"keys"`
	// Serials holds, per seat, the serial of the last replace order in effect.
	Serials [seat.Count]uint64 `json:"serials"`
	// Authority says whose replace orders count. It follows from the log, and is no part of links or digests.
	Authority Authority `json:"authority,omitzero" cbor:"-"`
	// KeyAnchors holds, per seat, the log's hash at the entry that set its key, or zero. Only members know it.
	KeyAnchors [seat.Count][32]byte `json:"-" cbor:"-"`
	// WithdrawnSerials holds, per seat, the serial of the last replace order that the log has withdrawn. Only members know it.
	WithdrawnSerials [seat.Count]uint64 `json:"-" cbor:"-"`
	// HasLatestRules is true from the barrier of log format 6 on. Only members know it.
	HasLatestRules bool `json:"-" cbor:"-"`
}

// GetDecidedSerial returns the serial through which no further replace order for a seat has an effect.
func (r *Roster) GetDecidedSerial(index seat.Index) uint64 {
	return max(r.Serials[index], r.WithdrawnSerials[index])
}

// Authority identifies the operators of a cluster. It is zero for a single operator.
type Authority struct {
	// ChainDigest covers every change of operators so far.
	ChainDigest Key `json:"chain_digest"`
	// Version is that of the last topology that they approved.
	Version uint64 `json:"version"`
}

// ComputeDigest identifies the roster in certificates.
func (r *Roster) ComputeDigest() [32]byte { return codec.ComputeDigest("roster", r) }

// Position is a point in a group's log, with the roster that holds after it.
type Position struct {
	_            struct{} `cbor:",toarray"`
	Index        uint64
	LogHash      [32]byte
	RosterDigest [32]byte
}

// ComputeDigest returns what a member signs to vote for the position.
func (p Position) ComputeDigest(scope Scope) [32]byte {
	return codec.ComputeDigest("position", scope, p)
}

// Signatures holds one signature per seat; a missing one is empty.
type Signatures [seat.Count][]byte

// GetSigners returns the seats that have a signature.
func (s *Signatures) GetSigners() seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return len(s[i]) > 0 })
}

// VerifyQuorum checks that at least seat.Threshold members signed digest, and
// that every signature present is valid.
func (r *Roster) VerifyQuorum(digest [32]byte, signatures *Signatures) error {
	signers := signatures.GetSigners()
	if signers.GetSize() < seat.Threshold {
		return fmt.Errorf("%d signatures, expected at least %d", signers.GetSize(), seat.Threshold)
	}
	for i := range signers.All() {
		if !r.Keys[i].Verify(digest, signatures[i]) {
			return fmt.Errorf("invalid signature of seat %d under roster version %d", i, r.Version)
		}
	}
	return nil
}

// Certificate proves that a quorum committed the log up to Position. Its
// signers are the roster in effect before the entry at Position.Index.
type Certificate struct {
	_          struct{} `cbor:",toarray"`
	Position   Position
	Signatures Signatures
}

// Link is one change of roster, certified by the previous roster.
type Link struct {
	_           struct{} `cbor:",toarray"`
	Roster      Roster
	Certificate Certificate
}

// FollowChain verifies consecutive links, the first of which succeeds r, and
// returns the last roster. recoveries are those of the group in the topology.
func (r Roster) FollowChain(scope Scope, links []Link, recoveries ...KeyRecovery) (Roster, error) {
	for i := range links {
		link := &links[i]
		if link.Roster.Version != r.Version+1 {
			return Roster{}, fmt.Errorf("roster version %d does not follow version %d", link.Roster.Version, r.Version)
		}
		if link.Roster.ComputeDigest() != link.Certificate.Position.RosterDigest {
			return Roster{}, errors.New("the certificate of a roster link names another roster")
		}
		if err := r.VerifyCertificate(scope, &link.Certificate, recoveries); err != nil {
			return Roster{}, fmt.Errorf("certificate of roster version %d: %w", link.Roster.Version, err)
		}
		r = link.Roster
	}
	return r, nil
}
