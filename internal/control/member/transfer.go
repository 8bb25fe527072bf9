package member

import (
	"crypto/sha256"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	snapshotChunkSize = 1 << 20
	// servedSnapshotLifetime is how long an unused snapshot stays in memory.
	servedSnapshotLifetime = 30 * time.Second
)

// SnapshotSummary identifies the state right after a rejoin entry.
type SnapshotSummary struct {
	_ struct{} `cbor:",toarray"`
	// Nonce is that of the rejoin, which shows that the snapshot is new.
	Nonce         [16]byte
	Anchor        grouplog.Anchor
	RosterVersion uint64
	Size          uint64
	Hash          [32]byte
}

func (s SnapshotSummary) computeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("snapshot", scope, s)
}

// SnapshotOffer is one member's signature of a snapshot, which it can also serve.
type SnapshotOffer struct {
	_         struct{} `cbor:",toarray"`
	Summary   SnapshotSummary
	Signature []byte
}

// TransferKind selects what a rejoining member asks for.
type TransferKind uint8

// The kinds of transfer, in the order of use, each with the meaning of its position.
const (
	TransferRosterLinks TransferKind = iota + 1 // after this roster version
	TransferSnapshot                            // from this byte offset
	TransferPublicKeys                          // of this shard
	TransferLog                                 // through this index
)

// TransferRequest asks for one piece of public data.
type TransferRequest struct {
	_        struct{} `cbor:",toarray"`
	Kind     TransferKind
	Position uint64
}

// TransferResponse is empty, apart from Request, if the sender lacks the data.
type TransferResponse struct {
	_       struct{} `cbor:",toarray"`
	Request TransferRequest
	Links   []roster.Link
	Data    []byte
	Page    *grouplog.Page
}

type servedSnapshot struct {
	offer     SnapshotOffer
	data      []byte
	expiresAt time.Duration
}

// offerSnapshot signs the present state for a peer whose rejoin was just applied.
func (m *Member) offerSnapshot(to seat.Index) {
	if !m.isReachable(to) || m.peers[to].IsIntact {
		return
	}
	data := m.state.EncodeSnapshot()
	summary := SnapshotSummary{
		Nonce: m.state.Seats[to].RejoinNonce, Anchor: m.store.GetAnchor(m.state.Index),
		RosterVersion: m.state.Roster.Version, Size: uint64(len(data)), Hash: sha256.Sum256(data),
	}
	offer := SnapshotOffer{Summary: summary, Signature: m.signAsMember(summary.computeDigest(m.scope))}
	m.offers[to] = &servedSnapshot{offer: offer, data: data, expiresAt: m.getUptime() + servedSnapshotLifetime}
	m.sendMessage(to, &Message{SnapshotOffer: &offer})
}

func (m *Member) dropServedSnapshots() {
	for i, served := range m.offers {
		if served != nil && m.getUptime() > served.expiresAt {
			m.offers[i] = nil
		}
	}
}

func (m *Member) serveTransfer(to seat.Index, request *TransferRequest) {
	response := &TransferResponse{Request: *request}
	switch position, served := request.Position, m.offers[to]; request.Kind {
	case TransferRosterLinks:
		response.Links = m.store.ListRosterLinks(position, maxLinkCount)
	case TransferSnapshot:
		if served != nil && position < uint64(len(served.data)) {
			response.Data = served.data[position:min(position+snapshotChunkSize, uint64(len(served.data)))]
			served.expiresAt = m.getUptime() + servedSnapshotLifetime
		}
	case TransferPublicKeys:
		if position < uint64(len(m.state.Shards)) {
			response.Data = m.state.Shards[position].PublicKeys
		}
	case TransferLog:
		response.Page = m.store.ReadPageThrough(position)
	}
	m.sendMessage(to, &Message{TransferResponse: response})
}
