package repair

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/sharingtest"
)

// forgedSession is an attempt of a corrupt recipient. Its results cover slot 0.
type forgedSession struct {
	Session
	*fixture
	key        upke.PrivateKey
	helperKeys [seat.Count]HelperKey
}

func (f *fixture) startForgedSession(helpers seat.Set) *forgedSession {
	s := &forgedSession{fixture: f, key: upke.GenerateKey()}
	s.Session = Session{Epoch: f.State.Shards[0].Epoch, Recipient: recipientSeat, Helpers: helpers, RecipientKey: s.key.GetPublicKey()}
	for helper := range helpers.All() {
		response, err := f.helpers[helper].HandleRequest(recipientSeat, &Request{Round: RoundKeys, Session: s.Session})
		require.NoError(f.t, err)
		s.helperKeys[helper] = response.HelperKey
	}
	return s
}

func (s *forgedSession) decodeShare(shares []byte) *curve.Scalar {
	var share curve.Scalar
	require.NoError(s.t, share.Decode(s.State.Shards[0].Curve, shares[:curve.ScalarSize]))
	return &share
}

func (s *forgedSession) getCoefficient(helper seat.Index) *curve.Scalar {
	return new(curve.Scalar).SetLagrangeAt(s.State.Shards[0].Curve, s.Helpers, helper, curve.GetX(recipientSeat))
}

// sumParts returns the sum of the parts that helpers send. A refusal counts as 0.
func (s *forgedSession) sumParts(helpers seat.Set) *curve.Scalar {
	sum := new(curve.Scalar).SetUint64(s.State.Shards[0].Curve, 0)
	for helper := range helpers.All() {
		response, err := s.helpers[helper].HandleRequest(recipientSeat, &Request{Round: RoundParts, Session: s.Session, HelperKeys: &s.helperKeys})
		if err == nil {
			context := s.computeDigest(s.helpers[helper].Host.GetState().Scope, "part", helper, nil)
			part, err := upke.Open(s.key, context[:], response.Data)
			require.NoError(s.t, err)
			sum.Add(sum, s.decodeShare(part))
		}
	}
	return sum
}

// solveShare returns the share of helper, if its weighted share is weighted.
func (s *forgedSession) solveShare(helper seat.Index, weighted *curve.Scalar) []byte {
	coefficient := s.getCoefficient(helper)
	share := weighted.Multiply(weighted, coefficient.Invert(coefficient)).Encode()
	return share[:]
}

func (f *fixture) isPrivateKey(shares [seat.Count][]byte, holders seat.Set) bool {
	shard := f.State.Shards[0]
	secret, err := sharingtest.InterpolateSecret(shard.Curve, shares, holders, 0)
	require.NoError(f.t, err)
	return bytes.HasPrefix(shard.PublicKeys, new(curve.Point).MultiplyBase(secret).Encode())
}

// Seat 0 signs the ephemeral key of the target as its own. Seats 1 and 2 then have one pairwise
// secret with both, and they subtract the mask of a lower seat and add that of a higher one.
func TestHelperThatCopiesAnEphemeralKeyCancelsNoMask(t *testing.T) {
	const corruptHelper = 0
	for _, c := range curve.IDs {
		f := newFixture(t, c)
		var shares [seat.Count][]byte
		shares[corruptHelper], shares[recipientSeat] = f.Members[corruptHelper].Shards[0].Shares, f.Members[recipientSeat].Shards[0].Shares
		for _, target := range []seat.Index{3, 4} {
			s := f.startForgedSession(seat.NewSet(corruptHelper, 1, 2, target))
			key := s.helperKeys[target].Key
			s.helperKeys[corruptHelper] = HelperKey{Key: key, Signature: f.Members[corruptHelper].SignAsMember(s.ComputeKeyDigest(f.State, corruptHelper, key))}
			others := new(curve.Scalar).MultiplyAdd(s.getCoefficient(corruptHelper), s.decodeShare(shares[corruptHelper]), s.sumParts(seat.NewSet(1, 2)))
			shares[target] = s.solveShare(target, others.Subtract(s.decodeShare(shares[recipientSeat]), others))
		}
		require.False(t, f.isPrivateKey(shares, seat.NewSet(corruptHelper, 3, 4, recipientSeat)), "2 corrupt members have rebuilt a key on %v", c)
	}
}

// Seats 3 to 5 are on a branch of the log that has erased slot 0, so their parts add nothing to that of a fourth helper.
func TestHelpersOnTwoBranchesOfTheLogServeNoRepairTogether(t *testing.T) {
	f, branch, branchSeats := newFixture(t, curve.Ed25519), newFixture(t, curve.Ed25519), seat.NewSet(3, 4, 5)
	branch.State = exchangetest.CloneState(t, f.State, [32]byte{})
	shard := branch.State.Shards[0]
	var err error
	for i, member := range f.Members {
		branch.Members[i].Shards[0] = new(*member.Shards[0])
		branch.Members[i].Shards[0].Shares = slices.Clone(member.Shards[0].Shares)
	}
	shard.ErasureEpochs = map[int]uint64{0: shard.Epoch + 1}
	shard.KeyChecksum, err = sharing.SubtractKeys(shard.Curve, shard.DeriveWeights(), shard.KeyChecksum, shard.PublicKeys, []int{0})
	require.NoError(t, err)
	branch.CommitRecord(branch.RequireRecord(branch.State.GetSubject(0), branchSeats.With(recipientSeat)))
	f.CommitRecord(f.RequireRecord(f.State.GetSubject(0), seat.Full&^branchSeats))
	for i := range branchSeats.All() {
		f.helpers[i] = branch.helpers[i]
	}

	var shares [seat.Count][]byte
	shares[recipientSeat] = f.Members[recipientSeat].Shards[0].Shares
	for target := range seat.NewSet(0, 1, 2).All() {
		s := f.startForgedSession(branchSeats.With(target))
		shares[target] = s.solveShare(target, s.sumParts(s.Helpers))
	}
	require.False(t, f.isPrivateKey(shares, seat.Full&^branchSeats), "1 corrupt member has rebuilt a key")
}

// Seats 0 and 1 shift slot 0 to another polynomial that has the same key, and the same shares at the other two helpers.
func TestTwoCorruptHelpersGiveNoWrongShares(t *testing.T) {
	f := newFixture(t, curve.Ed25519)
	for corrupt := range seat.NewSet(0, 1).All() {
		var share, offset curve.Scalar
		shares, x := f.Members[corrupt].Shards[0].Shares, curve.GetX(corrupt)
		require.NoError(t, share.Decode(curve.Ed25519, shares[:curve.ScalarSize]))
		encoded := share.Add(&share, offset.SetUint64(curve.Ed25519, uint64(x*(x-curve.GetX(2))*(x-curve.GetX(3))))).Encode()
		copy(shares, encoded[:])
	}
	_, err := f.runRepair(recipientSeat, helperSeats, seat.Full.Without(recipientSeat))
	require.ErrorIs(t, err, sharing.ErrChecksumMismatch)
}
