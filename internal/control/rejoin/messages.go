// Package rejoin gives the public state and the retained log to a member whose
// log store is empty or old.
//
// The other members commit a rejoin entry without that member, and 4 of them sign
// the state after it. If fewer than 4 members have a log, an operator's order
// names a surviving state instead: an earlier signed snapshot, and the certified entries after it.
// Start with Attempt and Backfill, the receiving side; Server is the sending side. All are passive, and none touches a shard file.
package rejoin

import (
	"encoding/hex"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// Summary identifies a snapshot of the public state.
type Summary struct {
	_ struct{} `cbor:",toarray"`
	// Nonce is that of the rejoin entry, which shows that the snapshot is new. It is zero for any other snapshot.
	Nonce         [16]byte
	Anchor        grouplog.Anchor
	RosterVersion uint64
	Size          uint64
	Hash          [32]byte
}

// ComputeDigest returns the value to sign.
func (s Summary) ComputeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("snapshot", scope, s)
}

// GetStateID returns the name of the snapshot in an operator's order.
func (s Summary) GetStateID(scope roster.Scope) topology.StateID {
	digest := s.ComputeDigest(scope)
	return topology.StateID{Index: s.Anchor.Index, Digest: hex.EncodeToString(digest[:])}
}

// Offer is one member's signature of a snapshot, which it can also serve.
type Offer struct {
	_         struct{} `cbor:",toarray"`
	Summary   Summary
	Signature []byte
}

// TransferKind selects what a rejoining member asks for.
type TransferKind uint8

// The kinds of transfer, each with the meaning of TransferRequest.Position.
const (
	TransferRosterLinks    TransferKind = iota + 1 // after this roster version
	TransferSnapshot                               // from this byte offset
	TransferPublicKeys                             // of this shard
	TransferLog                                    // through this index
	TransferSurvivingState                         // unused; the response has the encoded Description in Data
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
