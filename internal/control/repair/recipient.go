package repair

import (
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

const (
	resendInterval = 250 * time.Millisecond
	roundTimeout   = 1500 * time.Millisecond
)

// Recipient runs one attempt to rebuild a shard.
type Recipient struct {
	Session Session
	// Timeout bounds each round. The caller may raise it after StartRecipient.
	Timeout time.Duration

	host Host
	key  upke.PrivateKey
	// holders are the reachable members that hold the shard. They include the helpers.
	holders, asked seat.Set
	request        *Request
	responses      [seat.Count]*Response
	shares         []byte

	roundStart, sentAt, partsDuration time.Duration
}

// StartRecipient asks 4 of the holders for self's shares at the shard's current epoch.
func StartRecipient(host Host, self seat.Index, shard uint32, helpers, holders seat.Set) *Recipient {
	r := &Recipient{host: host, holders: holders, Timeout: roundTimeout}
	r.Session = Session{Shard: shard, Epoch: host.GetState().Shards[shard].Epoch, Recipient: self, Helpers: helpers}
	erase.Call(func() {
		r.key = upke.GenerateKey()
		r.Session.RecipientKey = r.key.GetPublicKey()
	})
	r.startRound(helpers, &Request{Round: RoundKeys})
	return r
}

// Erase zeroes the attempt's secrets, including the shares that Advance returned.
func (r *Recipient) Erase() {
	clear(r.key[:])
	clear(r.shares)
}

func (r *Recipient) startRound(asked seat.Set, request *Request) {
	request.Session = r.Session
	r.asked, r.request, r.responses, r.roundStart = asked, request, [seat.Count]*Response{}, r.host.GetUptime()
	r.sendRequests()
}

func (r *Recipient) getSilentPeers() seat.Set {
	return r.asked.Filter(func(peer seat.Index) bool { return r.responses[peer] == nil })
}

func (r *Recipient) sendRequests() {
	r.sentAt = r.host.GetUptime()
	for peer := range r.getSilentPeers().All() {
		r.host.SendRepairRequest(peer, r.request)
	}
}

// getResendInterval is longer for the parts on a slow link, which their copies would fill.
func (r *Recipient) getResendInterval() time.Duration {
	if r.request.Round == RoundParts && r.Timeout > roundTimeout {
		return r.Timeout / 2
	}
	return resendInterval
}

// Receive records a peer's response.
func (r *Recipient) Receive(from seat.Index, response *Response) {
	if response.Session == r.Session && response.Round == r.request.Round && r.asked.Has(from) {
		r.responses[from] = response
	}
}

// Advance returns the verified shard with a new update key, or the error that
// ends the attempt, or neither while it runs.
func (r *Recipient) Advance() (*shardstore.Shard, error) {
	if epoch := r.host.GetState().Shards[r.Session.Shard].Epoch; epoch != r.Session.Epoch {
		return nil, fmt.Errorf("the shard has moved to epoch %d", epoch)
	}
	if now := r.host.GetUptime(); r.getSilentPeers() != 0 && now-r.roundStart < r.Timeout {
		if now-r.sentAt >= r.getResendInterval() {
			r.sendRequests()
		}
		return nil, nil
	}
	answered := (r.asked &^ r.getSilentPeers()).Filter(func(peer seat.Index) bool { return !r.responses[peer].IsRefusal })
	if lacking := r.Session.Helpers &^ answered; lacking != 0 {
		return nil, fmt.Errorf("seats %v did not serve round %d", lacking, r.request.Round)
	}
	return erase.CallWithResult(func() (*shardstore.Shard, error) { return r.finishRound(answered) })
}

func (r *Recipient) finishRound(answered seat.Set) (*shardstore.Shard, error) {
	switch r.request.Round {
	case RoundKeys:
		var keys [seat.Count]HelperKey
		for helper := range answered.All() {
			keys[helper] = r.responses[helper].HelperKey
		}
		r.startRound(answered, &Request{Round: RoundParts, HelperKeys: &keys})
	case RoundParts:
		r.partsDuration = r.host.GetUptime() - r.roundStart
		if err := r.sumParts(); err != nil {
			return nil, err
		}
		// A helper that knew the weights could add an error that they cancel.
		request := &Request{Round: RoundChecksum}
		_, _ = rand.Read(request.WeightSeed[:]) // It never fails.
		r.startRound(r.holders, request)
	case RoundChecksum:
		if err := r.verifyShares(answered); err != nil {
			return nil, err
		}
		return &shardstore.Shard{Epoch: r.Session.Epoch, Shares: r.shares, UpdateKey: upke.GenerateKey()}, nil
	}
	return nil, nil
}

func (r *Recipient) sumParts() (err error) {
	state := r.host.GetState()
	var parts [][]byte
	for helper := range r.Session.Helpers.All() {
		context := r.Session.computeDigest(state.Scope, "part", helper, nil)
		part, err := upke.Open(r.key, context[:], r.responses[helper].Data)
		if err != nil {
			return fmt.Errorf("part of seat %d: %w", helper, err)
		}
		defer clear(part)
		parts = append(parts, part)
	}
	r.shares, err = sharing.SumRepairParts(state.Shards[r.Session.Shard].Curve, parts)
	return err
}

// verifyShares requires agreement with the public keys, all helpers, and all
// other members but one, so that one corrupt non-helper cannot block the repair.
func (r *Recipient) verifyShares(answered seat.Set) error {
	shard := r.host.GetState().Shards[r.Session.Shard]
	weights := sharing.DeriveWeights(shard.Curve, r.request.WeightSeed, shard.SlotCount)
	keyChecksum, keyErr := sharing.ComputeKeyChecksum(shard.Curve, weights, shard.PublicKeys)
	if keyErr == nil {
		keyChecksum, keyErr = sharing.SubtractKeys(shard.Curve, weights, keyChecksum, shard.PublicKeys, shard.ListErasedSlots(shard.Epoch))
	}
	ownChecksum, ownErr := sharing.ComputeChecksum(shard.Curve, weights, r.shares)
	if err := errors.Join(keyErr, ownErr); err != nil {
		return err
	}
	var checksums [seat.Count][]byte
	checksums[r.Session.Recipient] = ownChecksum
	for peer := range answered.All() {
		// An empty checksum would count as absent.
		if checksums[peer] = r.responses[peer].Data; len(checksums[peer]) == 0 && r.Session.Helpers.Has(peer) {
			return fmt.Errorf("seat %d sent no checksum", peer)
		}
	}
	err := sharing.VerifyChecksums(shard.Curve, keyChecksum, checksums)
	for nonHelper := range (answered &^ r.Session.Helpers).All() {
		if err != nil {
			others := checksums
			others[nonHelper] = nil
			err = sharing.VerifyChecksums(shard.Curve, keyChecksum, others)
		}
	}
	return err
}
