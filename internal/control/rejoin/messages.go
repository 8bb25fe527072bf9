// Package rejoin gives a member with an empty or old disk the certified public state, so that it can vote again.
//
// The other members commit its rejoin entry, and then offer their stored, signed snapshot once it includes that entry.
// If fewer than 4 members have a log, an operator's order names a surviving state instead: a signed snapshot, and the certified entries after it.
// Start with Attempt and Backfill, the receiving side; Server is the sending side, and encodes no state. All are passive, and none touches a shard file.
package rejoin

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// Offer answers a rejoin command that the sender has applied.
type Offer struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
	// Summary and Signatures are zero until the sender has a signed snapshot that includes the rejoin entry.
	Summary    snapshot.Summary
	Signatures roster.Signatures
}

// TransferKind selects what a rejoining member asks for.
type TransferKind uint8

// The kinds of transfer, each with the meaning of TransferRequest.Position.
const (
	TransferRosterLinks    TransferKind = iota + 1 // after this roster version
	TransferChunk                                  // from this byte offset
	TransferLog                                    // through this index
	TransferSurvivingState                         // unused; the response has the encoded snapshot.Description in Data
)

// TransferRequest asks for one piece of public data.
type TransferRequest struct {
	Kind     TransferKind `cbor:"1,keyasint"`
	Position uint64       `cbor:"2,keyasint"`
	// Chunk is the subject of TransferChunk. RootHash names its snapshot, which the receiver then keeps.
	Chunk    chunkstore.Ref `cbor:"3,keyasint,omitzero"`
	RootHash [32]byte       `cbor:"4,keyasint,omitzero"`
}

// TransferResponse is empty, apart from Request, if the sender lacks the data.
type TransferResponse struct {
	_       struct{} `cbor:",toarray"`
	Request TransferRequest
	Links   []roster.Link
	Data    []byte
	Page    *grouplog.Page
}
