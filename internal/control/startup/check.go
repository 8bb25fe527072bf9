package startup

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	queryInterval = 100 * time.Millisecond
	// unprovenAnswerLifetime makes the answers of unproven peers count only
	// together, because maxLostDisks bounds the disks that are lost at one time.
	unprovenAnswerLifetime = time.Second
)

// Answer is a peer's state at some time after the asking member started.
type Answer struct {
	_ struct{} `cbor:",toarray"`
	// BootID is that of the asking member.
	BootID uint64
	// IsComplete is false if the sender may itself have forgotten something.
	IsComplete bool
	Tail       grouplog.Tail
	Evidence   Evidence
}

// Proof is the reason for which a member's log is known to be complete.
type Proof string

// The proofs. The zero value means that there is none.
const (
	ProofWitness Proof = "witness"
	ProofPeers   Proof = "peers"
	// ProofAbandonment shows nothing. The order's log entry closes the slots that the abandoned logs may have assigned.
	ProofAbandonment Proof = "abandonment"
)

// Store is the part of grouplog.Store that a Check uses.
type Store interface {
	GetCertifiedIndex() uint64
	GetLastIndex() uint64
	GetTags() (last, previous uint64)
	ObserveTags(observer func(tag uint64) error)
	Sync() error
	RecordError(error)
}

// Config holds the parameters of NewCheck.
type Config struct {
	Seat seat.Index
	// BootID is random, and new each time that the member opens its stores.
	BootID  uint64
	Store   Store
	Witness Witness
	// StartVoting is called once. It adopts the most recent of the peers' logs.
	StartVoting func(proof Proof, tails []grouplog.Tail)
}

// Check takes a member from unproven to proven, in two steps. With a proof its
// log is complete, and it votes. It is proven, and so may sign, attest and
// confirm, once the entries that it held or adopted at that time are certified:
// it may have applied and acknowledged them before a restore.
type Check struct {
	config Config

	answers    [seat.Count]*Answer
	receivedAt [seat.Count]time.Duration
	serials    [seat.Count]uint64
	queryAt    time.Duration

	proof    Proof
	isVoting bool
	// awaitedIndex is the last index of the log when voting started.
	awaitedIndex uint64
	// isProven implies that the witness follows every Sync of the store.
	isProven     bool
	isRolledBack bool
}

// NewCheck compares the store with the witness. Call it before the store's next Sync.
func NewCheck(config Config) *Check {
	c := &Check{config: config}
	witnessed := config.Witness.LoadTag()
	// The store is one Sync ahead after a crash between the two writes. Nothing has depended on that Sync.
	if last, previous := config.Store.GetTags(); witnessed != 0 && (witnessed == last || witnessed == previous) {
		c.proof = ProofWitness
		c.startWitnessing()
	} else {
		// The witness stays, so that it proves the right directory if that is put back.
		c.isRolledBack = witnessed != 0
	}
	return c
}

func (c *Check) startWitnessing() {
	last, _ := c.config.Store.GetTags()
	c.config.Store.RecordError(c.config.Witness.StoreTag(last))
	c.config.Store.ObserveTags(c.config.Witness.StoreTag)
	c.isProven = true
}

// Close stops the updates of the witness.
func (c *Check) Close() { c.config.Store.ObserveTags(nil) }

// IsProven reports whether the member may sign, attest and confirm.
func (c *Check) IsProven() bool { return c.isProven }

// IsComplete reports whether the log holds every entry that the member has acknowledged.
func (c *Check) IsComplete() bool { return c.proof != "" }

// IsRolledBack reports whether the witness belongs to another state of the disk, and no proof has followed.
func (c *Check) IsRolledBack() bool { return c.isRolledBack && !c.IsComplete() }

// ObserveSerial discards the seat's answer if serial, which grows with each replacement, has changed.
// A former machine holds nothing that its successor has acknowledged.
func (c *Check) ObserveSerial(index seat.Index, serial uint64) {
	if c.serials[index] != serial {
		c.serials[index], c.answers[index] = serial, nil
	}
}

// ReceiveAnswer records an answer. The caller has adopted the sender's topology, or a newer one.
func (c *Check) ReceiveAnswer(from seat.Index, answer *Answer, now time.Duration) {
	if answer.BootID == c.config.BootID && !c.IsComplete() {
		c.answers[from], c.receivedAt[from] = answer, now
	}
}

// GetSilentPeers returns the peers without an answer that counts. An answer
// counts once the store holds the certified log that it claims.
func (c *Check) GetSilentPeers(now time.Duration) seat.Set {
	return c.getPeers().Filter(func(i seat.Index) bool {
		answer := c.answers[i]
		return answer == nil || answer.Tail.Certified.Index > c.config.Store.GetCertifiedIndex() ||
			!answer.IsComplete && now-c.receivedAt[i] >= unprovenAnswerLifetime
	})
}

func (c *Check) getPeers() seat.Set { return seat.Full.Without(c.config.Seat) }

// GetAnswers returns the last answer of each peer, or nil.
func (c *Check) GetAnswers() [seat.Count]*Answer { return c.answers }

// Advance returns the peers to send a query to. It does not wait for the abandoned peers, and ignores the answers of the postponed ones.
func (c *Check) Advance(now time.Duration, abandoned, postponed seat.Set) (queried seat.Set) {
	if !c.isVoting {
		silent := c.GetSilentPeers(now) | postponed
		answered := c.getPeers() &^ silent
		complete := answered.Filter(func(i seat.Index) bool { return c.answers[i].IsComplete })
		switch {
		case c.IsComplete():
		case HasEnoughAnswers(silent.GetSize(), 1+(answered&^complete).GetSize()):
			c.proof = ProofPeers
		case silent&^abandoned == 0 && silent.GetSize() <= maxLostDisks:
			c.proof = ProofAbandonment
		case now < c.queryAt:
			return 0
		default:
			c.queryAt = now + queryInterval
			return c.getPeers() &^ complete
		}
		c.startVoting(answered)
	}
	// The log is shorter than awaitedIndex if a leader has replaced the awaited entries.
	store := c.config.Store
	if !c.isProven && store.GetCertifiedIndex() >= min(c.awaitedIndex, store.GetLastIndex()) && store.Sync() == nil {
		c.startWitnessing()
	}
	return 0
}

func (c *Check) startVoting(answered seat.Set) {
	if !c.isProven {
		// The state that the witness names is outdated by the first vote.
		c.config.Store.RecordError(c.config.Witness.StoreTag(0))
	}
	var tails []grouplog.Tail
	for i := range answered.All() {
		tails = append(tails, c.answers[i].Tail)
	}
	c.config.StartVoting(c.proof, tails)
	c.isVoting, c.awaitedIndex, c.answers = true, c.config.Store.GetLastIndex(), [seat.Count]*Answer{}
}
