package rejoin

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

const (
	// MaxLinkCount bounds the roster links in one response.
	MaxLinkCount = 1024
	// rangeSize bounds the bytes of a chunk in one response.
	rangeSize = 256 << 10
)

// Server answers the requests of rejoining peers from what is stored.
type Server struct {
	State    *groupstate.State
	Store    *grouplog.Store
	Chunks   *chunkstore.Store
	Keeper   *snapshot.Keeper
	Schedule *snapshot.Schedule
	// HasVerifiableSnapshot reports whether a surviving state would have signatures. Otherwise the keeper must store the present state.
	HasVerifiableSnapshot func() bool
}

// MakeOffer answers a peer whose last rejoin entry State has applied.
func (s *Server) MakeOffer(peer seat.Index, now time.Duration) *Offer {
	offer := &Offer{Nonce: s.State.Seats[peer].RejoinNonce}
	if s.Schedule.HasSignedRejoin(peer) {
		signed := s.Keeper.OfferSigned(now)
		offer.Summary, offer.Signatures = signed.Summary, signed.Signatures
	}
	return offer
}

// HandleRequest answers an authorized peer. With hasQuorum it describes no
// surviving state, because the peer can then obtain a certified one.
func (s *Server) HandleRequest(peer seat.Index, request TransferRequest, hasQuorum bool, now time.Duration) *TransferResponse {
	response := &TransferResponse{Request: request}
	switch request.Kind {
	case TransferRosterLinks:
		response.Links = s.Store.ListRosterLinks(request.Position, MaxLinkCount)
	case TransferChunk:
		s.Keeper.PinRequested(peer, request.RootHash, now)
		return ServeChunk(s.Store, s.Chunks, request)
	case TransferLog:
		response.Page = s.Store.ReadPageThrough(request.Position)
	case TransferSurvivingState:
		if hasQuorum {
			break
		}
		if state := s.describeState(now); state != nil {
			response.Data = codec.Marshal(state)
		}
	}
	return response
}

// describeState returns nil while an unsigned state is not yet stored.
func (s *Server) describeState(now time.Duration) *snapshot.Description {
	if s.HasVerifiableSnapshot() {
		return s.Keeper.OfferSigned(now).ExtendToLog(s.Store, s.State.Roster.Version)
	} else if s.Keeper.GetRestartIndex() == s.State.Index {
		return s.Keeper.OfferUnsigned(now)
	}
	return nil
}

// GetStateID returns the name under which peers know the state of this member, or zero while it describes none.
func (s *Server) GetStateID(now time.Duration) topology.StateID {
	if state := s.describeState(now); state != nil {
		return state.GetStateID(s.State.Scope)
	}
	return topology.StateID{}
}

// ServeChunk answers a TransferChunk request, and records a disk error in store.
func ServeChunk(store *grouplog.Store, chunks *chunkstore.Store, request TransferRequest) *TransferResponse {
	data, err := chunks.ReadRange(request.Chunk, request.Position, rangeSize)
	store.RecordError(err)
	return &TransferResponse{Request: request, Data: data}
}
