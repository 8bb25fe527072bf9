package exchange

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// ErrNotReady is returned by ParticipantHost.OfferUpdateKey if the member is about to
// reach the subject's epoch, and then by Participant.HandleRequest.
var ErrNotReady = errors.New("the member has not yet applied the epoch")

// ParticipantHost is what a Participant needs from its member.
type ParticipantHost interface {
	GetState() *groupstate.State
	// OfferUpdateKey durably stores a fresh update key for the subject, unless it has
	// one for that epoch and revision: an earlier attempt may still commit.
	// It returns the public half.
	OfferUpdateKey(subject groupstate.Subject) (upke.PublicKey, error)
	// LoadShard returns a copy of the shard's secrets at the subject's epoch.
	LoadShard(subject groupstate.Subject) (*shardstore.Shard, error)
	// GetStableHolders returns the live members that hold the shard and have not just returned.
	GetStableHolders(shard uint32) seat.Set
	// SignAsMember signs with the member key in the state's roster.
	SignAsMember(digest [32]byte) []byte
	GetClockMS() int64
}

// Participant answers the requests of the leader's latest attempts.
type Participant struct {
	Seat seat.Index
	Host ParticipantHost

	// attempts holds up to maxAttemptCount, oldest first.
	attempts []*attempt
	// importShards holds the shards for imports that this Participant has generated. It is never stored, because a restored disk would repeat it.
	importShards []uint32
}

// maxAttemptCount lets one attempt wait for a repeated request while later ones finish.
const maxAttemptCount = 4 * MaxConcurrency

// attemptLifetime exceeds the time after which a driver abandons an attempt.
const attemptLifetime = 5 * keygenTimeout

// attempt is a participant's state of one attempt.
type attempt struct {
	*Participant
	subject    groupstate.Subject
	plan       *groupstate.Plan
	planDigest [32]byte
	// seeds holds this member's contributions after RoundDeal, and the seeds afterwards.
	seeds []sharing.Seed
	// last answers a repeated request.
	last Response
	// expiresAt is an uptime, or 0 until EraseExpiredAttempts has seen the attempt.
	expiresAt time.Duration
}

// Erase zeroes the secrets of all attempts.
func (p *Participant) Erase() {
	for _, running := range p.attempts {
		running.eraseSeeds()
	}
}

// EraseExpiredAttempts ends the attempts that their leader has not continued. Call it periodically with the uptime.
func (p *Participant) EraseExpiredAttempts(now time.Duration) {
	p.attempts = slices.DeleteFunc(p.attempts, func(running *attempt) bool {
		if running.expiresAt == 0 {
			running.expiresAt = now + attemptLifetime
		}
		isExpired := now >= running.expiresAt
		if isExpired {
			running.eraseSeeds()
		}
		return isExpired
	})
}

func (p *attempt) eraseSeeds() {
	clear(p.seeds)
	p.seeds = nil
}

// ObserveGeneration follows the applied record of a new shard. Only the seal shows that it is no replay: the leader supplies the key vector.
func (p *Participant) ObserveGeneration(record *groupstate.Record) {
	isOwnSeal := func(a *attempt) bool {
		return slices.Equal(a.last.Seal.Signature, record.Seals[record.Plan.GetRank(p.Seat)].Signature)
	}
	if subject := record.Plan.Subject; subject.IsForImports() && slices.ContainsFunc(p.attempts, isOwnSeal) {
		p.importShards = append(p.importShards, subject.Shard)
	}
}

// HasGeneratedImportShard reports whether the shard is younger than this Participant. Its host's state then has every reservation that the seat has attested there.
func (p *Participant) HasGeneratedImportShard(number uint32) bool {
	return slices.Contains(p.importShards, number)
}

// HandleRequest answers a request of the leader. It returns a nil response for a
// request that is out of order, and a refusal together with any other error.
func (p *Participant) HandleRequest(request *Request) (*Response, error) {
	return erase.CallWithResult(func() (*Response, error) { return p.answerRequest(request) })
}

