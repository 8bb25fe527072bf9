package absence

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// maxSignatureSize bounds what a peer can have this member store.
const maxSignatureSize = 128

// Receipt is one age of a Statement, signed, so that its subject can show it while the signer is down.
type Receipt struct {
	_ struct{} `cbor:",toarray"`
	// PresenceMS is the wall time at which the subject was present, under the maximum absence LimitMS.
	PresenceMS, LimitMS int64
	// TickIndex is the last tick that the subject and the signer both held.
	TickIndex uint64
	Signature []byte
}

// ComputeDigest returns the value to sign.
func (r *Receipt) ComputeDigest(scope roster.Scope, signer, subject seat.Index) [32]byte {
	return codec.ComputeDigest("receipt", scope, signer, subject, r.PresenceMS, r.LimitMS, r.TickIndex)
}

// BuildReceipt returns an unsigned receipt for a peer, or nil if that is not admitted or previous is recent enough.
func (t *Tracker) BuildReceipt(subject seat.Index, previous *Receipt) *Receipt {
	presenceMS := t.getPresenceMS(subject)
	if !t.IsAdmitted(subject) || previous != nil && max(presenceMS-previous.PresenceMS, previous.PresenceMS-presenceMS) < t.settings.GetTickPeriod().Milliseconds()/2 {
		return nil
	}
	return &Receipt{PresenceMS: presenceMS, LimitMS: t.settings.MaxAbsenceMS, TickIndex: min(t.seats[subject].tickIndex, t.ticks.getLastIndex())}
}

// StoreReceipt keeps a peer's receipt for this member. Those to whom it is shown verify it.
func (t *Tracker) StoreReceipt(signer seat.Index, receipt *Receipt) {
	if previous := t.receipts[signer]; len(receipt.Signature) <= maxSignatureSize {
		t.receipts[signer], t.isUrgent = receipt, t.isUrgent || previous == nil
	}
}

// GetReceipts returns this member's receipts by signer.
func (t *Tracker) GetReceipts() [seat.Count]*Receipt { return t.receipts }

// NeedsReceipt reports whether a seat's receipts are worth their verification.
func (t *Tracker) NeedsReceipt(subject seat.Index) bool {
	return !t.isWithin(2*t.computeAge(subject), t.seats[subject].limit)
}

// AddReceipt records a verified receipt, whose signer holds no tick after tickIndex.
func (t *Tracker) AddReceipt(subject seat.Index, receipt *Receipt, tickIndex uint64) {
	if limitMS := min(max(receipt.LimitMS, 0), t.settings.MaxAbsenceMS); t.ticks.covers(tickIndex) {
		t.addTime(subject, receipt.PresenceMS, tickIndex, time.Duration(limitMS)*time.Millisecond)
	}
}
