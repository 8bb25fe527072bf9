package exchange

import (
	"crypto/rand"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// inviteTimeout is how long a refresh waits for offers that its plan does not need.
	inviteTimeout = time.Second
	// refreshTimeout and keygenTimeout bound one round.
	refreshTimeout = 2 * time.Second
	keygenTimeout  = 10 * time.Second
	// offerDelayFactor times the delay of the last offer replaces a shorter refreshTimeout, up to keygenTimeout.
	offerDelayFactor = 2
)

// DriverHost is what a Driver needs from its member.
type DriverHost interface {
	GetUptime() time.Duration
	// GetLiveSeats returns the members that can take part, this one included.
	GetLiveSeats() seat.Set
	// GetRequiredHolders returns the members that the participants may count as stable holders of the shard.
	GetRequiredHolders(shard uint32) seat.Set
	// SendExchangeRequest also delivers to this member, but not within the call.
	SendExchangeRequest(to seat.Index, request *Request)
}

// Failure ends an attempt.
type Failure struct {
	// Silent holds the members that did not answer. If it is empty, some member sent wrong data.
	Silent seat.Set
	Cause  error
}

// Driver runs one attempt. It has ended once Record or Failure is set.
type Driver struct {
	Record  *groupstate.Record
	Failure *Failure
	// Awaited holds the members for which each round waits AwaitTimeout, even if they are not live. The caller updates both.
	Awaited      seat.Set
	AwaitTimeout time.Duration

	host      DriverHost
	plan      groupstate.Plan
	round     Round
	requests  [seat.Count]*Request
	responses [seat.Count]*Response
	keyVector []byte

	startedAt, roundStart, sentAt time.Duration
	// offerDelay is the time from the invitation to the last offer.
	offerDelay time.Duration
}

// StartDriver invites members to an exchange on subject.
func StartDriver(host DriverHost, subject groupstate.Subject, invited seat.Set) *Driver {
	d := &Driver{host: host, startedAt: host.GetUptime(), plan: groupstate.Plan{Subject: subject, Participants: invited}}
	_, _ = rand.Read(d.plan.Attempt[:]) // It never fails.
	d.startRound(RoundInvite)
	return d
}

// GetSubject returns the subject of the attempt.
func (d *Driver) GetSubject() groupstate.Subject { return d.plan.Subject }

// GetAge returns the time since the invitation.
func (d *Driver) GetAge() time.Duration { return d.host.GetUptime() - d.startedAt }

// ObserveRestart fails an unfinished attempt of which a participant has lost its seeds or the pending request.
func (d *Driver) ObserveRestart(member seat.Index) {
	if d.Record == nil && d.plan.Participants.Has(member) {
		d.Failure = &Failure{Silent: seat.NewSet(member), Cause: fmt.Errorf("seat %d restarted in round %d", member, d.round)}
	}
}

func (d *Driver) startRound(round Round) {
	var dealDigests [seat.Count][32]byte
	for member := range d.plan.Participants.All() {
		request := &Request{Round: round, Attempt: d.plan.Attempt, KeyVector: d.keyVector}
		switch d.round {
		case 0:
			request.Subject = &d.plan.Subject
		case RoundInvite:
			request.Plan = &d.plan
		case RoundDeal:
			request.Deals = new([seat.Count][]byte)
			for dealer := range d.plan.Participants.All() {
				request.Deals[dealer] = d.responses[dealer].Deals[member]
			}
			dealDigests[member] = computeDealDigest(request.Deals)
		}
		d.requests[member] = request
	}
	for member := range d.plan.Participants.All() {
		d.requests[member].DealDigests = dealDigests
	}
	d.round, d.responses, d.roundStart = round, [seat.Count]*Response{}, d.host.GetUptime()
	d.sendRequests()
}

func (d *Driver) getSilentMembers() seat.Set {
	return d.plan.Participants.Filter(func(member seat.Index) bool { return d.responses[member] == nil })
}

func (d *Driver) sendRequests() {
	d.sentAt = d.host.GetUptime()
	for member := range d.getSilentMembers().All() {
		d.host.SendExchangeRequest(member, d.requests[member])
	}
}