func (p *Participant) answerRequest(request *Request) (*Response, error) {
	response := Response{Round: request.Round, Attempt: request.Attempt}
	var current *attempt
	if index := slices.IndexFunc(p.attempts, func(a *attempt) bool { return a.last.Attempt == request.Attempt }); index >= 0 {
		current = p.attempts[index]
	}
	var err error
	switch {
	case current == nil && request.Round == RoundInvite && request.Subject != nil:
		if response.Offer, err = p.Host.OfferUpdateKey(*request.Subject); errors.Is(err, ErrNotReady) {
			return nil, err
		}
		current = p.addAttempt(*request.Subject)
	case current == nil:
		// The member has restarted since its offer. The driver need not wait for its timeout.
		response.IsRefusal = true
		return &response, nil
	case request.Round == current.last.Round:
		return new(current.last), nil
	case current.last.IsRefusal || request.Round != getNextRound(current.subject, current.last.Round):
		return nil, nil
	default:
		err = current.runRound(request, &response)
	}
	if err != nil {
		response = Response{Round: request.Round, Attempt: request.Attempt, IsRefusal: true}
	}
	if err != nil || request.Round == RoundSeal {
		current.eraseSeeds()
	}
	current.last = response
	return &response, err
}

// addAttempt ends the earlier attempt for the same shard, and the oldest one if there are too many.
func (p *Participant) addAttempt(subject groupstate.Subject) *attempt {
	index := slices.IndexFunc(p.attempts, func(a *attempt) bool { return a.subject.Shard == subject.Shard })
	if index >= 0 || len(p.attempts) == maxAttemptCount {
		index = max(index, 0)
		p.attempts[index].eraseSeeds()
		p.attempts = slices.Delete(p.attempts, index, index+1)
	}
	p.attempts = append(p.attempts, &attempt{Participant: p, subject: subject})
	return p.attempts[len(p.attempts)-1]
}

func getNextRound(subject groupstate.Subject, round Round) Round {
	if round == RoundDeal && !subject.IsKeygen() {
		return RoundSeal
	}
	return round + 1
}

func (p *attempt) runRound(request *Request, response *Response) error {
	if request.Round == RoundDeal {
		return p.dealSeeds(request.Plan, response)
	}
	if request.Round > RoundSeal || p.seeds == nil {
		return errors.New("the attempt has ended")
	}
	if err := p.checkPlan(p.plan); err != nil {
		return err
	}
	secrets, err := p.Host.LoadShard(p.subject)
	if err != nil {
		return err
	}
	defer secrets.Erase()
	if p.last.Round == RoundDeal {
		if err := p.combineDeals(request.Deals, request.DealDigests, secrets.OfferedKey); err != nil {
			return err
		}
	}
	if request.Round == RoundCombine && p.Seat >= seat.Threshold {
		return nil
	}
	shares, err := computeShares(p.Host.GetState(), p.subject, p.Seat, p.seeds, secrets.Shares)
	if err != nil {
		return err
	}
	defer clear(shares)
	if request.Round == RoundCombine {
		response.PublicShares, err = sharing.ComputePublicShares(p.subject.Curve, shares)
		return err
	}
	return p.buildSeal(shares, request.KeyVector, response)
}

// HasEnoughParticipants requires 5 participants, unless they include every stable holder. With 5, each seed has
// an honest holder despite 2 corrupt members, and 4 honest members hold the new epoch despite 1.
func HasEnoughParticipants(participants, stableHolders seat.Set) bool {
	return participants.GetSize() > seat.Threshold || participants.GetSize() == seat.Threshold && stableHolders&^participants == 0
}

func (p *attempt) checkPlan(plan *groupstate.Plan) error {
	if holders := p.Host.GetStableHolders(plan.Subject.Shard); !HasEnoughParticipants(plan.Participants, holders) {
		return fmt.Errorf("the plan has only seats %v, and seats %v are live", plan.Participants, holders)
	}
	return p.Host.GetState().CheckPlan(plan)
}

