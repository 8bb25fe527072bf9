// Package auditquery merges the audit logs of several nodes into one object per signature or change. Start with Run.
package auditquery

import (
	"bufio"
	"cmp"
	"container/heap"
	"context"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"hash/maphash"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	eventSign, eventSkipChanges, eventChangeTopology = "sign", "skip_changes", "change_topology"
	// An object waits for the lines of other signers for joinWindow, or until maxPendingCount later ones wait, which take about 30 MB.
	joinWindow      = time.Minute
	maxPendingCount = 50_000
)

// Options selects the objects. A zero value selects all.
type Options struct {
	KeyID string
	// From is inclusive, and To is exclusive.
	From, To time.Time
	// OnGap receives a description of each range of lines that the files lack between From and To. Calls do not overlap.
	OnGap func(string)
}

// object is one line of the output.
type object struct {
	// Time is the earliest of its lines.
	Time      time.Time      `json:"time"`
	Event     string         `json:"event"`
	KeyID     string         `json:"key_id,omitzero"`
	LogIndex  uint64         `json:"log_index,omitzero"`
	RequestID string         `json:"request_id,omitzero"`
	Fields    jsontext.Value `json:",embed"`
	// Nodes are the signers that gave this outcome, or after a fork the members that have recorded this change.
	Nodes []int `json:"nodes,omitzero"`

	identity identity
}

// identity is equal for the lines of one event. Its seeds are secret, so no request can be chosen to collide with another.
type identity [2]uint64

type query struct {
	Options
	seeds   [2]maphash.Seed
	encoder *jsontext.Encoder
	// pending is in the order of the output, and signatures holds its sign objects.
	pending    []*object
	signatures map[identity]*object
	// changes holds all that were read, because a member that was down records them much later than its peers.
	changes map[identity]struct{}
	forks   *forkDetector

	gapMutex sync.Mutex
	gaps     map[string]bool
}

// Run writes JSON Lines in the order of time. It reads the audit files at any depth below directories.
func Run(ctx context.Context, directories []string, options Options, output io.Writer) error {
	writer := bufio.NewWriterSize(output, 1<<16)
	q := &query{
		Options: options, seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, encoder: jsontext.NewEncoder(writer),
		signatures: map[identity]*object{}, changes: map[identity]struct{}{}, gaps: map[string]bool{},
	}
	all, err := q.findSeries(directories)
	if err != nil {
		return err
	}
	var segments []*series
	orders := newOrderHistory(q)
	q.forks = newForkDetector(q)
	for _, s := range all {
		q.forks.startSeries()
		split, err := s.splitSegments(ctx, func(text []byte) {
			orders.addLine(s.directory, text)
			q.forks.addLine(text)
		})
		if err != nil {
			return err
		}
		segments = append(segments, split...)
	}
	q.forks.findForks()
	tasks, ctx := errgroup.WithContext(ctx)
	for _, s := range segments {
		tasks.Go(func() error { return s.readFiles(ctx, q) })
	}
	tasks.Go(func() error { return cmp.Or(q.mergeSeries(append(segments, orders.buildSeries())), writer.Flush()) })
	if err := tasks.Wait(); err != nil {
		return err
	}
	q.reportFinalGaps(all)
	return nil
}

func (q *query) mergeSeries(all []*series) error {
	queue := seriesHeap(slices.DeleteFunc(slices.Clone(all), func(s *series) bool { return !s.fillLines() }))
	for heap.Init(&queue); len(queue) > 0; {
		next := &queue[0].lines[0]
		for len(q.pending) >= maxPendingCount || len(q.pending) > 0 && next.Time.Sub(q.pending[0].Time) > joinWindow {
			if err := q.writeOldest(); err != nil {
				return err
			}
		}
		q.addLine(next)
		if queue[0].lines = queue[0].lines[1:]; queue[0].fillLines() {
			heap.Fix(&queue, 0)
		} else {
			heap.Pop(&queue)
		}
	}
	for len(q.pending) > 0 {
		if err := q.writeOldest(); err != nil {
			return err
		}
	}
	return nil
}

func (q *query) computeIdentity(l *line) (id identity) {
	type identifyingFields struct {
		event, keyID, requestID string
		logIndex, fieldsHash    uint64
	}
	for i, seed := range q.seeds {
		fields := identifyingFields{event: l.Event, keyID: l.KeyID, requestID: l.RequestID, logIndex: l.LogIndex}
		// The other fields of a key's change depend on the member's release.
		if l.LogIndex == 0 {
			fields.fieldsHash = maphash.Bytes(seed, l.Fields)
		}
		id[i] = maphash.Comparable(seed, fields)
	}
	return id
}

func (q *query) addLine(l *line) {
	id := q.computeIdentity(l)
	// An orderHistory has joined the lines of orders, of which two can be equal.
	if _, isRead := q.changes[id]; isRead && l.Event != eventChangeTopology {
		return
	}
	joined := q.signatures[id]
	if joined == nil {
		joined = &object{Time: l.Time, Event: l.Event, KeyID: l.KeyID, LogIndex: l.LogIndex, RequestID: l.RequestID, Fields: l.Fields, identity: id}
		q.pending = append(q.pending, joined)
	}
	if l.Event != eventSign {
		q.changes[id], joined.Nodes = struct{}{}, q.forks.listRecorders(id)
		return
	}
	q.signatures[id] = joined
	if index, isListed := slices.BinarySearch(joined.Nodes, l.Node); !isListed && l.Sequence > 0 {
		joined.Nodes = slices.Insert(joined.Nodes, index, l.Node)
	}
}

func (q *query) writeOldest() error {
	oldest := q.pending[0]
	q.pending[0], q.pending = nil, q.pending[1:]
	delete(q.signatures, oldest.identity)
	if oldest.Time.Before(q.From) || !q.To.IsZero() && !oldest.Time.Before(q.To) {
		return nil
	}
	return json.MarshalEncode(q.encoder, oldest)
}

// seriesHeap implements heap.Interface, by the time of each series' next line.
type seriesHeap []*series

func (h seriesHeap) Len() int           { return len(h) }
func (h seriesHeap) Less(i, j int) bool { return h[i].lines[0].Time.Before(h[j].lines[0].Time) }
func (h seriesHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *seriesHeap) Push(s any)        { *h = append(*h, s.(*series)) }

func (h *seriesHeap) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}
