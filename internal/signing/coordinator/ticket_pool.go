package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// maxEarlierOfferAge bounds how long a client keeps offers from before a refresh. They serve every other
// shard, and a full group refreshes one every few seconds, so dropping all would waste half of a light client's VOLEs.
const maxEarlierOfferAge = time.Minute

// isSameBoot reports whether two series, or two boot IDs of nonces, are from one process. Both count up from a random number.
func isSameBoot(a, b uint64) bool { return min(a-b, b-a) <= math.MaxUint32 }

type offer[Value any] struct {
	value  Value
	series uint64
	time   time.Time
}

// offerStack holds one signer's offers. The newest is used first.
type offerStack[Value any] struct{ values []offer[Value] }

func (s *offerStack[Value]) pushValue(value Value, series uint64, now time.Time) {
	if len(s.values) == maxPoolSize {
		s.values = slices.Delete(s.values, 0, 1)
	}
	s.values = append(s.values, offer[Value]{value, series, now})
}

// dropValues removes the values of another series that arrived until a time, or are from another process.
func (s *offerStack[Value]) dropValues(series uint64, until time.Time) {
	s.values = slices.DeleteFunc(s.values, func(o offer[Value]) bool {
		return o.series != series && (!o.time.After(until) || !isSameBoot(o.series, series))
	})
}

// popValue returns the zero value if s is empty.
func (s *offerStack[Value]) popValue() (value Value) {
	if last := len(s.values) - 1; last >= 0 {
		value, s.values = s.values[last].value, s.values[:last]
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
	// series is that of each signer's last offer.
	series  [seat.Count]uint64
	tickets [seat.Count]offerStack[transcript.Commitment]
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

func (p *ticketPool) addOffer(from seat.Index, offer *wire.ECDSAOffer, now time.Time) {
	p.hasOffer, p.series[from] = true, offer.Series
	p.tickets[from].pushValue(offer.Ticket, offer.Series, now)
	for _, offered := range offer.Tokens {
		if offered.Sender.IsValid() && offered.Sender != from && offered.Token != (wire.VOLEToken{}) {
			p.tokens[from][offered.Sender].pushValue(offered.Token, offer.Series, now)
		}
	}
}

// dropEarlierOffers removes a signer's offers that arrived until a time, except those of its latest series.
func (p *ticketPool) dropEarlierOffers(signer seat.Index, until time.Time) {
	p.tickets[signer].dropValues(p.series[signer], until)
	for sender := range p.tokens[signer] {
		p.tokens[signer][sender].dropValues(p.series[signer], until)
	}
}

// dropMember follows a member's restart, which ends its tickets and every VOLE with it.
func (p *ticketPool) dropMember(member seat.Index) {
	p.tickets[member].values = nil
	for peer := range p.tokens {
		p.tokens[member][peer].values, p.tokens[peer][member].values = nil, nil
	}
}
