package adversary

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The purposes in the HPKE contexts of package exchange.
const (
	PurposeDeal  = "deal"
	PurposeSeeds = "seeds"
)

// EpochID names the shares of an epoch, and the exchange that produces them.
type EpochID struct {
	Shard uint32
	Epoch uint64
}

func getNextEpoch(plan *groupstate.Plan) EpochID {
	return EpochID{Shard: plan.Subject.Shard, Epoch: plan.Subject.Epoch + 1}
}

// ciphertext holds seeds (in a record) or contributions to seeds (in a deal).
type ciphertext struct {
	purpose           string
	plan              *groupstate.Plan
	sender, recipient seat.Index
	recipientKey      upke.PublicKey
	data              []byte
}

// Transcript holds the public data of a group's exchanges.
type Transcript struct {
	getState    func() *groupstate.State
	plans       map[[16]byte]*groupstate.Plan
	records     map[EpochID]*groupstate.Record
	ciphertexts []ciphertext
}

// NewTranscript returns an empty transcript. getState returns the group's certified state.
func NewTranscript(getState func() *groupstate.State) *Transcript {
	return &Transcript{getState: getState, plans: map[[16]byte]*groupstate.Plan{}, records: map[EpochID]*groupstate.Record{}}
}

// BuildContext returns the HPKE context of an exchange's ciphertext.
func BuildContext(purpose string, scope roster.Scope, plan *groupstate.Plan, sender, recipient seat.Index) []byte {
	digest := codec.ComputeDigest(purpose, plan.ComputeDigest(scope), sender, recipient)
	return digest[:]
}

// FindPlan returns the plan of an attempt, or nil before its deal round.
func (t *Transcript) FindPlan(attempt [16]byte) *groupstate.Plan { return t.plans[attempt] }

// AddMessage stores the plan and the deals in a control message.
func (t *Transcript) AddMessage(sender, receiver seat.Index, message *member.Message) {
	request, response := message.ExchangeRequest, message.ExchangeResponse
	switch {
	case request != nil && request.Plan != nil:
		t.plans[request.Attempt] = request.Plan
	case request != nil && request.Deals != nil:
		// The leader's own deal appears only here.
		var deals [seat.Count][]byte
		deals[receiver] = request.Deals[sender]
		t.addCiphertexts(PurposeDeal, t.plans[request.Attempt], sender, deals, [seat.Count]upke.PublicKey{})
	case response != nil && response.Round == exchange.RoundDeal:
		t.addCiphertexts(PurposeDeal, t.plans[response.Attempt], sender, response.Deals, [seat.Count]upke.PublicKey{})
	}
}

// AddRecord stores a record that has taken effect. standingKeys holds the shard's update keys before it.
func (t *Transcript) AddRecord(record *groupstate.Record, standingKeys [seat.Count]upke.PublicKey) {
	plan := &record.Plan
	t.records[getNextEpoch(plan)] = record
	for sender := range plan.Participants.All() {
		t.addCiphertexts(PurposeSeeds, plan, sender, record.Seals[plan.GetRank(sender)].Ciphertexts, standingKeys)
	}
}

func (t *Transcript) addCiphertexts(purpose string, plan *groupstate.Plan, sender seat.Index, ciphertexts [seat.Count][]byte, keys [seat.Count]upke.PublicKey) {
	for recipient := range seat.Full.Filter(func(i seat.Index) bool { return len(ciphertexts[i]) > 0 }).All() {
		if plan.Participants.Has(recipient) {
			keys[recipient] = plan.Offers[plan.GetRank(recipient)]
		}
		t.ciphertexts = append(t.ciphertexts, ciphertext{purpose, plan, sender, recipient, keys[recipient], ciphertexts[recipient]})
	}
}
