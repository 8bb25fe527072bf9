package startup

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	queryInterval = 100 * time.Millisecond
	// answerLifetime makes the answers of unproven peers count only together, because maxLostDisks bounds the disks that are
	// lost at one time. It also holds for the answers to a Start, which a peer forgets if it is restored before any other has it.
	answerLifetime = time.Second
)

// Answer is a peer's state at some time after the asking member started.
type Answer struct {
	_ struct{} `cbor:",toarray"`
	// BootID and StartNumber are those of the query.
	BootID, StartNumber uint64
	// IsComplete is false if the sender may itself have forgotten something.
	IsComplete bool
	// IsDeclaredIntact is true if an operator's order lets the sender sign without a proof.
	IsDeclaredIntact bool
	Tail             grouplog.Tail
	Evidence         Evidence
	Starts           Starts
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
	LoadRow(table grouplog.Table, number uint64, target any) bool
	PutRow(table grouplog.Table, number uint64, value []byte)
	Sync() error
	RecordError(error)
}

// Config holds the parameters of NewCheck.
type Config struct {
	Scope roster.Scope
	Seat  seat.Index
	// BootID is random, and new each time that the member opens its stores.
	BootID  uint64
	Store   Store
	Witness Witness
	Keys    MemberKeys
	// GetRoster returns the roster whose keys authorize the peers.
	GetRoster    func() *roster.Roster
	GetReachable func() seat.Set
	// StartVoting is called once. It adopts the most recent of the peers' logs.
	StartVoting func(proof Proof, tails []grouplog.Tail)
}

// Check takes a member from unproven to proven, in two steps. With a proof its
// log is complete, and it votes. It is proven, and so may sign, attest and
// confirm, once the entries that it held or adopted at that time are certified:
// it may have applied and acknowledged them before a restore.
//
// A witness proves a member at once, but shows nothing of a copy on another machine. So that
// member signs and votes only after peers have confirmed the witness, and is unproven again if one has a later Start.
type Check struct {
	config Config
	query  Query
	starts Starts

	answers   [seat.Count]*Answer
	expiresAt [seat.Count]time.Duration
	serials   [seat.Count]uint64
	queryAt   [seat.Count]time.Duration

	proof    Proof
	isVoting bool
	// awaitedIndex is the last index of the log when voting started.
	awaitedIndex uint64
	// isProven implies that the witness follows every Sync of the store.
	isProven     bool
	isRolledBack bool
	hadWitness   bool
}

// NewCheck compares the store with the witness. Call it before the store's next Sync.
func NewCheck(config Config) *Check {
	c := &Check{config: config, query: Query{BootID: config.BootID}, starts: LoadStarts(config.Store)}
	witnessed := config.Witness.LoadTag()
	if isWitnessed(config.Store, witnessed) {
		c.proof, c.hadWitness = ProofWitness, true
		c.startWitnessing()
	} else {
		// The witness stays, so that it proves the right directory if that is put back.
		c.isRolledBack = witnessed != 0
	}
	return c
}

func (c *Check) startWitnessing() {
	attachWitness(c.config.Store, c.config.Witness)
	c.isProven = true
}

func (c *Check) discardWitness() {
	DiscardWitness(c.config.Store, c.config.Witness)
	c.proof, c.isProven, c.isRolledBack = "", false, true
}

// Close stops the updates of the witness.
func (c *Check) Close() { c.config.Store.ObserveTags(nil) }

// IsProven reports whether the member holds everything that it has acknowledged on this machine.
func (c *Check) IsProven() bool { return c.isProven }

// IsConfirmed reports whether the member is proven, and no copy can have acknowledged a change in its place.
// Before it votes, that takes the answers of 3 peers that may themselves sign: one of them would name a later Start.
func (c *Check) IsConfirmed() bool {
	if !c.isProven || c.isVoting {
		return c.isProven
	}
	declared := c.getPeers().Filter(func(i seat.Index) bool { return c.answers[i] != nil && c.answers[i].IsDeclaredIntact })
	return (c.filterComplete(c.getPeers())|declared).GetSize() >= seat.Threshold-1 && !c.hasLaterCopy()
}

// IsComplete reports whether the log holds every entry that the member has acknowledged.
func (c *Check) IsComplete() bool { return c.proof != "" }

// HadWitness reports whether the disk was the last that this machine has used, even if a copy has run elsewhere since.
func (c *Check) HadWitness() bool { return c.hadWitness }

// WasRolledBack reports whether the witness belonged to another state of the disk, or a copy has started after it.
func (c *Check) WasRolledBack() bool { return c.isRolledBack }

