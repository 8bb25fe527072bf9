package dkls

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"testing/cryptotest"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

var firstSigners = seat.NewSet(0, 1, 2, 3)

// requireValid checks a signature with btcec, which shares no code with the signer.
func requireValid(t testing.TB, statement *transcript.Statement, signature *transcript.Signature) {
	var r, s btcec.ModNScalar
	require.False(t, r.SetByteSlice(signature.Bytes[:32]) || s.SetByteSlice(signature.Bytes[32:]))
	require.False(t, s.IsOverHalfOrder())
	const compressedHeader = 27 + 4
	compact := append([]byte{compressedHeader + signature.RecoveryID}, signature.Bytes[:]...)
	recovered, _, err := ecdsa.RecoverCompact(compact, statement.Digest[:])
	require.NoError(t, err)
	require.Equal(t, statement.PublicKey, recovered.SerializeCompressed())
	require.True(t, ecdsa.NewSignature(&r, &s).Verify(statement.Digest[:], recovered))
}

func TestEverySetSignsUnderRootAndDerivedKeys(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	g := newTestGroup(t)
	root, err := bip32.NewRoot(g.publicKey, [32]byte{1})
	require.NoError(t, err)
	sets := seat.ListSets(seat.Threshold)
	require.Len(t, sets, 35)
	for i, signers := range sets {
		for _, path := range [][]uint32{nil, {0, uint32(i)}} {
			child, tweak, err := root.Derive(path)
			require.NoError(t, err)
			statement := g.newStatement(signers)
			statement.PublicKey, statement.Tweak = child.PublicKey[:], tweak
			signature, err := g.signStatement(statement, keepMessages)
			require.NoError(t, err)
			requireValid(t, statement, signature)
		}
	}
}

func TestDigestsAtTheEndsOfTheRange(t *testing.T) {
	g := newTestGroup(t)
	for _, filler := range []byte{0, 0xff} {
		statement := g.newStatement(firstSigners)
		statement.Digest = [32]byte(bytes.Repeat([]byte{filler}, 32))
		signature, err := g.signStatement(statement, keepMessages)
		require.NoError(t, err)
		requireValid(t, statement, signature)
	}
}

// buildPartials returns partials that combine to the given nonce and s, and the
// statement for which that is a signature under the private key 5.
func buildPartials(nonce, s *secp256k1.Scalar) (*transcript.Statement, *[seat.Count]transcript.Partial) {
	key := secp256k1.NewScalarFromUint64(5)
	point := transcript.Point(secp256k1.NewIdentityPoint().ScalarBaseMult(nonce).UncompressedBytes())
	r, _ := transcript.ReduceX(&point)
	digest := secp256k1.NewScalar().Multiply(s, nonce)
	statement := &transcript.Statement{
		Signers: firstSigners, PublicKey: secp256k1.NewIdentityPoint().ScalarBaseMult(key).CompressedBytes(),
		Digest: [32]byte(digest.Subtract(digest, r.Multiply(r, key)).Bytes()),
	}
	partials := new([seat.Count]transcript.Partial)
	for signer := range firstSigners.All() {
		partials[signer] = transcript.Partial{Nonce: point, U: transcript.Scalar{31: 1}, W: transcript.Scalar(s.Bytes())}
	}
	return statement, partials
}

func TestCombineEncodesShortAndHighValues(t *testing.T) {
	one, two := secp256k1.NewScalarFromUint64(1), secp256k1.NewScalarFromUint64(2)
	// 1/2 is (q+1)/2, the lowest high value. The x coordinate of G/2 has 11 leading zero bytes.
	half := secp256k1.NewScalar().Invert(two)
	negate := func(s *secp256k1.Scalar) *secp256k1.Scalar { return secp256k1.NewScalar().Negate(s) }
	recoveryIDs := map[byte]bool{}
	for _, nonce := range []*secp256k1.Scalar{half, negate(half), two} {
		for s, expected := range map[*secp256k1.Scalar]*secp256k1.Scalar{
			one: one, negate(one): one, half: negate(half), negate(half): negate(half),
		} {
			statement, partials := buildPartials(nonce, s)
			signature, err := transcript.Combine(statement, partials)
			require.NoError(t, err)
			requireValid(t, statement, signature)
			require.Equal(t, expected.Bytes(), signature.Bytes[32:])
			require.Equal(t, nonce != two, bytes.HasPrefix(signature.Bytes[:], make([]byte, 11)))
			recoveryIDs[signature.RecoveryID] = true
		}
	}
	require.Equal(t, map[byte]bool{0: true, 1: true}, recoveryIDs)
}

