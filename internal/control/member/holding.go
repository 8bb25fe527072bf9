package member

import (
	"cmp"
	"crypto/rand"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file has the proof that a group does not need the files that one node has lost.
// That node's roster ages, so both messages are accepted on the TLS identity alone. A false answer costs at most its disk.

// HoldingID names one HoldingQuery. As a message, it states that its sender has read all its files
// from disk after it received that query, and that they include everything that the query names.
type HoldingID struct {
	_      struct{} `cbor:",toarray"`
	Nonce  [16]byte
	Uptime time.Duration
}

// Holdings describes the content of a node's files.
type Holdings struct {
	_         struct{} `cbor:",toarray"`
	Certified grouplog.Anchor
	// Epochs is by shard.
	Epochs map[uint32]uint64
}

// HoldingQuery comes from a node that has lost its files.
type HoldingQuery struct {
	_        struct{} `cbor:",toarray"`
	ID       HoldingID
	Holdings Holdings
}

// GetHoldingInterval returns the least time between two reads of shardCount shards for a HoldingQuery. It exceeds the duration of one.
func GetHoldingInterval(shardCount int) time.Duration {
	return time.Second + time.Duration(shardCount)*scrubTimeoutPerShard
}

// GetCertifiedAnchor returns the last certified entry of the log. It reads no file.
func (m *Member) GetCertifiedAnchor() grouplog.Anchor {
	return m.store.GetAnchor(m.store.GetCertifiedIndex())
}

// Suspend follows an error of Flush, and only Close may follow it. The key ring continues to serve, as it does while a write does not return.
func (m *Member) Suspend() {
	m.transmitMessage(m.peers.seats, &Message{IsClosed: true})
	if m.replica != nil {
		m.requests.FailAll(apierror.New(apierror.Unavailable, "the files of this node are missing; the request may still take effect"))
		m.snapshots.keeper.Close()
		m.participant.Erase()
		m.repairs.erase()
	}
}

// answerHoldingQuery follows a complete read of the files.
func (m *Member) answerHoldingQuery(from seat.Index, query *HoldingQuery) {
	certified := query.Holdings.Certified
	if m.config.HasDiscardedFiles || m.getRefusal() != "" || !m.hasAllShards(m.config.Seat) || !m.shareStore.IsSettled() ||
		!m.IsProven() || m.settledIndex < certified.Index || m.log.ContradictsHash(certified.Index, certified.Hash) {
		return
	}
	for number, epoch := range query.Holdings.Epochs {
		if shard := m.state.GetShard(number); shard == nil || shard.Epoch < epoch || m.shareStore.IsMissing(number) {
			return
		}
	}
	m.sendMessage(from, &Message{HoldingProof: &query.ID})
}

// HolderSurvey collects the peers' proofs while a node has no running member.
type HolderSurvey struct {
	holdings Holdings
	nonce    [16]byte
	// provenAt holds the Uptime of the last query that each peer has answered, if it is in provers.
	provenAt [seat.Count]time.Duration
	provers  seat.Set
	// TopologyVersion is the highest one in a peer's message. It is not verified.
	TopologyVersion uint64
	// OrderDigest is that of the last message from a peer with orders.
	OrderDigest string
}

// NewHolderSurvey returns a survey without answers.
func NewHolderSurvey(holdings Holdings) *HolderSurvey {
	s := &HolderSurvey{holdings: holdings}
	_, _ = rand.Read(s.nonce[:]) // It never fails.
	return s
}

// EncodeQuery returns the payload of a control message for every peer.
func (s *HolderSurvey) EncodeQuery(now time.Duration) []byte {
	return codec.Marshal(&Message{Format: WireFormat, HoldingQuery: &HoldingQuery{ID: HoldingID{Nonce: s.nonce, Uptime: now}, Holdings: s.holdings}})
}

// ObserveMessage accepts any control message.
func (s *HolderSurvey) ObserveMessage(envelope Envelope, now time.Duration) {
	var message Message
	if codec.Unmarshal(envelope.Payload, &message) != nil || message.Format != WireFormat {
		return
	}
	s.TopologyVersion = max(s.TopologyVersion, message.TopologyVersion)
	s.OrderDigest = cmp.Or(message.OrderDigest, s.OrderDigest)
	if message.Heartbeat != nil {
		// Only this one includes a revocation by one operator.
		s.TopologyVersion = max(s.TopologyVersion, message.Heartbeat.TopologyID.Version)
	}
	if id := message.HoldingProof; id != nil && id.Nonce == s.nonce && id.Uptime <= now {
		s.provers, s.provenAt[envelope.From] = s.provers.With(envelope.From), max(s.provenAt[envelope.From], id.Uptime)
	}
}

// HasProof reports whether 4 peers have answered a query that was sent at or after the uptime since.
func (s *HolderSurvey) HasProof(since time.Duration) bool {
	return s.provers.Filter(func(i seat.Index) bool { return s.provenAt[i] >= since }).GetSize() >= seat.Threshold
}
