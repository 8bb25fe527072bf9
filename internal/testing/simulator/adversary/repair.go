package adversary

import (
	"crypto/ed25519"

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

	adversary *Adversary
	// keys holds the one-time keys of the recipient and of the impersonated helpers.
	keys       [seat.Count]upke.PrivateKey
	helperKeys [seat.Count]repair.HelperKey
	parts      [][]byte
	// answered is indexed by round.
	answered map[repair.Round]seat.Set
	sum      []byte
}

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
	if r.parts = append(r.parts, part); isRoundComplete {
		r.removeMasks()
	}
	return isRoundComplete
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
