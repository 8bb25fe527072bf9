package coordinator

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// ticketLifetime is the pause between two ECDSA requests after which a coordinator drops its tickets and tokens.
// It asks for new ones only from its second request on, so that a client that signs once reserves nothing.
const ticketLifetime = 5 * time.Minute

// offerStack holds the values of one signer's latest series. The newest is used first.
type offerStack[Value any] struct {
	series uint64
	values []Value
}

func (s *offerStack[Value]) pushValue(series uint64, value Value) {
	if series != s.series {
		s.series, s.values = series, s.values[:0]
	}
	if len(s.values) == maxPoolSize {
		s.values = slices.Delete(s.values, 0, 1)
	}
	s.values = append(s.values, value)
}

// popValue returns the zero value if s is empty.
func (s *offerStack[Value]) popValue() (value Value) {
	if last := len(s.values) - 1; last >= 0 {
		value, s.values = s.values[last], s.values[:last]
	}
	return value
}

// ticketPool holds the ECDSA signers' tickets and VOLE tokens on a coordinator. No safety property
// depends on it. Each output brings back what its attempt has used or lacked, so the pool
// grows to the number of concurrent attempts.
type ticketPool struct {
	lastRequestTime time.Time
	// generation is the coordinator's own at its last request.
	generation uint64
	// hasOffer shows that some signers have their OT setups.
	hasOffer bool
	tickets  [seat.Count]offerStack[transcript.Commitment]
	// tokens is indexed by the receiver and the sender of the VOLE.
	tokens [seat.Count][seat.Count]offerStack[wire.VOLEToken]
}

// takeStarts returns the signers' payloads in order of seat, or nil if the coordinator was idle.
func (p *ticketPool) takeStarts(signers seat.Set, generation uint64, now time.Time) *ecdsaStarts {
	wasIdle := now.Sub(p.lastRequestTime) > ticketLifetime
	if wasIdle || generation != p.generation {
		clear(p.tickets[:])
	}
	if p.lastRequestTime, p.generation = now, generation; wasIdle {
		clear(p.tokens[:])
		p.hasOffer = false
		return nil
	}
	starts := new(ecdsaStarts)
	for receiver := range signers.All() {
		i, ticket := signers.GetPosition(receiver), p.tickets[receiver].popValue()
		for sender := range signers.All() {
			j, token := signers.GetPosition(sender), p.tokens[receiver][sender].popValue()
			starts[j].Signers[i].Ticket, starts[j].Signers[i].Sent, starts[i].Signers[j].Received = ticket, token, token
		}
	}
	return starts
}

func (p *ticketPool) addOffer(from seat.Index, offer *wire.ECDSAOffer) {
	p.hasOffer = true
	p.tickets[from].pushValue(offer.Series, offer.Ticket)
	for _, offered := range offer.Tokens {
		if offered.Sender.IsValid() && offered.Sender != from && offered.Token != (wire.VOLEToken{}) {
			p.tokens[from][offered.Sender].pushValue(offer.Series, offered.Token)
		}
	}
}
