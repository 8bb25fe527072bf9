// Package dkls is the three-round threshold ECDSA protocol of Doerner, Kondi,
// Lee and shelat (DKLs23, ePrint 2023/765, Protocol 3.6) on secp256k1, with the
// output checks of Segev (ePrint 2026/929). It does no I/O.
//
// Each signer calls GenerateNonces, Start, Open and Finish in that order, and anyone
// calls transcript.Combine. Each ordered pair of signers consumes one VOLE of package
// vole or assisted. README.md specifies the protocol and lists every departure from the papers.
package dkls

import (
	"bytes"
	"errors"
	"fmt"

	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ErrWrongRound is returned when a round is repeated, skipped, or run after a failure.
var ErrWrongRound = errors.New("the ECDSA signer is not in this round")

// ErrAssistedVOLE is a failed check 7 on a VOLE from helpers. Its sender or any helper may be at fault.
var ErrAssistedVOLE = errors.New("a VOLE from helpers, or its input, does not match its point")

// The indexes of the two products of a VOLE.
const (
	nonceIndex = 0
	keyIndex   = 1
)

const peerCount = seat.Threshold - 1

type round uint8

const (
	roundErased round = iota // finished or failed
	roundOpen                // waits for the commitments
	roundFinish              // waits for the openings
)

// VOLEKey is a secret that the two holders of a VOLE share. A corrupt
// sender must be unable to compute it before its inputs are fixed.
type VOLEKey [32]byte

// Pair holds a signer's halves of its two VOLEs with one peer.
type Pair struct {
	Sent                 *vole.Half
	Received             *vole.Half
	SentKey, ReceivedKey VOLEKey
	// IsAssisted means that Received is from helpers, by this signer's own record.
	IsAssisted bool
}

// Erase zeroes the halves that p has, and p.
func (p *Pair) Erase() {
	if p.Sent != nil {
		p.Sent.Erase()
	}
	if p.Received != nil {
		p.Received.Erase()
	}
	*p = Pair{}
}

// Signer is one member's state in one session. A failed round erases it. No round allocates, because each allocation under package erase is slow.
type Signer struct {
	round          round
	self           seat.Index
	signers        seat.Set
	group, session [32]byte
	publicKey      [curve.MaxPointSize]byte
	digest         secp256k1.Scalar

	// secrets holds r_i and sk_i, and points the same times G.
	secrets [vole.Length]secp256k1.Scalar
	points  [vole.Length]transcript.Point
	phi     secp256k1.Scalar
	// products accumulates the VOLE shares that enter u_i and v_i.
	products [vole.Length]secp256k1.Scalar

	salt, view  [32]byte
	commitments [seat.Count]transcript.Commitment
}

// Start fixes the statement for a nonce, which it erases. It draws the
// mask, and converts the Shamir share into an additive share of the tweaked key.
func (s *Signer) Start(statement *transcript.Statement, self seat.Index, share *[32]byte, nonce *Nonce) error {
	defer nonce.Erase()
	signers := statement.Signers
	switch {
	case !signers.IsValid() || signers.GetSize() != seat.Threshold || !signers.Has(self):
		return fmt.Errorf("signer set %v is not %d seats that include seat %d", signers, seat.Threshold, self)
	case len(statement.PublicKey) != curve.MaxPointSize:
		return fmt.Errorf("the public key has %d bytes, expected %d", len(statement.PublicKey), curve.MaxPointSize)
	case nonce.Commitment != commitToNonce(&statement.Group, self, &nonce.point, &nonce.salt):
		return errors.New("the nonce is spent, or belongs to another seat or group")
	}
	*s = Signer{round: roundOpen, self: self, signers: signers, group: statement.Group, salt: nonce.salt}
	copy(s.publicKey[:], statement.PublicKey)
	s.digest.SetBytes(&statement.Digest)
	s.session = oracle.Hash("session", statement.Group[:], statement.Context[:], []byte{byte(signers)},
		statement.PublicKey, statement.Tweak[:], statement.Digest[:])

	var fields transcript.Decoder
	var lagrange curve.Scalar
	key := fields.DecodeScalar(&s.secrets[keyIndex], share)
	key.Add(key, fields.DecodeScalar(new(secp256k1.Scalar), &statement.Tweak))
	if fields.HasFailed {
		s.Erase()
		return errors.New("the share or the tweak is not below the group order")
	}
	key.Multiply(key, lagrange.SetLagrange(curve.Secp256k1, signers, self).AsSecp256k1())
	drawScalar(&s.phi)
	s.secrets[nonceIndex].Set(nonce.secret.AsSecp256k1())
	s.points[nonceIndex], s.commitments[self] = nonce.point, nonce.Commitment
	return nil
}

// GetCommitment returns the message of round 1, which is the same for all peers.
func (s *Signer) GetCommitment() transcript.Commitment { return s.commitments[s.self] }

// Open is round 2. The arguments and the result are indexed by peer. The commitments
// need not come from the peers themselves. Open erases each Pair.Sent.
func (s *Signer) Open(commitments *[seat.Count]transcript.Commitment, pairs *[seat.Count]Pair) (openings [seat.Count]transcript.Opening, err error) {
	if s.round != roundOpen {
		return openings, ErrWrongRound
	}
	key := &s.secrets[keyIndex]
	var term secp256k1.Scalar
	defer term.Zero()
	for peer := range s.getPeers().All() {
		s.commitments[peer] = commitments[peer]
		key.Add(key, deriveZeroShare(&term, &pairs[peer].SentKey))
		key.Subtract(key, deriveZeroShare(&term, &pairs[peer].ReceivedKey))
	}
	parts := append(make([][]byte, 0, 1+seat.Threshold), s.session[:])
	for signer := range s.signers.All() {
		parts = append(parts, s.commitments[signer][:])
	}
	s.view = oracle.Hash("view", parts...)
	var keyScalar curve.Scalar
	defer keyScalar.Erase()
	s.points[keyIndex] = new(curve.Point).MultiplyBase(keyScalar.SetSecp256k1(key)).EncodeSEC1()

	var shares [peerCount]curve.Scalar
	defer clear(shares[:])
	peers := s.listPeers()
	for position, peer := range peers {
		opening, pair := &openings[peer], &pairs[peer]
		opening.View, opening.Salt, opening.Points = s.bindView(&pair.SentKey, &pair.ReceivedKey), s.salt, s.points
		opening.Psi = transcript.Scalar(term.Subtract(&s.phi, &pair.Received.Factors[0]).Bytes())
		for i := range vole.Length {
			opening.Offsets[i] = transcript.Scalar(term.Subtract(&s.secrets[i], &pair.Sent.Factors[i]).Bytes())
			s.products[i].Add(&s.products[i], &pair.Sent.Shares[i])
		}
		combineProducts(shares[position].AsSecp256k1(), &pair.Sent.Shares, deriveChallenge(&term, opening, &pair.SentKey))
		pair.Sent.Erase()
	}
	var gammas [peerCount]curve.Point
	curve.MultiplyBases(gammas[:], shares[:])
	curve.NormalizePoints(gammas[:])
	for position, peer := range peers {
		openings[peer].Gamma = gammas[position].EncodeSEC1()
	}
	s.round = roundFinish
	return openings, nil
}

// Finish is round 3. Its arguments are indexed by peer. It erases pairs, which went into Open, and s.
func (s *Signer) Finish(openings *[seat.Count]transcript.Opening, pairs *[seat.Count]Pair) (partial transcript.Partial, _ error) {
	if s.round != roundFinish {
		return transcript.Partial{}, ErrWrongRound
	}
	peers := s.listPeers()
	var claims [peerCount]inputClaim
	defer func() {
		for _, peer := range peers {
			pairs[peer].Erase()
		}
		clear(claims[:])
		s.Erase()
	}()
	// The views come first, so that a third party cannot make an honest peer fail a pairwise check.
	if differing := s.getPeers().Filter(func(peer seat.Index) bool {
		return openings[peer].View != s.bindView(&pairs[peer].ReceivedKey, &pairs[peer].SentKey)
	}); differing != 0 {
		return transcript.Partial{}, &transcript.ViewError{Peers: differing}
	}
	// mask becomes phi_i plus every psi.
	mask := secp256k1.NewScalarFrom(&s.phi)
	defer mask.Zero()
	for position, peer := range peers {
		if err := s.acceptOpening(&claims[position], peer, &openings[peer], &pairs[peer], mask); err != nil {
			return transcript.Partial{}, err
		}
	}
	if err := verifyClaims(&claims); err != nil {
		return transcript.Partial{}, err
	}

	// sums becomes R and the public key.
	var sums [vole.Length]curve.Point
	for i := range sums {
		sums[i] = new(transcript.Decoder).DecodePoint(&s.points[i])
		for position := range claims {
			sums[i].Add(&sums[i], &claims[position].points[i])
		}
	}
	curve.NormalizePoints(sums[:])
	if !bytes.Equal(sums[keyIndex].AppendEncoding(make([]byte, 0, curve.MaxPointSize)), s.publicKey[:]) {
		return transcript.Partial{}, fmt.Errorf("%w: the key shares do not add up to the public key", transcript.ErrInconsistent)
	}
	partial.Nonce = sums[nonceIndex].EncodeSEC1()
	r, _ := new(secp256k1.Scalar).SetBytes((*transcript.Scalar)(partial.Nonce[1:]))
	if r.IsZero() == 1 {
		return transcript.Partial{}, fmt.Errorf("%w: r is zero", transcript.ErrInconsistent)
	}
	for i := range vole.Length {
		s.products[i].Add(&s.products[i], s.secrets[i].Multiply(&s.secrets[i], mask))
	}
	u, v := &s.products[nonceIndex], &s.products[keyIndex]
	w := v.Add(v.Multiply(v, r), s.phi.Multiply(&s.phi, &s.digest))
	partial.U, partial.W = transcript.Scalar(u.Bytes()), transcript.Scalar(w.Bytes())
	return partial, nil
}

// acceptOpening runs check 6, sets claim for check 7, and adds the peer's terms to s.products and mask.
func (s *Signer) acceptOpening(claim *inputClaim, peer seat.Index, opening *transcript.Opening, pair *Pair, mask *secp256k1.Scalar) error {
	if commitToNonce(&s.group, peer, &opening.Points[nonceIndex], &opening.Salt) != s.commitments[peer] {
		return &transcript.PeerError{Peer: peer, Reason: "the nonce does not match its commitment"}
	}
	var fields transcript.Decoder
	received := pair.Received
	var term secp256k1.Scalar
	defer term.Zero()
	mask.Add(mask, fields.DecodeScalar(&term, &opening.Psi))
	for i := range vole.Length {
		claim.points[i] = fields.DecodePoint(&opening.Points[i])
		term.Multiply(fields.DecodeScalar(&term, &opening.Offsets[i]), &received.Factors[0])
		s.products[i].Add(&s.products[i], received.Shares[i].Add(&received.Shares[i], &term))
	}
	if claim.gamma = fields.DecodePoint(&opening.Gamma); fields.HasFailed {
		return &transcript.PeerError{Peer: peer, Reason: "a point or scalar is not canonical"}
	}
	challenge := deriveChallenge(&term, opening, &pair.ReceivedKey)
	claim.peer, claim.isAssisted = peer, pair.IsAssisted
	claim.factors[nonceIndex].Set(&received.Factors[0])
	claim.factors[keyIndex].Multiply(&received.Factors[0], challenge)
	combineProducts(&claim.share, &received.Shares, challenge)
	return nil
}

// Erase zeroes the secrets of s. Later rounds return ErrWrongRound.
func (s *Signer) Erase() { *s = Signer{} }

func (s *Signer) getPeers() seat.Set { return s.signers.Without(s.self) }

func (s *Signer) listPeers() (peers [peerCount]seat.Index) {
	position := 0
	for peer := range s.getPeers().All() {
		peers[position] = peer
		position++
	}
	return peers
}

// bindView returns Opening.View, for the VOLEs in which its author is the sender and the receiver.
func (s *Signer) bindView(sentKey, receivedKey *VOLEKey) [32]byte {
	return oracle.Hash("pair-view", s.view[:], sentKey[:], receivedKey[:])
}

// deriveZeroShare sets share to the term that the VOLE's sender adds to its key share, and its receiver subtracts.
func deriveZeroShare(share *secp256k1.Scalar, key *VOLEKey) *secp256k1.Scalar {
	digest := oracle.Hash("zero-share", key[:])
	share.SetBytes(&digest)
	clear(digest[:])
	return share
}

func drawScalar(target *secp256k1.Scalar) {
	var scalar curve.Scalar
	target.Set(scalar.SetRandom(curve.Secp256k1).AsSecp256k1())
	scalar.Erase()
}
