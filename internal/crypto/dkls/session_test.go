package dkls

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	secp256k1 "gitlab.com/yawning/secp256k1-voi"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// testGroup holds the Shamir shares of one key and, indexed by VOLE sender and
// receiver, the setups that have been needed so far.
type testGroup struct {
	t         testing.TB
	publicKey []byte
	shares    [seat.Count][32]byte
	senders   [seat.Count][seat.Count]*softspoken.Sender
	receivers [seat.Count][seat.Count]*softspoken.Receiver
}

func newTestGroup(t testing.TB) *testGroup {
	var coefficients [seat.Threshold]secp256k1.Scalar
	for i := range coefficients {
		drawScalar(&coefficients[i])
	}
	g := &testGroup{t: t, publicKey: secp256k1.NewIdentityPoint().ScalarBaseMult(&coefficients[0]).CompressedBytes()}
	for i := range g.shares {
		share := secp256k1.NewScalar()
		for degree := seat.Threshold - 1; degree >= 0; degree-- {
			share.Add(share.Multiply(share, secp256k1.NewScalarFromUint64(uint64(i+1))), &coefficients[degree])
		}
		g.shares[i] = [32]byte(share.Bytes())
	}
	return g
}

func (g *testGroup) newStatement(signers seat.Set) *transcript.Statement {
	statement := &transcript.Statement{Signers: signers, PublicKey: g.publicKey}
	rand.Read(statement.Context[:])
	rand.Read(statement.Digest[:])
	return statement
}

func visitPairs(signers seat.Set, visit func(from, to seat.Index)) {
	for from := range signers.All() {
		for to := range signers.Without(from).All() {
			visit(from, to)
		}
	}
}

func (g *testGroup) createSetups(signers seat.Set) {
	visitPairs(signers, func(from, to seat.Index) {
		if g.senders[from][to] != nil {
			return
		}
		context := [32]byte{byte(from), byte(to)}
		pending, request := softspoken.StartSetup(context)
		receiver, response, err := softspoken.AcceptSetup(context, request)
		require.NoError(g.t, err)
		g.receivers[from][to] = receiver
		g.senders[from][to], err = pending.Finish(response)
		require.NoError(g.t, err)
	})
}

// testSession holds every signer's state. The first index of each table is the
// seat that holds or receives the value.
type testSession struct {
	*testGroup
	statement   *transcript.Statement
	pairs       [seat.Count][seat.Count]Pair
	nonces      [seat.Count]*Nonce
	signers     [seat.Count]*Signer
	commitments [seat.Count][seat.Count]transcript.Commitment
	openings    [seat.Count][seat.Count]transcript.Opening
	partials    [seat.Count]transcript.Partial
}

func (g *testGroup) newSession(statement *transcript.Statement) *testSession {
	g.createSetups(statement.Signers)
	return &testSession{testGroup: g, statement: statement}
}

func (s *testSession) precomputeSecrets() {
	visitPairs(s.statement.Signers, func(from, to seat.Index) {
		pending, request, err := vole.Start(nil, s.receivers[from][to])
		require.NoError(s.t, err)
		responded, response, err := vole.Respond(nil, s.senders[from][to], request)
		require.NoError(s.t, err)
		received, err := pending.Finish(response)
		require.NoError(s.t, err)
		sent, err := responded.Finish(&received.Key)
		require.NoError(s.t, err)
		s.pairs[to][from].Received, s.pairs[to][from].ReceivedKey = &received, received.Key
		s.pairs[from][to].Sent, s.pairs[from][to].SentKey = &sent, received.Key
	})
	for signer := range s.statement.Signers.All() {
		s.nonces[signer] = GenerateNonces(&s.statement.Group, signer)[0]
	}
}

func (s *testSession) runCommitRound() {
	for from := range s.statement.Signers.All() {
		var err error
		s.signers[from], err = startSigner(s.statement, from, &s.shares[from], s.nonces[from])
		require.NoError(s.t, err)
	}
	visitPairs(s.statement.Signers, func(from, to seat.Index) { s.commitments[to][from] = s.signers[from].GetCommitment() })
}

func (s *testSession) runOpenRound() error {
	for from := range s.statement.Signers.All() {
		openings, err := s.signers[from].Open(&s.commitments[from], &s.pairs[from])
		if err != nil {
			return err
		}
		for to := range openings {
			s.openings[to][from] = openings[to]
		}
	}
	return nil
}

func (s *testSession) runFinishRound() error {
	for signer := range s.statement.Signers.All() {
		partial, err := s.signers[signer].Finish(&s.openings[signer], &s.pairs[signer])
		if err != nil {
			return err
		}
		s.partials[signer] = partial
	}
	return nil
}

// signStatement runs a session, and calls alter after each round with its number.
func (g *testGroup) signStatement(statement *transcript.Statement, alter func(s *testSession, round int)) (*transcript.Signature, error) {
	s := g.newSession(statement)
	s.precomputeSecrets()
	s.runCommitRound()
	alter(s, 1)
	if err := s.runOpenRound(); err != nil {
		return nil, err
	}
	alter(s, 2)
	if err := s.runFinishRound(); err != nil {
		return nil, err
	}
	alter(s, 3)
	return transcript.Combine(statement, &s.partials)
}

func keepMessages(*testSession, int) {}

func startSigner(statement *transcript.Statement, self seat.Index, share *[32]byte, nonce *Nonce) (*Signer, error) {
	signer := new(Signer)
	return signer, signer.Start(statement, self, share, nonce)
}
