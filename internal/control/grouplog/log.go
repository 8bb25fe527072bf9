// Package grouplog is a group's replicated log: Raft for ordering, and
// certificates of 4 signatures for everything that may be applied.
//
// Start with Log. It is passive: the caller feeds it ticks and messages, calls
// Advance, syncs the Store, and only then sends the messages and applies the
// entries up to the certified index. The Raft configuration is fixed at one
// voter per seat.
package grouplog

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// MaxEntrySize bounds the data of one entry in bytes.
const MaxEntrySize = 4 << 20

// Message is exchanged between the logs of two authorized members.
type Message struct {
	Raft *RaftMessage `cbor:"1,keyasint,omitempty"`
	Vote *Vote        `cbor:"2,keyasint,omitempty"`
	// Check asks whether the receiver knows a certificate that conflicts with this position.
	Check      *roster.Position `cbor:"3,keyasint,omitempty"`
	CheckReply *CheckReply      `cbor:"4,keyasint,omitempty"`
}

// Host is what a Log needs from its member.
type Host interface {
	GetUptime() time.Duration
	// SendLogMessage queues a message until the store has been synced.
	SendLogMessage(to seat.Index, message *Message)
	// SignWith signs with the private half of key, or returns nil if the keystore lacks it.
	SignWith(key roster.Key, digest [32]byte) []byte
	// AdvanceRoster returns the roster after an entry, whose running hash is logHash. It depends on nothing but its arguments.
	// isPastBarrier says whether that entry or an earlier one has the current format.
	AdvanceRoster(before roster.Roster, data []byte, logHash [32]byte, isPastBarrier bool) roster.Roster
	// HasCurrentFormat reports whether data is an entry that ends the formats 1 to 4.
	HasCurrentFormat(data []byte) bool
	// IsPastBarrier reports whether the stored log through index, which is at least the certified index, has such an entry.
	IsPastBarrier(index uint64) bool
	// EndsInEarlierFormat reports whether the uncertified entries through index leave the rules of an
	// earlier format in effect. This member then signs nothing, so that no leader can go on using those rules.
	EndsInEarlierFormat(index uint64) bool
	// HasForeignOrder reports whether an entry has an order that may have been made for another cluster or another branch of the log.
	// AdvanceRoster cannot tell. This member signs no such entry, and stores none, because a committed one would end the log.
	HasForeignOrder(data []byte) bool
	// HasOwnReplacement reports whether an entry replaces this member. It neither acknowledges nor signs such an entry, which therefore needs 4 others.
	HasOwnReplacement(data []byte) bool
	// HasPendingWithdrawal is false if HasWithdrawnOrder is for every entry.
	HasPendingWithdrawal() bool
	// HasWithdrawnOrder reports whether an entry has a replace order that the member's topology withdraws.
	HasWithdrawnOrder(data []byte) bool
	// CanBeCertified reports false if fewer than 4 members can still sign the replacement at index, and no peer has its certificate.
	CanBeCertified(index uint64, data []byte) bool
	// GetReachable returns the authorized peers that sent a heartbeat recently.
	GetReachable() seat.Set
	// GetDismissedSeats returns the peers whose logs an order has given up. Their conflicts halt nothing.
	GetDismissedSeats() seat.Set
	// GetUnstable returns the peers that should not lead, because they have just returned and a quorum has not.
	GetUnstable() seat.Set
	// IsBetterConnected reports whether candidate should replace a leader that reaches too few members.
	IsBetterConnected(candidate, leader seat.Index) bool
	// GetBootIDs returns the last known boot ID of each seat, or 0.
	GetBootIDs() [seat.Count]uint64
}

// Config holds the parameters of New.
type Config struct {
	Scope roster.Scope
	Seat  seat.Index
	// Roster is the roster at the store's certified index.
	Roster roster.Roster
	// KeyRecoveries are those of the member's topology. SetKeyRecoveries updates them.
	KeyRecoveries []roster.KeyRecovery
	Store         *Store
	Host          Host
	Jitter        *rand.Rand
	Logger        *slog.Logger
}

// Log follows certified pages from the start. It takes part in Raft and signs
// certificates only after StartVoting.
type Log struct {
	Config
	consensus
	certification
}

// New returns a log that does not vote yet.
func New(config Config) *Log {
	return &Log{Config: config, certification: certification{certifiedAt: config.Host.GetUptime()}}
}

// IsIdle reports whether everything is certified and a leader is known to be reachable.
func (l *Log) IsIdle() bool {
	return l.candidate == nil && l.Store.header.Certified == l.Store.GetLastIndex() && (l.IsLeader() || l.Host.GetUptime() < l.leaseEnd)
}

// Tick advances the timers. A leader sends a heartbeat if isHeartbeatDue is
// true, which it must be about 4 times per second.
func (l *Log) Tick(isHeartbeatDue bool) {
	l.tickRaft(isHeartbeatDue)
	l.tickCertification()
}

// Receive handles a message of an authorized peer.
func (l *Log) Receive(from seat.Index, message *Message) {
	if message.Raft != nil {
		l.receiveRaft(from, message.Raft)
		return
	}
	if l.unansweredPeers.Has(from) && l.mustAwaitAgain(from, message) {
		l.unansweredPeers = l.unansweredPeers.Without(from)
	}
	switch {
	case message.Vote != nil:
		l.recordVote(from, *message.Vote)
	case message.Check != nil:
		l.answerCheck(from, *message.Check)
	case message.CheckReply != nil:
		l.recordCheckReply(from, message.CheckReply)
	}
}

// Advance moves Raft's output into the store, votes, and certifies what it can.
func (l *Log) Advance() {
	l.drainRaft()
	for {
		l.castVote()
		l.collectVotes()
		if !l.acceptCandidate() {
			return
		}
	}
}

func (l *Log) multicastMessage(to seat.Set, message *Message) {
	for peer := range to.Without(l.Seat).All() {
		l.Host.SendLogMessage(peer, message)
	}
}
