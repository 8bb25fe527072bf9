package rejoin

import (
	"crypto/sha256"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// MaxLinkCount bounds the roster links in one response.
	MaxLinkCount      = 1024
	snapshotChunkSize = 256 << 10
	// snapshotLifetime is how long an unused snapshot stays in memory.
	snapshotLifetime = 30 * time.Second
)

// Server keeps one snapshot for each rejoining peer, and answers its requests.
type Server struct {
	*migration.Applier
	Store *grouplog.Store
	// IsVerifiable reports whether a peer can verify signatures of a roster version from its checkpoint.
	IsVerifiable func(rosterVersion uint64) bool
	// IsReplayNeeded may be nil. While it reports true, the signed snapshot of logIndex stays in memory.
	IsReplayNeeded func(logIndex uint64) bool

	snapshots [seat.Count]*servedSnapshot
	// pending is the snapshot that awaits a quorum of votes under pendingRoster. votes holds each seat's last one.
	pending       *servedSnapshot
	pendingRoster roster.Roster
	votes         [seat.Count]*Offer
	// unstored describes unstoredData, a snapshot that has a quorum of votes. It is nil if there is none.
	unstored     *Description
	unstoredData []byte
}

type servedSnapshot struct {
	offer     Offer
	data      []byte
	expiresAt time.Duration
}

func (s *Server) takeSnapshot(nonce [16]byte, now time.Duration) *servedSnapshot {
	data := s.EncodeSnapshot()
	summary := Summary{
		Nonce: nonce, Anchor: s.Store.GetAnchor(s.State.Index),
		RosterVersion: s.State.Roster.Version, Size: uint64(len(data)), Hash: sha256.Sum256(data),
	}
	return &servedSnapshot{offer: Offer{Summary: summary}, data: data, expiresAt: now + snapshotLifetime}
}

// MakeVote signs the present state, which ReceiveVote stores once a quorum has signed it.
func (s *Server) MakeVote(sign func(digest [32]byte) []byte) *Offer {
	s.pending, s.pendingRoster = s.takeSnapshot([16]byte{}, 0), s.State.Roster
	summary := s.pending.offer.Summary
	return &Offer{Summary: summary, Signature: sign(summary.ComputeDigest(s.State.Scope))}
}

// ReceiveVote records a result of MakeVote, also this member's. It reports whether it has stored a signed snapshot.
func (s *Server) ReceiveVote(from seat.Index, vote *Offer) bool {
	// If each snapshot replaced a postponed one, a slow audit disk could keep all from being stored.
	if s.votes[from] = vote; s.pending == nil || s.unstored != nil {
		return false
	}
	signed := collectSignatures(&s.votes, s.pending.offer.Summary, s.State.Scope, &s.pendingRoster)
	if signed != nil {
		s.unstored, s.unstoredData, s.pending = signed, s.pending.data, nil
	}
	return s.StoreSignedSnapshot()
}

// StoreSignedSnapshot stores a snapshot that IsReplayNeeded has postponed, and reports whether it has.
func (s *Server) StoreSignedSnapshot() bool {
	if s.unstored == nil || s.IsReplayNeeded != nil && s.IsReplayNeeded(s.unstored.Summary.Anchor.Index) {
		return false
	}
	storeSignedSnapshot(s.Store, s.unstored, s.unstoredData)
	s.unstored, s.unstoredData = nil, nil
	return true
}

// MakeOffer signs the present state for a peer whose rejoin entry was just applied.
func (s *Server) MakeOffer(peer seat.Index, sign func(digest [32]byte) []byte, now time.Duration) *Offer {
	s.snapshots[peer] = s.takeSnapshot(s.State.Seats[peer].RejoinNonce, now)
	offer := &s.snapshots[peer].offer
	offer.Signature = sign(offer.Summary.ComputeDigest(s.State.Scope))
	return offer
}

// FindOffer returns the offer that was made for a peer's rejoin with the given nonce, or nil.
func (s *Server) FindOffer(peer seat.Index, nonce [16]byte) *Offer {
	if served := s.snapshots[peer]; served != nil && served.offer.Summary.Nonce == nonce && served.offer.Signature != nil {
		return &served.offer
	}
	return nil
}

// DropExpiredSnapshots frees the snapshots that no peer has read or waited for within snapshotLifetime.
func (s *Server) DropExpiredSnapshots(rejoiningPeers seat.Set, now time.Duration) {
	for i, served := range s.snapshots {
		if served != nil && rejoiningPeers.Has(seat.Index(i)) {
			served.expiresAt = now + snapshotLifetime
		} else if served != nil && now > served.expiresAt {
			s.snapshots[i] = nil
		}
	}
}

// HandleRequest answers an authorized peer. With hasQuorum it describes no
// surviving state, because the peer can then obtain a certified one.
func (s *Server) HandleRequest(peer seat.Index, request TransferRequest, hasQuorum bool, now time.Duration) *TransferResponse {
	response := &TransferResponse{Request: request}
	switch position, served := request.Position, s.snapshots[peer]; request.Kind {
	case TransferRosterLinks:
		response.Links = s.Store.ListRosterLinks(position, MaxLinkCount)
	case TransferSnapshot:
		if served != nil && position < uint64(len(served.data)) {
			response.Data = served.data[position:min(position+snapshotChunkSize, uint64(len(served.data)))]
			served.expiresAt = now + snapshotLifetime
		}
	case TransferPublicKeys:
		if position < uint64(len(s.State.Shards)) {
			response.Data = s.State.Shards[position].PublicKeys
		}
	case TransferLog:
		response.Page = s.Store.ReadPageThrough(position)
	case TransferSurvivingState:
		if !hasQuorum {
			response.Data = codec.Marshal(s.describeState(peer, now))
		}
	}
	return response
}

// GetStateID returns the name under which peers know the state of this member, whose seat is self.
func (s *Server) GetStateID(self seat.Index, now time.Duration) topology.StateID {
	return s.describeState(self, now).getStateID(s.Applier.State.Scope)
}

// describeState also selects the snapshot that TransferSnapshot serves to peer.
func (s *Server) describeState(peer seat.Index, now time.Duration) *Description {
	d, served := describeLog(s.Store), s.snapshots[peer]
	if d.HeadRosterVersion = s.State.Roster.Version; d.IsSigned() && s.IsVerifiable(d.Summary.RosterVersion) {
		if served == nil || served.offer.Summary != d.Summary {
			s.snapshots[peer] = &servedSnapshot{offer: Offer{Summary: d.Summary}, data: loadSignedSnapshot(s.Store), expiresAt: now + snapshotLifetime}
		}
		return d
	}
	if served == nil || served.offer.Summary.Nonce != [16]byte{} || served.offer.Summary.Anchor.Index != s.State.Index {
		s.snapshots[peer] = s.takeSnapshot([16]byte{}, now)
	}
	return describeSnapshot(s.snapshots[peer].offer.Summary, roster.Signatures{})
}
