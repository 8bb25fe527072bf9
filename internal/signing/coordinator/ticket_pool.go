package coordinator

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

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
	// generation is the coordinator's own at its last request.
	generation uint64
	// hasOffer shows that some signers have their OT setups.
	hasOffer bool
	isUsed   bool
	tickets  [seat.Count]offerStack[transcript.Commitment]
	// tokens is indexed by the receiver and the sender of the VOLE.
	tokens [seat.Count][seat.Count]offerStack[wire.VOLEToken]
}

// takeStarts returns the signers' payloads in order of seat. They are nil for a first request without offers, so that a client that signs once reserves nothing.
func (p *ticketPool) takeStarts(signers seat.Set, generation uint64) *ecdsaStarts {
	if !p.isUsed && !p.hasOffer {
		p.isUsed = true
		return nil
	}
	if generation != p.generation {
		p.generation = generation
		clear(p.tickets[:])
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

// findShortages returns the signers whose offers do not suffice for count concurrent attempts.
func (p *ticketPool) findShortages(signers seat.Set, count int) seat.Set {
	return signers.Filter(func(receiver seat.Index) bool {
		return len(p.tickets[receiver].values) < count ||
			signers.Without(receiver).Filter(func(sender seat.Index) bool { return len(p.tokens[receiver][sender].values) < count }) != 0
	})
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
