package startup

import (
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Start numbers a start of a member without a witness. It outdates the witness of
// every other copy of that member, which may be on another machine.
//
// It counts only for the member keys that signed it. So no peer can raise the
// number, and a rotation resets it: a copy without the new key is refused anyway.
type Start struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	// Keys are those of the keystore. The second is zero except during a rotation, which both copies could complete.
	Keys       [2]roster.Key
	Signatures [2][ed25519.SignatureSize]byte
}

// Starts holds the latest known Start of each seat, or a zero one.
type Starts [seat.Count]Start

// MemberKeys is the part of memberkey.Keys that a Check uses.
type MemberKeys interface {
	ListKeys() []roster.Key
	SignDigest(key roster.Key, digest [32]byte) []byte
}

// LoadStarts reads the starts that a member has stored.
func LoadStarts(store Store) (starts Starts) {
	for i := range starts {
		store.LoadRow(grouplog.TableStarts, uint64(i), &starts[i])
	}
	return starts
}

// signStart returns a Start whose number exceeds, for each of the keys, those of the earlier ones.
func signStart(scope roster.Scope, index seat.Index, keys MemberKeys, earlier []Start) Start {
	var start Start
	held := keys.ListKeys()
	for i, key := range held {
		start.Keys[i] = key
		for _, other := range earlier {
			start.Number = max(start.Number, other.getNumber(key))
		}
	}
	// Only a thief of the key can exhaust the numbers.
	start.Number = min(start.Number, math.MaxUint64-1) + 1
	for i, key := range held {
		copy(start.Signatures[i][:], keys.SignDigest(key, start.computeDigest(scope, index)))
	}
	return start
}

func (s Start) computeDigest(scope roster.Scope, index seat.Index) [32]byte {
	return codec.ComputeDigest("start", scope, index, s.Number, s.Keys)
}

// isSigned reports whether each key that s lists has signed it.
func (s Start) isSigned(scope roster.Scope, index seat.Index) bool {
	for i, key := range s.Keys {
		if key != (roster.Key{}) && !key.Verify(s.computeDigest(scope, index), s.Signatures[i][:]) {
			return false
		}
	}
	return true
}

// getNumber returns 0 unless s lists key.
func (s Start) getNumber(key roster.Key) uint64 {
	if key.IsProvenBy(s.Keys[:]) {
		return s.Number
	}
	return 0
}

// isAfter reports whether s has a higher number than other for any of keys.
func (s Start) isAfter(other Start, keys ...roster.Key) bool {
	return slices.ContainsFunc(keys, func(key roster.Key) bool { return s.getNumber(key) > other.getNumber(key) })
}

// Query asks a peer for an Answer.
type Query struct {
	_      struct{} `cbor:",toarray"`
	BootID uint64
	// Start is zero until the member has taken one. The peer stores it before it answers.
	Start Start
}

// GetQuery returns the query for the peers that Advance names.
func (c *Check) GetQuery() *Query { return new(c.query) }

// ReceiveQuery stores a peer's start. The caller syncs the store before it answers.
func (c *Check) ReceiveQuery(from seat.Index, query *Query) {
	if c.isNewStart(from, query.Start) && query.Start.isSigned(c.config.Scope, from) {
		c.storeStart(from, query.Start)
	}
}

func (c *Check) isNewStart(peer seat.Index, start Start) bool {
	return start.isAfter(c.starts[peer], c.config.GetRoster().Keys[peer])
}

func (c *Check) storeStart(index seat.Index, start Start) {
	c.starts[index] = start
	c.config.Store.PutRow(grouplog.TableStarts, uint64(index), codec.Marshal(start))
}

// areSigned verifies the starts that differ from the stored ones.
func (c *Check) areSigned(starts *Starts) bool {
	return seat.Full.Filter(func(i seat.Index) bool { return starts[i] != c.starts[i] && !starts[i].isSigned(c.config.Scope, i) }) == 0
}

// adoptStarts stores the later starts of peers that the answers hold, because a restored disk has forgotten them.
// It repeats that for each answer while the log, and so the roster, catches up.
func (c *Check) adoptStarts() {
	for _, answer := range c.answers {
		for i := range c.getPeers().All() {
			if answer != nil && c.isNewStart(i, answer.Starts[i]) {
				c.storeStart(i, answer.Starts[i])
			}
		}
	}
}

// listOwnStarts returns the starts of this seat in the store and in the answers.
func (c *Check) listOwnStarts() []Start {
	starts := []Start{c.starts[c.config.Seat]}
	for _, answer := range c.answers {
		if answer != nil {
			starts = append(starts, answer.Starts[c.config.Seat])
		}
	}
	return starts
}

// hasLaterCopy reports whether an answer has a later start of this seat than the store.
func (c *Check) hasLaterCopy() bool {
	keys := c.config.Keys.ListKeys()
	return slices.ContainsFunc(c.listOwnStarts(), func(s Start) bool { return s.isAfter(c.starts[c.config.Seat], keys...) })
}

func (c *Check) hasStart() bool { return c.query.Start.Number != 0 }

// takeStart stores a new start. An answer counts again once its peer has answered a query with it.
func (c *Check) takeStart() {
	c.query.Start = signStart(c.config.Scope, c.config.Seat, c.config.Keys, c.listOwnStarts())
	c.storeStart(c.config.Seat, c.query.Start)
	clear(c.expiresAt[:])
	clear(c.queryAt[:])
}
