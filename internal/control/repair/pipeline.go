package repair

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

const (
	// MaxConcurrency bounds the attempts of one recipient. It covers 3 round trips of 80 ms at StartInterval.
	MaxConcurrency = 8
	// StartInterval separates the attempts for shards that 5 other members hold. It repairs
	// 4,096 shards in about 2 minutes, and leaves the second core to signing; see journal/repair-pipeline.md.
	StartInterval = 30 * time.Millisecond
)

// getAttemptIndex returns the index at which both sides keep a recipient's attempt for shard. Each index has one at a time.
func getAttemptIndex(shard uint32) uint32 { return shard % MaxConcurrency }

// Pipeline runs the attempts of one recipient, as many at once as its link delivers in time. The zero value is ready for use.
type Pipeline struct {
	attempts [MaxConcurrency]*Recipient
	timer    RoundTimer
	// extraCount is the number of attempts that may run beside the first.
	extraCount int
}

// Result ends an attempt. It has Secrets, which the caller must erase, or Err.
type Result struct {
	Shard   uint32
	Secrets *shardstore.Shard
	Err     error
}

// Erase ends all attempts, and zeroes their secrets.
func (p *Pipeline) Erase() {
	for _, attempt := range p.attempts {
		if attempt != nil {
			attempt.Erase()
		}
	}
	clear(p.attempts[:])
}

// HasCapacity reports whether a further attempt may start.
func (p *Pipeline) HasCapacity() bool {
	runningCount := 0
	for _, attempt := range p.attempts {
		if attempt != nil {
			runningCount++
		}
	}
	return runningCount <= p.extraCount
}

// CanStart reports whether StartAttempt accepts the shard.
func (p *Pipeline) CanStart(shard uint32) bool { return p.attempts[getAttemptIndex(shard)] == nil }

// IsRunning reports whether an attempt for the shard runs.
func (p *Pipeline) IsRunning(shard uint32) bool {
	return !p.CanStart(shard) && p.attempts[getAttemptIndex(shard)].Session.Shard == shard
}

// StartAttempt is StartRecipient for a shard that CanStart accepts.
func (p *Pipeline) StartAttempt(host Host, self seat.Index, shard uint32, helpers, holders seat.Set) {
	attempt := StartRecipient(host, self, shard, helpers, holders)
	attempt.Timeout, p.attempts[getAttemptIndex(shard)] = p.timer.GetTimeout(), attempt
}

// Receive records a peer's response.
func (p *Pipeline) Receive(from seat.Index, response *Response) {
	if attempt := p.attempts[getAttemptIndex(response.Session.Shard)]; attempt != nil {
		attempt.Receive(from, response)
	}
}

// Advance advances the attempts until one ends, and returns its result or nil. It verifies at most one shard, which takes tens of milliseconds.
func (p *Pipeline) Advance() *Result {
	for index, attempt := range p.attempts {
		if attempt == nil {
			continue
		}
		if secrets, err := attempt.Advance(); secrets != nil || err != nil {
			p.recordAttempt(attempt, err == nil)
			if p.attempts[index] = nil; secrets != nil {
				attempt.shares = nil // They belong to secrets.
			}
			attempt.Erase()
			return &Result{Shard: attempt.Session.Shard, Secrets: secrets, Err: err}
		}
	}
	return nil
}

func (p *Pipeline) recordAttempt(attempt *Recipient, isRepaired bool) {
	// The attempts that started under one timeout change it only once.
	if attempt.Timeout == p.timer.GetTimeout() {
		p.timer.RecordAttempt(attempt)
	}
	switch {
	case p.timer.GetTimeout() > roundTimeout || attempt.partsDuration > roundTimeout/roundTimeoutFactor:
		p.extraCount /= 2
	case isRepaired:
		p.extraCount = min(p.extraCount+1, MaxConcurrency-1)
	}
}