// Ordinary verification accepts -s, which would give the wrong recovery ID.
func TestCombineRejectsNegatedAndZeroValues(t *testing.T) {
	s := secp256k1.NewScalarFromUint64(9)
	for name, alter := range map[string]func(*transcript.Partial){
		"negated s": func(p *transcript.Partial) { p.W = transcript.Scalar(secp256k1.NewScalar().Negate(s).Bytes()) },
		"zero s":    func(p *transcript.Partial) { p.W = transcript.Scalar{} },
		"zero u":    func(p *transcript.Partial) { p.U = transcript.Scalar{} },
	} {
		statement, partials := buildPartials(secp256k1.NewScalarFromUint64(3), s)
		for signer := range firstSigners.All() {
			alter(&partials[signer])
		}
		_, err := transcript.Combine(statement, partials)
		require.ErrorIs(t, err, transcript.ErrInconsistent, name)
	}
}

// getMessage returns the message of a round from seat 1, to seat 0 or to Combine.
func (s *testSession) getMessage(round int) any {
	return []any{&s.commitments[0][1], &s.openings[0][1], &s.partials[1]}[round-1]
}

// listFields returns the memory of each byte array in a message, by name.
func listFields(message any) map[string][]byte {
	if commitment, isCommitment := message.(*transcript.Commitment); isCommitment {
		return map[string][]byte{"Commitment": commitment[:]}
	}
	fields := map[string][]byte{}
	for field, value := range reflect.ValueOf(message).Elem().Fields() {
		if field.Type.Elem().Kind() == reflect.Uint8 {
			fields[field.Name] = value.Bytes()
			continue
		}
		for i := range value.Len() {
			fields[fmt.Sprint(field.Name, i)] = value.Index(i).Bytes()
		}
	}
	return fields
}

func TestEachAlteredFieldAbortsTheSession(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 2)
	g := newTestGroup(t)
	alterations := map[string]func(field []byte){
		"zeros":        func(field []byte) { clear(field) },
		"out of range": func(field []byte) { copy(field, bytes.Repeat([]byte{0xff}, len(field))) },
		"other valid value": func(field []byte) {
			if point, err := secp256k1.NewPointFromBytes(field); err == nil {
				copy(field, point.Negate(point).UncompressedBytes())
			} else {
				field[len(field)-1] ^= 1
			}
		},
	}
	// The check of each of these covers only one peer's messages.
	pairwiseFields := []string{"2 Salt", "2 Points0", "2 Points1", "2 Offsets0", "2 Offsets1", "2 Gamma"}
	fieldCount := 0
	for round := 1; round <= 3; round++ {
		for name := range listFields(new(testSession).getMessage(round)) {
			fieldCount++
			for kind, alterField := range alterations {
				label, lastRound := fmt.Sprint(round, " ", name), 0
				signature, err := g.signStatement(g.newStatement(firstSigners), func(s *testSession, finishedRound int) {
					if lastRound = finishedRound; finishedRound == round {
						alterField(listFields(s.getMessage(round))[name])
					}
				})
				require.Nil(t, signature, "%s: %s", label, kind)
				if peerError, ok := errors.AsType[*transcript.PeerError](err); ok {
					require.EqualValues(t, 1, peerError.Peer, "%s: %s", label, kind)
				} else {
					require.ErrorIs(t, err, transcript.ErrInconsistent, "%s: %s", label, kind)
					require.NotContains(t, pairwiseFields, label, kind)
				}
				// Only the final verification can detect another psi.
				if round < 3 && name != "Psi" {
					require.Less(t, lastRound, 3, "%s: %s: a partial was released", label, kind)
				}
			}
		}
	}
	require.Equal(t, 12, fieldCount)
}

// Seat 3 shows seat 0 one nonce and seats 1 and 2 another, each with valid proofs.
func TestSplitViewOfTheNonceReleasesNoPartial(t *testing.T) {
	g := newTestGroup(t)
	s := g.newSession(g.newStatement(firstSigners))
	s.precomputeSecrets()
	s.runCommitRound()
	clone, err := startSigner(s.statement, 3, &g.shares[3], GenerateNonces(&s.statement.Group, 3)[0])
	require.NoError(t, err)
	s.commitments[0][3] = clone.GetCommitment()
	pairs := s.pairs[3]
	for peer := range clone.getPeers().All() {
		pairs[peer].Sent = new(*pairs[peer].Sent)
	}
	cloneOpenings, err := clone.Open(&s.commitments[3], &pairs)
	require.NoError(t, err)
	require.NoError(t, s.runOpenRound())
	s.openings[0][3] = cloneOpenings[0]
	for honest := range 3 {
		_, err := s.signers[honest].Finish(&s.openings[honest], &s.pairs[honest])
		require.ErrorIs(t, err, transcript.ErrInconsistent)
	}
}

func TestWrongShareReleasesNoPartial(t *testing.T) {
	g := newTestGroup(t)
	g.shares[2][31] ^= 1
	_, err := g.signStatement(g.newStatement(firstSigners), func(_ *testSession, round int) { require.Less(t, round, 3) })
	require.ErrorContains(t, err, "do not add up to the public key")
}