// IsRolledBack is WasRolledBack until a proof has followed.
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
	if answer.BootID != c.query.BootID || answer.StartNumber != c.query.Start.Number || c.isVoting || !c.areSigned(&answer.Starts) {
		return
	}
	// A complete answer that has counted keeps its log. A later one would only add entries to wait for.
	if c.filterComplete(c.getPeers()).Has(from) && c.hasLogOf(from) {
		renewed := *c.answers[from]
		renewed.Starts = answer.Starts
		answer = &renewed
	}
	c.answers[from], c.expiresAt[from] = answer, now+answerLifetime
}

func (c *Check) hasLogOf(peer seat.Index) bool {
	return c.answers[peer].Tail.Certified.Index <= c.config.Store.GetCertifiedIndex()
}

// GetSilentPeers returns the peers without an answer that counts. An answer
// counts once the store holds the certified log that it claims.
func (c *Check) GetSilentPeers(now time.Duration) seat.Set {
	var lasting seat.Set
	if !c.hasStart() {
		lasting = c.filterComplete(c.getPeers())
	}
	return c.getPeers().Filter(func(i seat.Index) bool {
		return c.answers[i] == nil || !c.hasLogOf(i) || !lasting.Has(i) && now >= c.expiresAt[i]
	})
}

func (c *Check) getPeers() seat.Set { return seat.Full.Without(c.config.Seat) }

// GetAnswers returns the last answer of each peer, or nil.
func (c *Check) GetAnswers() [seat.Count]*Answer { return c.answers }

// filterComplete returns those of the answering peers that have a proof, and no copy that has started after them.
func (c *Check) filterComplete(peers seat.Set) seat.Set {
	keys := c.config.GetRoster().Keys
	return peers.Filter(func(i seat.Index) bool {
		answer := c.answers[i]
		return answer != nil && answer.IsComplete && !c.starts[i].isAfter(answer.Starts[i], keys[i])
	})
}

// Advance returns the peers to send a query to. It does not wait for the abandoned peers, and ignores the answers of the postponed ones.
func (c *Check) Advance(now time.Duration, abandoned, postponed seat.Set) (queried seat.Set) {
	if !c.isVoting {
		c.adoptStarts()
		if c.proof == ProofWitness && c.hasLaterCopy() {
			c.discardWitness()
		}
		var awaited seat.Set
		if c.proof == ProofWitness {
			awaited = c.confirmWitness()
		} else {
			awaited = c.weighAnswers(now, abandoned, postponed)
		}
		if !c.isVoting {
			return (awaited & c.config.GetReachable()).Filter(func(i seat.Index) bool { return deadline.AdvanceIfDue(&c.queryAt[i], now, queryInterval) })
		}
	}
	// The log is shorter than awaitedIndex if a leader has replaced the awaited entries.
	store := c.config.Store
	if !c.isProven && store.GetCertifiedIndex() >= min(c.awaitedIndex, store.GetLastIndex()) && store.Sync() == nil {
		c.startWitnessing()
	}
	return 0
}

// confirmWitness starts voting once 3 complete peers have answered, and returns the others. A copy votes
// only after 4 peers have stored its start, so one of the 3 would have named it.
func (c *Check) confirmWitness() (awaited seat.Set) {
	complete := c.filterComplete(c.getPeers())
	if complete.GetSize() >= seat.Threshold-1 {
		c.startVoting(0)
	}
	return c.getPeers() &^ complete
}

// weighAnswers takes a start the first time that the answers suffice, and starts voting the second time. It returns the
// peers to ask again. A wrong directory that gets too few answers therefore outdates no witness.
func (c *Check) weighAnswers(now time.Duration, abandoned, postponed seat.Set) (awaited seat.Set) {
	silent := c.GetSilentPeers(now) | postponed
	answered := c.getPeers() &^ silent
	complete := c.filterComplete(answered)
	var proof Proof
	switch {
	case HasEnoughAnswers(silent.GetSize(), 1+(answered&^complete).GetSize()):
		proof = ProofPeers
	case silent&^abandoned == 0 && silent.GetSize() <= maxLostDisks:
		proof = ProofAbandonment
	default:
		return c.getPeers() &^ complete.Filter(func(i seat.Index) bool { return !c.hasStart() || now+answerLifetime/2 < c.expiresAt[i] })
	}
	if !c.hasStart() || c.hasLaterCopy() {
		c.takeStart()
		return c.getPeers()
	}
	c.proof = proof
	c.startVoting(answered)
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
