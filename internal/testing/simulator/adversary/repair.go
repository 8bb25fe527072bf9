package adversary

import (
	"bytes"
	"crypto/ed25519"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Repair is a repair in which the adversary is the recipient, and each helper that is not in Honest.
// Its helpers contribute shares of 0, so the result is the weighted sum of the honest helpers' shares.
type Repair struct {
	Session repair.Session
	Honest  seat.Set
	// Reflection, unless it is nil, replaces that sum with an attack on one helper's masks. It needs 2 honest helpers.
	Reflection *Reflection

	adversary *Adversary
	// keys holds the one-time keys of the recipient and of the impersonated helpers.
	keys       [seat.Count]upke.PrivateKey
	helperKeys [seat.Count]repair.HelperKey
	parts      [][]byte
	// answered is indexed by round.
	answered map[repair.Round]seat.Set
	sum      []byte
}

// Reflection lets the impersonated helper Reflector present the one-time key of the honest helper Source as its
// own, so that the other honest helper has one pair seed with both. Its two masks might then cancel.
type Reflection struct{ Reflector, Source seat.Index }

// StartRepair returns a repair whose first request, of round repair.RoundKeys, the caller sends to the honest helpers.
func (a *Adversary) StartRepair(id EpochID, recipient seat.Index, honest, impersonated seat.Set) *Repair {
	r := &Repair{Honest: honest, adversary: a, answered: map[repair.Round]seat.Set{}}
	for index := range impersonated.With(recipient).All() {
		r.keys[index] = upke.GenerateKey()
		r.helperKeys[index].Key = r.keys[index].GetPublicKey()
	}
	r.Session = repair.Session{Shard: id.Shard, Epoch: id.Epoch, Recipient: recipient, Helpers: honest | impersonated, RecipientKey: r.helperKeys[recipient].Key}
	return r
}

// BuildPartsRequest returns the second request. memberKeys holds the private keys that its receiver accepts for the impersonated helpers.
func (r *Repair) BuildPartsRequest(memberKeys [seat.Count]ed25519.PrivateKey) *repair.Request {
	keys := r.helperKeys
	if r.Reflection != nil {
		keys[r.Reflection.Reflector].Key = keys[r.Reflection.Source].Key
	}
	for index := range (r.Session.Helpers &^ r.Honest).All() {
		digest := r.Session.ComputeKeyDigest(r.adversary.transcript.getState(), index, keys[index].Key)
		keys[index].Signature = ed25519.Sign(memberKeys[index], digest[:])
	}
	return &repair.Request{Round: repair.RoundParts, Session: r.Session, HelperKeys: &keys}
}

// HandleResponse reports whether a response completes its round. After round repair.RoundParts the adversary has the result.
func (r *Repair) HandleResponse(from seat.Index, response *repair.Response) (isRoundComplete bool) {
	if response.IsRefusal || r.answered[response.Round].Has(from) {
		return false
	}
	r.answered[response.Round] = r.answered[response.Round].With(from)
	isRoundComplete = r.answered[response.Round] == r.Honest
	if response.Round == repair.RoundKeys {
		r.helperKeys[from] = response.HelperKey
		return isRoundComplete
	}
	context := codec.ComputeDigest("repair-part", r.adversary.transcript.getState().Scope, r.Session, from, nil)
	part, err := upke.Open(r.keys[r.Session.Recipient], context[:], response.Data)
	requireNoError(err)
	switch r.parts = append(r.parts, part); {
	case r.Reflection != nil && from != r.Reflection.Source:
		r.tryReflection(from, part)
	case r.Reflection == nil && isRoundComplete:
		r.removeMasks()
	}
	return isRoundComplete
}

// tryReflection removes the mask that it knows from a helper's part, and keeps the result if it matches the helper's checksum.
func (r *Repair) tryReflection(helper seat.Index, part []byte) {
	a, id := r.adversary, EpochID{r.Session.Shard, r.Session.Epoch}
	shard := a.transcript.getState().Shards[id.Shard]
	var pairSeeds [seat.Count]sharing.Seed
	pairSeeds[r.Reflection.Reflector], pairSeeds[r.Reflection.Source] = placeholderSeed, placeholderSeed
	var err error
	for peer := range (r.Session.Helpers &^ r.Honest).Without(r.Reflection.Reflector).All() {
		pairSeeds[peer], err = upke.DeriveSharedSecret(r.keys[peer], r.helperKeys[helper].Key)
		requireNoError(err)
	}
	masks, err := sharing.ComputeRepairPart(shard.Curve, helper, r.Session.Helpers, r.Session.Recipient, pairSeeds, make([]byte, len(part)))
	requireNoError(err)
	scale, subtrahends := new(curve.Scalar).SetLagrangeAt(shard.Curve, r.Session.Helpers, helper, curve.GetX(r.Session.Recipient)), decodeScalars(shard.Curve, masks)
	scale.Invert(scale)
	var shares []byte
	for slot, value := range decodeScalars(shard.Curve, part) {
		share := value.Multiply(value.Subtract(&value, &subtrahends[slot]), scale).Encode()
		shares = append(shares, share[:]...)
	}
	checksum, err := sharing.ComputeChecksum(shard.Curve, shard.DeriveWeights(), shares)
	expected, expectedErr := sharing.InterpolateChecksum(shard.Curve, a.transcript.records[id].GetChecksums(), helper)
	if requireNoError(errors.Join(err, expectedErr)); bytes.Equal(checksum, expected) {
		a.addShares(id, helper, shares)
	}
}

func (r *Repair) removeMasks() {
	a, session := r.adversary, r.Session
	shard := a.transcript.getState().Shards[session.Shard]
	var err error
	for helper := range (session.Helpers &^ r.Honest).All() {
		var pairSeeds [seat.Count]sharing.Seed
		for peer := range session.Helpers.Without(helper).All() {
			pairSeeds[peer], err = upke.DeriveSharedSecret(r.keys[helper], r.helperKeys[peer].Key)
			requireNoError(err)
		}
		masks, err := sharing.ComputeRepairPart(shard.Curve, helper, session.Helpers, session.Recipient, pairSeeds, make([]byte, shard.SlotCount*curve.ScalarSize))
		requireNoError(err)
		r.parts = append(r.parts, masks)
	}
	r.sum, err = sharing.SumRepairParts(shard.Curve, r.parts)
	requireNoError(err)
	if id := (EpochID{session.Shard, session.Epoch}); r.Honest == session.Helpers {
		a.addShares(id, session.Recipient, r.sum)
	} else {
		a.repairs[id] = append(a.repairs[id], r)
	}
}
