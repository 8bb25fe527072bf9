package rejoin

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// backfillStallTimeout is the least time without a page after which a Backfill counts as stalled.
const backfillStallTimeout = 30 * time.Second

// Backfill downloads the entries before the start of the log that some member still needs.
// Its progress is the store's base index, so it continues after any interruption or restart, and never gives up.
type Backfill struct {
	State *groupstate.State
	Store *grouplog.Store
	// CheckpointVersion is the roster version after which Store has the links. The caller updates it and KeyRecoveries.
	CheckpointVersion uint64
	KeyRecoveries     []roster.KeyRecovery

	timer deadline.RequestTimer
	// progressAt is the time of the last page, or of the first call of Advance.
	progressAt time.Duration
	isStarted  bool
}

// IsStalled reports whether entries are needed, and no page has arrived for longer than the speed of the link explains.
func (b *Backfill) IsStalled(now time.Duration) bool {
	return b.isStarted && b.IsNeeded() && now-b.progressAt > max(backfillStallTimeout, 2*b.timer.GetTimeout())
}

// IsNeeded reports whether the store lacks an entry that the group retains.
func (b *Backfill) IsNeeded() bool { return b.Store.GetBaseIndex() > b.State.GetCompactionIndex() }

func (b *Backfill) getRequest() TransferRequest {
	return TransferRequest{Kind: TransferLog, Position: b.Store.GetBaseIndex()}
}

// Advance returns the next request and the one of sources that receives it, or nil if none is due.
func (b *Backfill) Advance(sources seat.Set, now time.Duration) (seat.Index, *TransferRequest) {
	if !b.isStarted {
		b.isStarted, b.progressAt = true, now
	}
	if sources == 0 || !b.timer.IsDue(now) {
		return 0, nil
	}
	return b.timer.StartRequest(sources, [seat.Count]int{}, now), new(b.getRequest())
}

// ReceiveResponse verifies and stores a response to the present request, and ignores any other.
func (b *Backfill) ReceiveResponse(from seat.Index, response *TransferResponse, now time.Duration) error {
	if !b.IsNeeded() || !b.timer.IsAwaited(from) || response.Request != b.getRequest() || response.Page == nil {
		return nil
	}
	if err := b.Store.VerifyEarlierPage(response.Page, b.State.Scope, b.CheckpointVersion, b.State.Roster.Version, b.KeyRecoveries...); err != nil {
		return err
	}
	if err := b.Store.PrependPage(response.Page); err != nil {
		return err
	}
	b.progressAt = now
	b.timer.RecordResponse(from, now)
	return nil
}
