package member

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// A periodic pass over all shards starts every scrubPassInterval, and takes one step per scrubStepInterval.
	scrubPassInterval = time.Minute
	scrubStepInterval = time.Second
	// A step that would read more than maxScrubStepSize shards is spread over the heartbeats.
	maxScrubStepSize = 4
	// unreadableRetryInterval separates the reads of a shard file or a sealing key that the device could not read.
	unreadableRetryInterval = 3 * time.Second
	// requestedScrubShardCount is the number of shards that a member reads per tick for a ScrubRequest or a HoldingQuery.
	requestedScrubShardCount = 32
)

// ScrubRequest asks a member to read all its shares from disk. The leader's boot ID and uptime make it unique.
type ScrubRequest struct {
	_      struct{} `cbor:",toarray"`
	BootID uint64
	Uptime time.Duration
}

// ScrubReport states that its sender has read from disk, after Request, every shard as of SettledIndex except those in Missing.
type ScrubReport struct {
	_                    struct{} `cbor:",toarray"`
	Request              ScrubRequest
	BootID, SettledIndex uint64
	// Missing is in ascending order.
	Missing []uint32
}

// scrubber is the progress of a member in reading its files again, which can be removed or damaged while it runs.
type scrubber struct {
	// nextShard follows the shards of step, which is nil unless its task runs.
	nextShard      int
	step           *scrubStep
	stepAt, passAt time.Duration
	retryAt        time.Duration
	// request is the last one, from the seat requester. report is nil until its pass is complete.
	request   *ScrubRequest
	requester seat.Index
	report    *ScrubReport
	// waitingQueries holds each peer's last query until a pass starts for it, and passQueries until that pass is complete.
	waitingQueries, passQueries map[seat.Index]*HoldingQuery
	queryPassAt                 time.Duration
}

// scrubStep reads files in the background, because each read waits for the device. Only the control plane rewrites them.
type scrubStep struct {
	numbers []uint32
	// isLast is true if the pass has no further shard.
	isLast bool
	// isIntact is valid once isDone is true.
	isIntact bool
	isDone   atomic.Bool
}

func (s *scrubber) isRequested() bool { return s.isReportDue() || len(s.passQueries) > 0 }

func (s *scrubber) isReportDue() bool { return s.request != nil && s.report == nil }

func (s *scrubber) queueQuery(from seat.Index, query *HoldingQuery) {
	if s.waitingQueries == nil {
		s.waitingQueries = map[seat.Index]*HoldingQuery{}
	}
	s.waitingQueries[from] = query
}

func (m *Member) receiveScrubRequest(from seat.Index, request *ScrubRequest) {
	switch s := &m.scrubber; {
	case !m.isLeaderSeat(from):
	case s.request == nil || *s.request != *request:
		s.request, s.requester, s.report = request, from, nil
		m.restartScrub()
	case s.report != nil:
		m.sendMessage(from, &Message{ScrubReport: s.report})
	}
}

func (m *Member) isLeaderSeat(index seat.Index) bool {
	leader, isKnown := m.log.GetLeader()
	return isKnown && leader == index
}

// restartScrub lets a running step finish. It may have read its files before the request, so the pass ends only with a later one.
func (m *Member) restartScrub() {
	if m.scrubber.nextShard = 0; m.scrubber.step != nil {
		m.scrubber.step.isLast = false
	}
	m.snapshots.keeper.RequestScrub()
}

// startScrubStep checks that the open stores are still at their paths, and starts to read the next shards with their sealing keys.
func (m *Member) startScrubStep() {
	s, shardCount := &m.scrubber, len(m.state.Shards)
	if len(s.waitingQueries) > 0 && !s.isRequested() && m.isDue(&s.queryPassAt, GetHoldingInterval(shardCount)) {
		s.passQueries, s.waitingQueries = s.waitingQueries, nil
		m.restartScrub()
	}
	if s.step != nil {
		return
	}
	if m.isDue(&s.retryAt, unreadableRetryInterval) && m.shareStore.RetryUnreadableShards() {
		m.settledIndex = 0 // It would acknowledge those shards, which no longer count as missing.
	}
	stepSize := requestedScrubShardCount
	if !s.isRequested() {
		stepInterval := scrubStepInterval
		if shardCount > maxScrubStepSize*int(scrubPassInterval/scrubStepInterval) {
			stepInterval = heartbeatInterval
		}
		if !m.isDue(&s.stepAt, stepInterval) {
			return
		}
		if s.nextShard >= shardCount && m.isDue(&s.passAt, scrubPassInterval) {
			s.nextShard = 0
		}
		stepSize = 1 + shardCount/int(scrubPassInterval/stepInterval)
	}
	step, keys, shards := &scrubStep{}, m.config.Keystore, m.config.Shards
	for ; s.nextShard < shardCount && len(step.numbers) < stepSize; s.nextShard++ {
		step.numbers = append(step.numbers, uint32(s.nextShard))
	}
	s.step, step.isLast = step, s.nextShard >= shardCount
	m.store.RecordError(cmp.Or(m.store.CheckLinked(), keys.CheckLinked()))
	current := slices.DeleteFunc(slices.Clone(step.numbers), func(number uint32) bool { return !m.shareStore.IsCurrent(number) })
	m.config.StartCheck(func() {
		step.isIntact = keys.AreRecordsIntact(step.numbers) && !slices.ContainsFunc(current, func(number uint32) bool { return !shards.IsFileIntact(number) })
		step.isDone.Store(true)
	})
}

// finishScrubStep repairs what the step has found. An error fails the store, so the report is not sent.
func (m *Member) finishScrubStep() {
	s, step := &m.scrubber, m.scrubber.step
	if step == nil || !step.isDone.Load() {
		return
	}
	s.step = nil
	if !step.isIntact {
		m.store.RecordError(m.config.Keystore.ScrubRecords(step.numbers))
		for _, number := range step.numbers {
			m.shareStore.ScrubShard(number)
		}
	}
	if s.isRequested() && step.isLast && s.nextShard >= len(m.state.Shards) && !m.snapshots.keeper.IsScrubRequested() {
		m.completeRequestedScrub()
	}
}

func (m *Member) completeRequestedScrub() {
	s := &m.scrubber
	if s.isReportDue() {
		s.report = &ScrubReport{Request: *s.request, BootID: m.bootID, SettledIndex: m.settledIndex, Missing: m.shareStore.ListMissing()}
		m.sendMessage(s.requester, &Message{ScrubReport: s.report})
	}
	for from := range seat.Full.All() {
		if query := s.passQueries[from]; query != nil {
			m.answerHoldingQuery(from, query)
		}
	}
	s.passQueries = nil
}
