package rejoin

import (
	"crypto/sha256"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// MaxLinkCount bounds the roster links in one response.
	MaxLinkCount      = 1024
	snapshotChunkSize = 1 << 20
	// snapshotLifetime is how long an unused snapshot stays in memory.
	snapshotLifetime = 30 * time.Second
)

// Server keeps one snapshot for each rejoining peer, and answers its requests.
type Server struct {
	State *groupstate.State
	Store *grouplog.Store

	snapshots [seat.Count]*servedSnapshot
}

type servedSnapshot struct {
	offer     Offer
	data      []byte
	expiresAt time.Duration
}

func (s *Server) takeSnapshot(peer seat.Index, nonce [16]byte, now time.Duration) *Offer {
	data := s.State.EncodeSnapshot()
	summary := Summary{
		Nonce: nonce, Anchor: s.Store.GetAnchor(s.State.Index),
		RosterVersion: s.State.Roster.Version, Size: uint64(len(data)), Hash: sha256.Sum256(data),
	}
	s.snapshots[peer] = &servedSnapshot{offer: Offer{Summary: summary}, data: data, expiresAt: now + snapshotLifetime}
	return &s.snapshots[peer].offer
}

// MakeOffer signs the present state for a peer whose rejoin entry was just applied.
func (s *Server) MakeOffer(peer seat.Index, sign func(digest [32]byte) []byte, now time.Duration) *Offer {
	offer := s.takeSnapshot(peer, s.State.Seats[peer].RejoinNonce, now)
	offer.Signature = sign(offer.Summary.ComputeDigest(s.State.Scope))
	return offer
}

// FindOffer returns the offer that was made for a peer's rejoin with the given nonce, or nil.
func (s *Server) FindOffer(peer seat.Index, nonce [16]byte) *Offer {
	if served := s.snapshots[peer]; served != nil && served.offer.Summary.Nonce == nonce {
		return &served.offer
	}
	return nil
}

// DropExpiredSnapshots frees the snapshots that no peer has read for snapshotLifetime.
func (s *Server) DropExpiredSnapshots(now time.Duration) {
	for i, served := range s.snapshots {
		if served != nil && now > served.expiresAt {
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
		if hasQuorum {
			break
		}
		offer := s.FindOffer(peer, [16]byte{})
		if offer == nil || offer.Summary.Anchor.Index != s.State.Index {
			offer = s.takeSnapshot(peer, [16]byte{}, now)
		}
		response.Data = codec.Marshal(offer.Summary)
	}
	return response
}