func TestSignerRunsOnceAndErasesItsSecrets(t *testing.T) {
	g := newTestGroup(t)
	var pair Pair
	_, err := g.signStatement(g.newStatement(firstSigners), func(s *testSession, round int) {
		if round == 1 {
			pair = s.pairs[0][1]
			_, err := startSigner(s.statement, 0, &g.shares[0], s.nonces[0])
			require.ErrorContains(t, err, "the nonce is spent")
		}
		if round != 2 {
			require.ErrorIs(t, s.runFinishRound(), ErrWrongRound)
		}
		if round != 1 {
			require.ErrorIs(t, s.runOpenRound(), ErrWrongRound)
		}
		if round == 3 {
			require.Zero(t, *s.signers[0])
			require.Zero(t, *s.nonces[0])
			require.Zero(t, s.pairs[0][1])
			require.Zero(t, *pair.Sent)
			require.Zero(t, *pair.Received)
		}
	})
	require.NoError(t, err)
}

func TestNewSignerRejectsInvalidStatements(t *testing.T) {
	g := newTestGroup(t)
	for name, alter := range map[string]func(*transcript.Statement){
		"3 signers":    func(s *transcript.Statement) { s.Signers = seat.NewSet(0, 1, 2) },
		"not a signer": func(s *transcript.Statement) { s.Signers = seat.NewSet(1, 2, 3, 4) },
		"seat 7":       func(s *transcript.Statement) { s.Signers = seat.NewSet(0, 1, 2, 7) },
		"group":        func(s *transcript.Statement) { s.Group[0] ^= 1 },
		"public key":   func(s *transcript.Statement) { s.PublicKey = s.PublicKey[1:] },
		"tweak":        func(s *transcript.Statement) { s.Tweak = [32]byte(bytes.Repeat([]byte{0xff}, 32)) },
	} {
		statement := g.newStatement(firstSigners)
		nonce := GenerateNonces(&statement.Group, 0)[0]
		alter(statement)
		_, err := startSigner(statement, 0, &g.shares[0], nonce)
		require.Error(t, err, name)
		require.Zero(t, *nonce, name)
	}
}

func FuzzRoundMessages(f *testing.F) {
	g := newTestGroup(f)
	for round := range uint8(3) {
		f.Add(round, uint16(70), []byte{0xff, 0})
	}
	f.Fuzz(func(t *testing.T, round uint8, offset uint16, patch []byte) {
		g.t = t
		isAltered, statement := false, g.newStatement(firstSigners)
		signature, err := g.signStatement(statement, func(s *testSession, finishedRound int) {
			if finishedRound != int(round%3)+1 {
				return
			}
			original, err := binary.Append(nil, binary.BigEndian, s.getMessage(finishedRound))
			require.NoError(t, err)
			altered := bytes.Clone(original)
			copy(altered[int(offset)%len(altered):], patch)
			isAltered = !bytes.Equal(original, altered)
			_, err = binary.Decode(altered, binary.BigEndian, s.getMessage(finishedRound))
			require.NoError(t, err)
		})
		require.Equal(t, isAltered, err != nil, "error: %v", err)
		if err == nil {
			requireValid(t, statement, signature)
		}
	})
}

// The coordinator relays the commitments, so two honest signers may hold different statements or VOLEs.
func TestDisagreementOfHonestSignersIdentifiesNobody(t *testing.T) {
	g := newTestGroup(t)
	for name, alter := range map[string]func(*testSession){
		"statement":    func(s *testSession) { s.signers[1].session[0] ^= 1 },
		"sent key":     func(s *testSession) { s.pairs[1][0].SentKey[0] ^= 1 },
		"received key": func(s *testSession) { s.pairs[1][0].ReceivedKey[0] ^= 1 },
	} {
		s := g.newSession(g.newStatement(firstSigners))
		s.precomputeSecrets()
		s.runCommitRound()
		alter(s)
		pair := s.pairs[0][1]
		require.NoError(t, s.runOpenRound())
		for signer := range firstSigners.All() {
			_, err := s.signers[signer].Finish(&s.openings[signer], &s.pairs[signer])
			require.ErrorIs(t, err, transcript.ErrInconsistent, "%s: seat %d", name, signer)
		}
		require.Zero(t, *pair.Sent)
		require.Zero(t, *pair.Received)
	}
}

func TestKeyShareIsFreshInEachSession(t *testing.T) {
	g, keyPoints := newTestGroup(t), map[transcript.Point]bool{}
	for range 2 {
		_, err := g.signStatement(g.newStatement(firstSigners), func(s *testSession, round int) {
			if round == 2 {
				keyPoints[s.openings[0][1].Points[keyIndex]] = true
			}
		})
		require.NoError(t, err)
	}
	require.Len(t, keyPoints, 2)
}
