package simulator

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// offerAudit holds the update keys that the members have offered in exchanges.
type offerAudit struct {
	// subjects holds the epoch and revision that each attempt starts from.
	subjects map[[16]byte]groupstate.Subject
	// keys holds each seat's offers since it last lost data.
	keys [seat.Count]map[groupstate.Subject]upke.PublicKey
}

// observeOffer requires a member that has lost no data to offer one update key
// per shard, epoch and revision. A record is sealed to that key, so a second key would
// make the member need repair if a delayed invitation arrived before it applies the record.
func (c *checker) observeOffer(sender seat.Index, message *member.Message) {
	audit := &c.offers
	if request := message.ExchangeRequest; request != nil && request.Subject != nil {
		audit.subjects[request.Attempt] = *request.Subject
	}
	if c.mayLackData(sender) {
		audit.keys[sender] = nil
		return
	}
	response := message.ExchangeResponse
	if response == nil || response.Round != exchange.RoundInvite || response.IsRefusal {
		return
	}
	id := audit.subjects[response.Attempt]
	if known, ok := audit.keys[sender][id]; ok && known != response.Offer {
		c.reportViolation("P4: seat %d has lost no data, but offered two update keys for shard %d at epoch %d", sender, id.Shard, id.Epoch)
	}
	if audit.keys[sender] == nil {
		audit.keys[sender] = map[groupstate.Subject]upke.PublicKey{}
	}
	audit.keys[sender][id] = response.Offer
}