func (p *attempt) dealSeeds(plan *groupstate.Plan, response *Response) (err error) {
	if plan == nil || plan.Subject != p.subject || plan.Attempt != p.last.Attempt {
		return errors.New("the plan differs from the invitation")
	}
	state := p.Host.GetState()
	if err := p.checkPlan(plan); err != nil {
		return err
	}
	if !plan.Participants.Has(p.Seat) || state.GetRecipientKey(plan, p.Seat) != p.last.Offer {
		return errors.New("the plan lacks this member's offer")
	}
	p.plan, p.planDigest = plan, plan.ComputeDigest(state.Scope)
	p.seeds = make([]sharing.Seed, len(p.subject.ListSeedSets()))
	for _, number := range p.subject.ListSharedSeeds(p.Seat, p.Seat) {
		_, _ = rand.Read(p.seeds[number][:]) // It never fails.
	}
	for recipient := range plan.Participants.Without(p.Seat).All() {
		if response.Deals[recipient], err = p.sealSeedsTo(purposeDeal, recipient); err != nil {
			return err
		}
	}
	return nil
}

func (p *attempt) sealSeedsTo(purpose string, recipient seat.Index) ([]byte, error) {
	return sealSeeds(p.Host.GetState().GetRecipientKey(p.plan, recipient),
		buildContext(purpose, p.planDigest, p.Seat, recipient), p.seeds, p.subject.ListSharedSeeds(p.Seat, recipient))
}

// combineDeals replaces each contribution with the seed: the hash of the plan and all deals,
// the seed's number and the contributions of its holders, by seat. All participants must agree on the
// deals to agree on commitments, so the seeds that this member lacks are fixed before it publishes a share.
func (p *attempt) combineDeals(deals *[seat.Count][]byte, digests [seat.Count][32]byte, key upke.PrivateKey) error {
	if deals == nil {
		return errors.New("the request has no deals")
	}
	digests[p.Seat] = computeDealDigest(deals)
	transcriptDigest := codec.ComputeDigest("transcript", p.planDigest, digests)
	const headerSize = len(transcriptDigest) + 1
	inputs := make([][headerSize + seat.Count*seedSize]byte, len(p.seeds))
	defer clear(inputs)
	for dealer := range p.plan.Participants.Without(p.Seat).All() {
		context, numbers := buildContext(purposeDeal, p.planDigest, dealer, p.Seat), p.subject.ListSharedSeeds(dealer, p.Seat)
		err := openSeeds(key, context, deals[dealer], numbers, func(number int, contribution *sharing.Seed) {
			copy(inputs[number][headerSize+int(dealer)*seedSize:], contribution[:])
		})
		if err != nil {
			return fmt.Errorf("deal of seat %d: %w", dealer, err)
		}
	}
	for _, number := range p.subject.ListSharedSeeds(p.Seat, p.Seat) {
		input := inputs[number][:]
		input[copy(input, transcriptDigest[:])] = byte(number)
		copy(input[headerSize+int(p.Seat)*seedSize:], p.seeds[number][:])
		p.seeds[number] = sha256.Sum256(input)
	}
	return nil
}

func (p *attempt) buildSeal(shares, keyVector []byte, response *Response) (err error) {
	state, seal := p.Host.GetState(), &response.Seal
	weightSeed := groupstate.DeriveWeightSeed(keyVector)
	if !p.subject.IsKeygen() {
		weightSeed = state.Shards[p.subject.Shard].WeightSeed
	}
	weights := sharing.DeriveWeights(p.subject.Curve, weightSeed, p.subject.SlotCount)
	if seal.Checksum, err = sharing.ComputeChecksum(p.subject.Curve, weights, shares); err != nil {
		return err
	}
	for recipient := range state.GetRecipients(p.plan, p.Seat).All() {
		if seal.Ciphertexts[recipient], err = p.sealSeedsTo(purposeSeeds, recipient); err != nil {
			return err
		}
	}
	for _, number := range p.subject.ListSharedSeeds(p.Seat, p.Seat) {
		response.Commitments = append(response.Commitments, upke.Commit(p.seeds[number]))
	}
	seal.ClockMS = p.Host.GetClockMS()
	seal.Signature = p.Host.SignAsMember(seal.ComputeDigest(p.planDigest, p.Seat, response.Commitments, keyVector))
	return nil
}
