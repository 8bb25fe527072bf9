package topology

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Receipt says which topology a member has durably stored.
type Receipt struct {
	ID ID
	// IsProven is false for a member that may have been rolled back, is rejoining, or is refused by its group.
	IsProven bool
	// IsLogged reports that the member has applied the body and the revocations from its group's certified log.
	IsLogged bool
	// IsCurrent reports that the member holds the current share of every key.
	IsCurrent bool
	// SignedRosterVersion is that of the member's signed snapshot, which no later checkpoint can verify. It is nil for an earlier release.
	SignedRosterVersion *uint64
	// LacksCheckpoint reports that the log of an added group without keys has not had that group's checkpoint. It is not sent to clients.
	LacksCheckpoint bool
	// GroupStarts is empty outside the root, and for an earlier release.
	GroupStarts GroupStarts
	// OrderStatus is zero for an earlier release.
	OrderStatus
}

// OrderStatus describes the parts of a member's document. Without Receipt.IsProven, the fields after GroupKey are zero.
type OrderStatus struct {
	ApprovedID  ID       `cbor:"1,keyasint"`
	Term        string   `cbor:"2,keyasint,omitempty"`
	Revocations []string `cbor:"3,keyasint,omitempty"`
	OrderIDs    []string `cbor:"4,keyasint,omitempty"`
	// GroupKey is zero until the member's log has one.
	GroupKey roster.Key `cbor:"5,keyasint,omitzero"`

	// LoggedID and LoggedOrderIDs are the ApprovedID and the orders of the document in the log.
	LoggedID       ID       `cbor:"6,keyasint,omitzero"`
	LoggedOrderIDs []string `cbor:"7,keyasint,omitempty"`
	// DecidedSerials holds, by seat, the serial of the last replacement or withdrawal in the log.
	DecidedSerials [seat.Count]uint64 `cbor:"8,keyasint,omitzero"`
	// CandidateID is the version that the root's log has accepted as the successor of LoggedID.
	CandidateID ID `cbor:"9,keyasint,omitzero"`
	// LacksGroupKeyShare reports that the member cannot sign with GroupKey.
	LacksGroupKeyShare bool `cbor:"10,keyasint,omitempty"`
	// ReplacedKeys holds, by seat, the log's records of its last replacements.
	ReplacedKeys [seat.Count][]ReplacedKey `cbor:"20,keyasint,omitzero"`
	// LostSeats are declared lost in the log's document. A member reports them also without Receipt.IsProven.
	LostSeats seat.Set `cbor:"21,keyasint,omitempty"`
}

// MaxFormerMachineCount is the number of a seat's last machines that can get it back.
const MaxFormerMachineCount = 8

// ReplacedKey is the member key that a seat had when a replacement raised its serial from PreviousSerial to Serial.
type ReplacedKey struct {
	_                      struct{} `cbor:",toarray"`
	PreviousSerial, Serial uint64
	Key                    roster.Key
}

// HasStored reports whether the member has the body and the revocations of s, or a later body of its term.
func (r *Receipt) HasStored(s *Signed) bool {
	if r.ID == s.ID {
		return true
	}
	isMissing := func(id string) bool { return !slices.Contains(r.Revocations, id) }
	if r.ApprovedID == s.ApprovedID {
		// A group that has not logged a former operator's revocation never takes it.
		formerIDs := s.ListFormerRevocations(s.Authority)
		return !slices.ContainsFunc(s.ListRevocations(), func(id string) bool { return isMissing(id) && !slices.Contains(formerIDs, id) })
	}
	return r.Term != "" && r.Term == s.Root.Term && r.ApprovedID.Version > s.ApprovedID.Version && !slices.ContainsFunc(s.ListRevocations(), isMissing)
}

// HasLogged is HasStored for the member's certified log.
func (r *Receipt) HasLogged(s *Signed) bool { return r.IsLogged && r.HasStored(s) }

// HasDecided reports whether the member, which has received orders, waits for none of them: its log has each, or its body or its log overrides it.
func (r *Receipt) HasDecided(orders []SignedOrder) bool {
	return r.IsProven && (r.IsLogged || r.LoggedID == r.ApprovedID) && !slices.ContainsFunc(orders, func(order SignedOrder) bool {
		return slices.Contains(r.OrderIDs, order.ID) && !slices.Contains(r.LoggedOrderIDs, order.ID)
	})
}
