// Package exchangetest runs the exchanges of 7 members in one process, without a
// log, network or disk. Only tests may import it.
package exchangetest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// SlotCount is the size of the shards that AddShard generates.
const SlotCount = 3

// Group is one public state, and the secrets of every member.
type Group struct {
	State       *groupstate.State
	Members     [seat.Count]*Member
	OperatorKey ed25519.PrivateKey
	ClockMS     int64
	// StableHolders is what every member reports as live. With the empty set, any quorum suffices.
	StableHolders seat.Set
	// AlterRequest and AlterResponse, unless they are nil, may modify each message of an exchange.
	AlterRequest  func(to seat.Index, request *exchange.Request)
	AlterResponse func(from seat.Index, response *exchange.Response)

	t      testing.TB
	uptime time.Duration
	outbox []func(*exchange.Driver)
}

// Member implements exchange.ParticipantHost.
type Member struct {
	exchange.Participant
	Key    ed25519.PrivateKey
	Shards map[uint32]*shardstore.Shard

	group *Group
}

// DeriveKey returns the same Ed25519 key for the same name.
func DeriveKey(name ...any) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, name...))
	return ed25519.NewKeyFromSeed(seed[:])
}

// NewGroup returns a group without shards. All groups have the same member keys.
func NewGroup(t testing.TB, scope roster.Scope) *Group {
	g := &Group{t: t, OperatorKey: DeriveKey("operator"), ClockMS: 1_800_000_000_000}
	var genesis roster.Roster
	for i := range seat.Full.All() {
		member := &Member{Key: DeriveKey("member", i), Shards: map[uint32]*shardstore.Shard{}, group: g}
		member.Participant = exchange.Participant{Seat: i, Host: member}
		g.Members[i], genesis.Keys[i] = member, roster.GetPublicKey(member.Key)
	}
	g.State = groupstate.New(scope, genesis, roster.GetPublicKey(g.OperatorKey))
	return g
}

// GetState returns the group's state.
func (m *Member) GetState() *groupstate.State { return m.group.State }

// GetClockMS returns the group's ClockMS.
func (m *Member) GetClockMS() int64 { return m.group.ClockMS }

// GetStableHolders returns the group's StableHolders.
func (m *Member) GetStableHolders(uint32) seat.Set { return m.group.StableHolders }

// SignAsMember signs with Key.
func (m *Member) SignAsMember(digest [32]byte) []byte { return ed25519.Sign(m.Key, digest[:]) }

// OfferUpdateKey keeps one offered key per epoch.
func (m *Member) OfferUpdateKey(subject groupstate.Subject) (upke.PublicKey, error) {
	if m.Shards[subject.Shard] == nil {
		m.Shards[subject.Shard] = &shardstore.Shard{}
	}
	stored := m.Shards[subject.Shard]
	if stored.OfferedKey == [32]byte{} {
		stored.OfferedKey = upke.GenerateKey()
	}
	return upke.PrivateKey(stored.OfferedKey).GetPublicKey(), nil
}

// LoadShard returns a copy of the member's secrets.
func (m *Member) LoadShard(subject groupstate.Subject) (*shardstore.Shard, error) {
	stored := m.Shards[subject.Shard]
	if stored == nil || stored.Epoch != subject.Epoch {
		return nil, shardstore.ErrNotFound
	}
	loaded := *stored
	loaded.Shares = slices.Clone(stored.Shares)
	return &loaded, nil
}

// GetUptime implements exchange.DriverHost.
func (g *Group) GetUptime() time.Duration { return g.uptime }

// GetLiveSeats implements exchange.DriverHost.
func (g *Group) GetLiveSeats() seat.Set { return seat.Full }

// GetRequiredHolders implements exchange.DriverHost.
func (g *Group) GetRequiredHolders(uint32) seat.Set { return g.StableHolders }

// SendExchangeRequest implements exchange.DriverHost.
func (g *Group) SendExchangeRequest(to seat.Index, original *exchange.Request) {
	request := CloneValue(g.t, original)
	g.outbox = append(g.outbox, func(driver *exchange.Driver) {
		if g.AlterRequest != nil {
			g.AlterRequest(to, request)
		}
		// An error comes with a refusal, which the driver handles.
		if response, _ := g.Members[to].HandleRequest(request); response != nil {
			if response = CloneValue(g.t, response); g.AlterResponse != nil {
				g.AlterResponse(to, response)
			}
			driver.Receive(to, response)
		}
	})
}

// CloneValue returns a deep copy, made through the wire encoding.
func CloneValue[T any](t testing.TB, value *T) *T {
	var clone T
	require.NoError(t, codec.Unmarshal(codec.Marshal(value), &clone))
	return &clone
}

// RunExchange returns the unchecked record of one attempt, or the cause of its failure.
func (g *Group) RunExchange(subject groupstate.Subject, invited seat.Set) (*groupstate.Record, error) {
	g.outbox = nil
	driver := exchange.StartDriver(g, subject, invited)
	for driver.Record == nil && driver.Failure == nil {
		outbox := g.outbox
		if g.outbox = nil; len(outbox) == 0 {
			g.uptime += time.Minute
		}
		for _, deliver := range outbox {
			deliver(driver)
		}
		driver.Advance()
	}
	if driver.Failure != nil {
		return nil, driver.Failure.Cause
	}
	return driver.Record, nil
}

// RequireRecord is RunExchange, and fails the test unless the state accepts the record.
func (g *Group) RequireRecord(subject groupstate.Subject, invited seat.Set) *groupstate.Record {
	record, err := g.RunExchange(subject, invited)
	require.NoError(g.t, err)
	require.NoError(g.t, g.State.CheckRecord(record))
	return record
}

// CommitRecord applies a record to the state, and to the shares of every member that it is sealed to.
func (g *Group) CommitRecord(record *groupstate.Record) {
	require.Empty(g.t, g.State.ApplyEntry(groupstate.EncodeEntry(record, nil), [32]byte{}).Errors)
	g.UpdateShares(record)
}

// UpdateShares applies a record that the state has applied to the shares of every member that it is sealed to.
func (g *Group) UpdateShares(record *groupstate.Record) {
	number := record.Plan.Subject.Shard
	for i, member := range g.Members {
		if g.State.Shards[number].UpdateKeys[i] == (upke.PublicKey{}) {
			continue
		}
		stored := member.Shards[number]
		key := stored.UpdateKey
		if record.Plan.Participants.Has(member.Seat) {
			key = stored.OfferedKey
		}
		shares, nextKey, err := exchange.ApplyRecord(g.State, member.Seat, record, key, slices.Clone(stored.Shares))
		require.NoError(g.t, err)
		member.Shards[number] = &shardstore.Shard{Epoch: stored.Epoch + 1, Shares: shares, UpdateKey: nextKey}
	}
}

// GetKeygenSubject returns the subject of the next new shard.
func (g *Group) GetKeygenSubject(c curve.ID) groupstate.Subject {
	return g.State.GetKeygenSubject(c, SlotCount)
}

// AddShard generates and commits a shard.
func (g *Group) AddShard(c curve.ID) {
	g.CommitRecord(g.RequireRecord(g.GetKeygenSubject(c), seat.Full))
}

// GetShares returns every member's shares of a shard.
func (g *Group) GetShares(number uint32) (shares [seat.Count][]byte) {
	for i, member := range g.Members {
		shares[i] = member.Shards[number].Shares
	}
	return shares
}
