// Package dkls is the three-round threshold ECDSA protocol of Doerner, Kondi,
// Lee and shelat (DKLs23, ePrint 2023/765, Protocol 3.6) on secp256k1, with the
// output checks of Segev (ePrint 2026/929). It does no I/O.
//
// Each signer calls NewSigner, Commit, Open and Finish in that order, and anyone
// calls transcript.Combine. Each ordered pair of signers consumes one output of package
// vole. docs/ecdsa.md specifies the protocol and lists every departure from the papers.
package dkls

import (
	"crypto/rand"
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

// The indexes of the two products of a VOLE.
const (
	nonceIndex = 0
	keyIndex   = 1
)

type round uint8

const (
	roundErased round = iota // finished or failed
	roundOpen                // waits for the commitments
	roundFinish              // waits for the openings
)

// Signer is one member's state in one session. A failed round erases it.
type Signer struct {
	round     round
	self      seat.Index
	signers   seat.Set
	session   [32]byte
	publicKey curve.Point
	digest    secp256k1.Scalar

	// secrets holds r_i and sk_i, and points the same times G.
	secrets [vole.Length]secp256k1.Scalar
	points  [vole.Length]curve.Point
	phi     secp256k1.Scalar
	// products accumulates the VOLE shares that enter u_i and v_i.
	products [vole.Length]secp256k1.Scalar

	encodedNonce transcript.Point
	salt, view   [32]byte
	commitments  [seat.Count][32]byte
	zeroShares   [seat.Count]transcript.Scalar
}

// NewSigner draws the nonce and the mask, and converts the Shamir share into an
// additive share of the tweaked key.
func NewSigner(statement *transcript.Statement, self seat.Index, share *[32]byte) (*Signer, error) {
	signers := statement.Signers
	if !signers.IsValid() || signers.GetSize() != seat.Threshold || !signers.Has(self) {
		return nil, fmt.Errorf("signer set %v is not %d seats that include seat %d", signers, seat.Threshold, self)
	}
	s := &Signer{round: roundOpen, self: self, signers: signers}
	if err := s.publicKey.DecodePublicKey(curve.Secp256k1, statement.PublicKey); err != nil {
		return nil, fmt.Errorf("decode the public key: %w", err)
	}
	s.digest.SetBytes(&statement.Digest)
	s.session = oracle.Hash("session", statement.Context[:], []byte{byte(signers)},
		statement.PublicKey, statement.Tweak[:], statement.Digest[:])

	var fields transcript.Decoder
	var lagrange curve.Scalar
	shamirShare, key := fields.DecodeScalar(share), &s.secrets[keyIndex]
	key.Add(shamirShare, fields.DecodeScalar(&statement.Tweak))
	shamirShare.Zero()
	if fields.HasFailed {
		s.Erase()
		return nil, errors.New("the share or the tweak is not below the group order")
	}
	key.Multiply(key, lagrange.SetLagrange(curve.Secp256k1, signers, self).AsSecp256k1())
	for peer := range s.getPeers().All() {
		var zeroShare secp256k1.Scalar
		drawScalar(&zeroShare)
		key.Subtract(key, &zeroShare)
		s.zeroShares[peer] = transcript.Scalar(zeroShare.Bytes())
	}

	drawScalar(&s.phi)
	drawScalar(&s.secrets[nonceIndex])
	rand.Read(s.salt[:])
	s.encodedNonce = s.commitToSecret(nonceIndex)
	s.commitments[self] = s.commitToNonce(self, &s.encodedNonce, &s.salt)
	return s, nil
}

// Commit returns the message of round 1 for a peer.
func (s *Signer) Commit(peer seat.Index) transcript.Commitment {
	return transcript.Commitment{Session: s.session, Nonce: s.commitments[s.self], ZeroShare: s.zeroShares[peer]}
}

// Open is round 2. All arguments and the result are indexed by peer: sent holds
// the VOLEs in which this member is the sender, and factors its factors in those
// in which it is the receiver. Open erases the elements of sent.
func (s *Signer) Open(commitments *[seat.Count]transcript.Commitment, sent *[seat.Count]*vole.SenderOutput,
	factors *[seat.Count]*secp256k1.Scalar,
) (*[seat.Count]transcript.Opening, error) {
	if s.round != roundOpen {
		return nil, ErrWrongRound
	}
	defer func(peers seat.Set) {
		for peer := range peers.All() {
			sent[peer].Erase()
		}
	}(s.getPeers())
	if err := s.acceptCommitments(commitments); err != nil {
		s.Erase()
		return nil, err
	}
	encodedKey := s.commitToSecret(keyIndex)
	openings := new([seat.Count]transcript.Opening)
	for peer := range s.getPeers().All() {
		opening := &openings[peer]
		*opening = transcript.Opening{
			View: s.view, Salt: s.salt, Points: [...]transcript.Point{s.encodedNonce, encodedKey},
			Gammas: computeGammas(sent[peer]),
			Psi:    transcript.Scalar(secp256k1.NewScalar().Subtract(&s.phi, factors[peer]).Bytes()),
		}
		for i := range vole.Length {
			opening.Offsets[i] = transcript.Scalar(secp256k1.NewScalar().Subtract(&s.secrets[i], &sent[peer].Factors[i]).Bytes())
			s.products[i].Add(&s.products[i], &sent[peer].Shares[i])
		}
	}
	s.round = roundFinish
	return openings, nil
}

// computeGammas returns the sender's shares times G.
func computeGammas(sent *vole.SenderOutput) (gammas [vole.Length]transcript.Point) {
	var points [vole.Length]curve.Point
	var shares [vole.Length]curve.Scalar
	defer clear(shares[:])
	for i := range shares {
		shares[i].SetSecp256k1(&sent.Shares[i])
	}
	curve.MultiplyBases(points[:], shares[:])
	curve.NormalizePoints(points[:])
	for i := range points {
		gammas[i] = points[i].EncodeSEC1()
	}
	return gammas
}

func (s *Signer) acceptCommitments(commitments *[seat.Count]transcript.Commitment) error {
	for peer := range s.getPeers().All() {
		commitment := &commitments[peer]
		if commitment.Session != s.session {
			// The coordinator may have sent the peer another statement.
			return fmt.Errorf("%w: seat %d signs another statement", transcript.ErrInconsistent, peer)
		}
		var fields transcript.Decoder
		s.secrets[keyIndex].Add(&s.secrets[keyIndex], fields.DecodeScalar(&commitment.ZeroShare))
		if fields.HasFailed {
			return &transcript.PeerError{Peer: peer, Reason: "the zero share is not below the group order"}
		}
		s.commitments[peer] = commitment.Nonce
	}
	parts := [][]byte{s.session[:]}
	for signer := range s.signers.All() {
		parts = append(parts, s.commitments[signer][:])
	}
	s.view = oracle.Hash("view", parts...)
	return nil
}

// Finish is round 3. Its arguments are indexed by peer, and received holds the
// VOLEs whose factors went into Open. It erases them and s.
func (s *Signer) Finish(openings *[seat.Count]transcript.Opening, received *[seat.Count]*vole.ReceiverOutput) (*transcript.Partial, error) {
	if s.round != roundFinish {
		return nil, ErrWrongRound
	}
	defer func() {
		for peer := range s.getPeers().All() {
			received[peer].Erase()
		}
		s.Erase()
	}()
	// The views come first, so that a third party cannot make an honest peer fail a pairwise check.
	for peer := range s.getPeers().All() {
		if openings[peer].View != s.view {
			return nil, fmt.Errorf("%w: seat %d received other nonce commitments", transcript.ErrInconsistent, peer)
		}
	}
	// mask becomes phi_i plus every psi, and s.points becomes R and the public key.
	mask := secp256k1.NewScalarFrom(&s.phi)
	defer mask.Zero()
	for peer := range s.getPeers().All() {
		if err := s.acceptOpening(peer, &openings[peer], received[peer], mask); err != nil {
			return nil, err
		}
	}
	if !s.points[keyIndex].IsEqual(&s.publicKey) {
		return nil, fmt.Errorf("%w: the key shares do not add up to the public key", transcript.ErrInconsistent)
	}
	partial := &transcript.Partial{Nonce: s.points[nonceIndex].EncodeSEC1()}
	r, _ := transcript.ReduceX(&partial.Nonce)
	if r.IsZero() == 1 {
		return nil, fmt.Errorf("%w: r is zero", transcript.ErrInconsistent)
	}
	for i := range vole.Length {
		s.products[i].Add(&s.products[i], s.secrets[i].Multiply(&s.secrets[i], mask))
	}
	u, v := &s.products[nonceIndex], &s.products[keyIndex]
	w := v.Add(v.Multiply(v, r), s.phi.Multiply(&s.phi, &s.digest))
	partial.U, partial.W = transcript.Scalar(u.Bytes()), transcript.Scalar(w.Bytes())
	return partial, nil
}

// acceptOpening runs the pairwise checks of round 3, and adds the peer's terms
// to s.points, s.products and mask.
func (s *Signer) acceptOpening(peer seat.Index, opening *transcript.Opening, received *vole.ReceiverOutput, mask *secp256k1.Scalar) error {
	if s.commitToNonce(peer, &opening.Points[nonceIndex], &opening.Salt) != s.commitments[peer] {
		return &transcript.PeerError{Peer: peer, Reason: "the nonce does not match its commitment"}
	}
	var fields transcript.Decoder
	var scalar curve.Scalar
	defer scalar.Erase()
	mask.Add(mask, fields.DecodeScalar(&opening.Psi))
	for i := range vole.Length {
		point, gamma := fields.DecodePoint(&opening.Points[i]), fields.DecodePoint(&opening.Gammas[i])
		offset := fields.DecodeScalar(&opening.Offsets[i])
		if fields.HasFailed {
			return &transcript.PeerError{Peer: peer, Reason: "a point or scalar is not canonical"}
		}
		share := received.Shares[i].Add(&received.Shares[i], offset.Multiply(offset, &received.Factor))
		offset.Zero()
		// chi * point = Gamma + d * G proves that the peer multiplied the logarithm of point.
		var left, right curve.Point
		left.Multiply(scalar.SetSecp256k1(&received.Factor), &point)
		if !left.IsEqual(right.Add(right.MultiplyBase(scalar.SetSecp256k1(share)), &gamma)) {
			return &transcript.PeerError{Peer: peer, Reason: "a VOLE input does not match its point"}
		}
		s.points[i].Add(&s.points[i], &point)
		s.products[i].Add(&s.products[i], share)
	}
	return nil
}

// Erase zeroes the secrets of s. Later rounds return ErrWrongRound.
func (s *Signer) Erase() { *s = Signer{} }

func (s *Signer) getPeers() seat.Set { return s.signers.Without(s.self) }

// commitToSecret sets s.points[index] = s.secrets[index] * G and returns its encoding.
func (s *Signer) commitToSecret(index int) transcript.Point {
	var secret curve.Scalar
	defer secret.Erase()
	return s.points[index].MultiplyBase(secret.SetSecp256k1(&s.secrets[index])).EncodeSEC1()
}

func (s *Signer) commitToNonce(signer seat.Index, nonce *transcript.Point, salt *[32]byte) [32]byte {
	return oracle.Hash("nonce", s.session[:], []byte{byte(signer)}, nonce[:], salt[:])
}

func drawScalar(target *secp256k1.Scalar) {
	var scalar curve.Scalar
	target.Set(scalar.SetRandom(curve.Secp256k1).AsSecp256k1())
	scalar.Erase()
}
