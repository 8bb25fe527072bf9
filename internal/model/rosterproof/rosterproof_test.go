package rosterproof

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

var testScope = roster.Scope{ClusterID: "cluster", Group: 2}

func deriveMemberKey(index seat.Index, version byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(index), version}, ed25519.SeedSize/2))
}

// partSource describes a member. Its share is secret + epoch*(1009x + 31x^2 + x^3).
type partSource struct {
	secret, epoch    int64
	rosterVersion    uint64
	memberKeyVersion byte
	scope            roster.Scope
	// groupSecret is the private key of the endorsed group key.
	groupSecret int64
}

func (s partSource) buildPart(t *testing.T, index seat.Index) *Part {
	groupKey := new(curve.Point).MultiplyBase(new(curve.Scalar).SetInt64(curve.Ed25519, s.groupSecret))
	part := &Part{Roster: roster.Roster{Version: s.rosterVersion}, GroupKey: roster.Key(groupKey.Encode())}
	digest, x := ComputeEndorsementDigest(s.scope, part.GroupKey), curve.GetX(index)
	part.Endorsement = ed25519.Sign(deriveMemberKey(index, s.memberKeyVersion), digest[:])
	share := new(curve.Scalar).SetInt64(curve.Ed25519, s.secret+s.epoch*(1009*x+31*x*x+x*x*x)).Encode()
	require.NoError(t, part.Sign(s.scope, share[:]))
	return part
}

func newVerifier() *Verifier {
	verifier := &Verifier{Scope: testScope}
	for i := range seat.Full.All() {
		verifier.Trusted.Keys[i] = roster.GetPublicKey(deriveMemberKey(i, 0))
	}
	return verifier
}

var honestSource = partSource{secret: 99, groupSecret: 99, epoch: 1, rosterVersion: 1700, scope: testScope}

func TestProofNeedsFourPartsOfOneEpochRosterAndGroupKey(t *testing.T) {
	for name, alter := range map[string]func(*partSource){
		"another epoch":      func(s *partSource) { s.epoch++ },
		"another roster":     func(s *partSource) { s.rosterVersion++ },
		"a guessed share":    func(s *partSource) { s.secret, s.epoch = 5, 7 },
		"another group key":  func(s *partSource) { s.secret, s.groupSecret = 5, 5 },
		"another member key": func(s *partSource) { s.memberKeyVersion++ },
		"another group":      func(s *partSource) { s.scope.Group++ },
	} {
		verifier, altered := newVerifier(), honestSource
		alter(&altered)
		for i, source := range []partSource{altered, honestSource, altered, honestSource, honestSource, altered, honestSource} {
			isProven, _ := verifier.AddPart(seat.Index(i), source.buildPart(t, seat.Index(i)))
			require.Equal(t, i == 6, isProven, "%s, seat %d", name, i)
		}
	}
}

func TestThreeSharesAndAReplayedPartProveNoOtherRoster(t *testing.T) {
	verifier, forging := newVerifier(), honestSource
	forging.rosterVersion++
	for i := range seat.Index(3) {
		_, err := verifier.AddPart(i, forging.buildPart(t, i))
		require.NoError(t, err)
	}
	replayed := honestSource.buildPart(t, 3)
	replayed.Roster.Version++
	isProven, err := verifier.AddPart(3, replayed)
	require.Error(t, err)
	require.False(t, isProven)
}