// Receive records a member's response.
func (d *Driver) Receive(from seat.Index, response *Response) {
	if response.Attempt == d.plan.Attempt && response.Round == d.round && d.plan.Participants.Has(from) {
		if d.round == RoundInvite && d.responses[from] == nil {
			d.offerDelay = d.host.GetUptime() - d.roundStart
		}
		d.responses[from] = response
	}
}

// Advance starts the next round or ends the attempt, if it can.
func (d *Driver) Advance() {
	if d.Record != nil || d.Failure != nil {
		return
	}
	now, silent := d.host.GetUptime(), d.getSilentMembers()
	accepted := (d.plan.Participants &^ silent).Filter(func(member seat.Index) bool {
		response := d.responses[member]
		return !response.IsRefusal && (d.round != RoundInvite || response.Offer.Validate() == nil)
	})
	isOptional := d.round == RoundInvite && !d.plan.Subject.IsKeygen()
	// The participants would refuse a plan without one of the silent members.
	needsOffer := isOptional && accepted.GetSize() <= seat.Threshold && silent&d.host.GetRequiredHolders(d.plan.Subject.Shard) != 0
	elapsed, timeout := now-d.roundStart, min(max(refreshTimeout, offerDelayFactor*d.offerDelay), keygenTimeout)
	if d.plan.Subject.IsKeygen() || needsOffer {
		timeout = keygenTimeout
	}
	isAwaited := silent&d.Awaited != 0 && elapsed < d.AwaitTimeout
	isStalled := silent != 0 && !isAwaited && (elapsed > timeout || silent&d.host.GetLiveSeats() == 0)
	switch {
	case isOptional && accepted.GetSize() >= seat.Threshold && (silent == 0 || isStalled || !needsOffer && !isAwaited && elapsed > inviteTimeout):
		d.finishRound(accepted)
	case accepted == d.plan.Participants:
		d.finishRound(accepted)
	case isStalled:
		d.Failure = &Failure{Silent: silent, Cause: fmt.Errorf("seats %v did not answer round %d", silent, d.round)}
	case silent == 0:
		d.Failure = &Failure{Cause: fmt.Errorf("seats %v refused round %d", d.plan.Participants&^accepted, d.round)}
	case now-d.sentAt >= deadline.ResendInterval:
		d.sendRequests()
	}
}

func (d *Driver) finishRound(accepted seat.Set) {
	var err error
	switch d.round {
	case RoundInvite:
		d.plan.Participants = accepted
		for member := range accepted.All() {
			d.plan.Offers = append(d.plan.Offers, d.responses[member].Offer)
		}
	case RoundCombine:
		var vectors [seat.Threshold][]byte
		for member := range vectors {
			vectors[member] = d.responses[member].PublicShares
		}
		d.keyVector, err = sharing.CombinePublicShares(d.plan.Subject.Curve, vectors)
	case RoundSeal:
		d.Record, err = d.buildRecord()
	}
	if err != nil {
		d.Failure = &Failure{Cause: err}
	} else if d.Record == nil {
		d.startRound(getNextRound(d.plan.Subject, d.round))
	}
}

// buildRecord assembles the seals. If two participants disagree on a
// commitment, the signature of one fails in groupstate.State.CheckRecord.
func (d *Driver) buildRecord() (*groupstate.Record, error) {
	subject := d.plan.Subject
	record := &groupstate.Record{Plan: d.plan, KeyVector: d.keyVector, Commitments: make([]upke.Commitment, len(subject.ListSeedSets()))}
	for member := range d.plan.Participants.All() {
		response, numbers := d.responses[member], subject.ListSharedSeeds(member, member)
		if len(response.Commitments) != len(numbers) {
			return nil, fmt.Errorf("seat %d sent %d commitments, expected %d", member, len(response.Commitments), len(numbers))
		}
		for i, number := range numbers {
			record.Commitments[number] = response.Commitments[i]
		}
		record.Seals = append(record.Seals, response.Seal)
	}
	return record, nil
}
