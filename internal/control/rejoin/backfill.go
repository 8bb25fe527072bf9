package rejoin

import (
	"math"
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
	// Checkpoint is the roster after which Store has the links. The caller updates it and KeyRecoveries.
	Checkpoint    roster.Roster
	KeyRecoveries []roster.KeyRecovery

	// earlier holds the links from the state's retained checkpoint to Checkpoint, which precede the pages.
	earlier earlierLinks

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

// getEarlierLinks starts again after a change of either checkpoint.
func (b *Backfill) getEarlierLinks() *earlierLinks {
	if start := b.State.GetRetainedCheckpoint(); b.earlier.start != start || b.earlier.end != b.Checkpoint {
		b.earlier = earlierLinks{start: start, end: b.Checkpoint, last: start.Roster}
	}
	return &b.earlier
}

// getTrustedRoster gives no index for a checkpoint that the log has not had, as after a key recovery.
func (b *Backfill) getTrustedRoster() grouplog.TrustedRoster {
	trusted := grouplog.TrustedRoster{Roster: b.Checkpoint, Index: math.MaxUint64}
	if e := b.getEarlierLinks(); e.isComplete() && b.Store.HasHadRoster(b.State.Scope, e.start.Roster, b.State.Roster, b.KeyRecoveries) {
		trusted = grouplog.TrustedRoster{Roster: e.start.Roster, Index: e.start.Index}
	}
	return trusted
}

func (b *Backfill) getRequest() TransferRequest {
	if e := b.getEarlierLinks(); e.isNeeded() {
		return TransferRequest{Kind: TransferRosterLinks, Position: e.last.Version}
	}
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
	// Each source may itself have rejoined without the links. One that is silent must not hold the pages back.
	if e := b.getEarlierLinks(); e.isNeeded() && e.lacking != 0 {
		if e.isAbandoned = sources&^e.lacking == 0 || b.IsStalled(now); !e.isAbandoned {
			sources &^= e.lacking
		}
	}
	return b.timer.StartRequest(sources, [seat.Count]int{}, now), new(b.getRequest())
}

// ReceiveResponse verifies and stores a response to the present request, and ignores any other.
func (b *Backfill) ReceiveResponse(from seat.Index, response *TransferResponse, now time.Duration) error {
	if !b.IsNeeded() || !b.timer.IsAwaited(from) || response.Request != b.getRequest() {
		return nil
	}
	if response.Request.Kind == TransferRosterLinks {
		if err := b.earlier.appendLinks(b, response.Links); err != nil {
			b.earlier.lacking = b.earlier.lacking.With(from)
			b.timer.RecordFailure(from)
			return err
		}
	} else if response.Page == nil {
		return nil
	} else if err := b.Store.VerifyEarlierPage(response.Page, b.State.Scope, b.getTrustedRoster(), b.State.Roster.Version, b.KeyRecoveries...); err != nil {
		return err
	} else if err := b.Store.PrependPage(response.Page); err != nil {
		return err
	}
	b.progressAt = now
	b.timer.RecordResponse(from, now)
	return nil
}
