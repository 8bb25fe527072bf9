package auditquery

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// orderFields is a topology.Change whose values stay encoded.
type orderFields struct {
	Version         uint64         `json:"topology_version"`
	PreviousVersion uint64         `json:"previous_topology_version"`
	Field           string         `json:"field"`
	Old             jsontext.Value `json:"old"`
	New             jsontext.Value `json:"new"`
	OrderID         string         `json:"order_id,omitzero"`
	Approvers       []string       `json:"approvers,omitzero"`
	IsSummary       bool           `json:"summary,omitzero"`
	LastApprovers   []string       `json:"last_approvers,omitzero"`
	IsRefused       bool           `json:"refused,omitzero"`
}

// orderLine stands for all lines with its fields, and has the time of the earliest.
type orderLine struct {
	line line
	orderFields
	copies []lineCopy
}

// lineCopy locates a line. A restart can repeat one, with the same sequence.
type lineCopy struct {
	directory string
	node      int
	sequence  uint64
	time      time.Time
}

type digest [sha256.Size]byte

func computeDigest(values ...any) digest {
	data, _ := json.Marshal(values) // The values are decoded JSON.
	return sha256.Sum256(data)
}

// orderHistory joins the change_topology lines of all files before the merge. Whether a line is the only record of an order depends on later ones.
type orderHistory struct {
	query *query
	lines map[digest]*orderLine
}

func newOrderHistory(q *query) *orderHistory {
	return &orderHistory{query: q, lines: map[digest]*orderLine{}}
}

// addLine ignores a line of another event, and one that series.readLines reports.
func (h *orderHistory) addLine(directory string, text []byte) {
	if h.query.KeyID != "" || !bytes.Contains(text, []byte(eventChangeTopology)) {
		return
	}
	next, _, isWhole := decodeLine(text)
	if !isWhole || next.Event != eventChangeTopology {
		return
	}
	id := digest(sha256.Sum256(next.Fields))
	joined := h.lines[id]
	if joined == nil {
		joined = &orderLine{line: next}
		if err := json.Unmarshal(next.Fields, &joined.orderFields); err != nil {
			h.query.reportGap(next.Time, next.Time, "%s: a change_topology line has invalid fields", directory)
			return
		}
		h.lines[id] = joined
	} else if next.Time.Before(joined.line.Time) {
		joined.line.Time = next.Time
	}
	joined.copies = append(joined.copies, lineCopy{directory, next.Node, next.Sequence, next.Time})
}

func compareLines(a, b line) int {
	return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Sequence, b.Sequence), bytes.Compare(a.Fields, b.Fields))
}

// buildSeries returns one line per order and field, and the summaries that no such line explains. It reports the orders that are missing.
func (h *orderHistory) buildSeries() *series {
	all := slices.SortedFunc(maps.Values(h.lines), func(a, b *orderLine) int { return compareLines(a.line, b.line) })
	all = removeRollbacks(all)
	markEarlierSummaries(all)
	h.reportMissingOrders(all)
	all = removeLaterRemovals(all)
	markUncertainRemovals(all)
	earlierLines := selectEarlierLines(all)
	lines := slices.Concat(earlierLines, selectIdentifiedLines(all), h.selectSummaries(all))
	slices.SortFunc(lines, compareLines)
	result := &series{lines: lines, batches: make(chan []line)}
	close(result.batches)
	return result
}

func (f *orderFields) isRemoval() bool {
	return strings.HasPrefix(f.Field, "credentials.") && f.Old.Kind() == '{' && f.New.Kind() == 'n'
}

// identifyRemoval tells a removed credential from another with its ID, in the lines of every release.
func (f *orderFields) identifyRemoval() digest {
	var credential map[string]jsontext.Value
	_ = json.Unmarshal(f.Old, &credential) // isRemoval has checked that Old is an object.
	return computeDigest(f.Field, string(credential["public_key"]), string(credential["added_version"]))
}

// removeLaterRemovals keeps the lines of a removal that have its lowest version. A version of an earlier release
// does not name the revocations that it covers, so a node that has missed one records that version's approvers.
func removeLaterRemovals(all []*orderLine) []*orderLine {
	firstVersions := map[digest]uint64{}
	for _, l := range all {
		if l.isRemoval() && !l.IsSummary {
			id := l.identifyRemoval()
			firstVersions[id] = min(cmp.Or(firstVersions[id], l.Version), l.Version)
		}
	}
	return slices.DeleteFunc(all, func(l *orderLine) bool {
		return l.isRemoval() && !l.IsSummary && l.Version > firstVersions[l.identifyRemoval()]
	})
}

// selectIdentifiedLines omits the version under which a node has adopted an order, which differs. It joins
// no lines with other values or approvers, so a false line stands beside the true one.
func selectIdentifiedLines(all []*orderLine) (selected []line) {
	hasFields := map[string]bool{}
	for _, l := range all {
		hasFields[l.OrderID] = hasFields[l.OrderID] || l.Field != topology.VersionField
	}
	isSelected := map[digest]bool{}
	for _, l := range all {
		id := computeDigest(l.OrderID, l.Field, l.Old, l.New, l.Approvers)
		if l.OrderID == "" || isSelected[id] || l.Field == topology.VersionField && hasFields[l.OrderID] {
			continue
		}
		selected, isSelected[id] = append(selected, l.line), true
	}
	return selected
}

// selectSummaries returns those with a value that no order and no earlier summary has set, and each refusal once.
func (h *orderHistory) selectSummaries(all []*orderLine) (selected []line) {
	isSet := map[digest]bool{}
	addValues := func(l *orderLine) (isNew bool) {
		addValue := func(id digest) { isNew, isSet[id] = isNew || !isSet[id], true }
		l.visitValues(func(field string, _, value jsontext.Value) { addValue(computeDigest(field, value)) })
		if l.isRemoval() {
			addValue(l.identifyRemoval())
		}
		return isNew
	}
	for _, l := range all {
		if !l.IsSummary {
			addValues(l)
		}
	}
	for _, l := range all {
		if l.IsRefused {
			if id := computeDigest(l.Field, l.Old, l.New); !isSet[id] {
				selected, isSet[id] = append(selected, l.line), true
			}
		} else if l.IsSummary && l.Field != topology.VersionField && addValues(l) {
			h.query.reportGap(time.Time{}, l.line.Time, "no file has the order that changed %s", l.Field)
			selected = append(selected, l.line)
		}
	}
	return selected
}

// maxValueDepth exceeds the nesting of a topology.
const maxValueDepth = 8

// visitValues passes each changed value that is no object, because nodes that differ in the old value name the field at different depths.
func (f *orderFields) visitValues(visit func(field string, old, value jsontext.Value)) {
	var visitField func(field string, old, value jsontext.Value, depth int)
	visitField = func(field string, old, value jsontext.Value, depth int) {
		var oldFields, fields map[string]jsontext.Value
		decodeObject := func(data jsontext.Value, object *map[string]jsontext.Value) bool {
			return len(data) == 0 || json.Unmarshal(data, object) == nil
		}
		if depth == maxValueDepth || !decodeObject(old, &oldFields) || !decodeObject(value, &fields) || len(oldFields)+len(fields) == 0 {
			if !bytes.Equal(old, value) {
				visit(field, old, value)
			}
			return
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Keys(oldFields)), slices.Collect(maps.Keys(fields)))))) {
			visitField(field+"."+name, oldFields[name], fields[name], depth+1)
		}
	}
	visitField(f.Field, f.Old, f.New, 0)
}
