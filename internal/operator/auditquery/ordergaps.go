package auditquery

import (
	"cmp"
	"encoding/json/jsontext"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// increase is what a line does to a counter: the topology's version, or the serial of one kind of order for a node or a group.
type increase struct {
	from, to uint64
	line     *orderLine
}

// listIncreases returns them by the field of their counter.
func listIncreases(all []*orderLine) map[string][]increase {
	increases := map[string][]increase{}
	for _, l := range all {
		addIncrease := func(field string, from, to uint64) {
			if from < to {
				increases[field] = append(increases[field], increase{from, to, l})
			}
		}
		addIncrease(topology.VersionField, l.PreviousVersion, l.Version)
		l.visitSerials(addIncrease)
	}
	return increases
}

func (f *orderFields) visitSerials(visit func(field string, from, to uint64)) {
	f.visitValues(func(field string, old, value jsontext.Value) {
		if strings.HasSuffix(field, "serial") {
			// An absent serial is 0.
			from, _ := strconv.ParseUint(string(old), 10, 64)
			to, _ := strconv.ParseUint(string(value), 10, 64)
			visit(field, from, to)
		}
	})
}

// reportMissingOrders names each range of a counter that the files span, and that no line of an order covers. So it also finds orders that cancel each other.
func (h *orderHistory) reportMissingOrders(all []*orderLine) {
	increases := listIncreases(all)
	for _, field := range slices.Sorted(maps.Keys(increases)) {
		sorted := slices.SortedStableFunc(slices.Values(increases[field]), func(a, b increase) int { return cmp.Compare(a.from, b.from) })
		covered := sorted[0].from
		reportRange := func(end uint64) {
			if end > covered {
				// The lines are in the order of time.
				first := increases[field][slices.IndexFunc(increases[field], func(other increase) bool { return other.to >= end })]
				h.query.reportGap(time.Time{}, first.line.line.Time, "no file has the orders that raised %s from %d to %d", field, covered, end)
			}
		}
		for _, next := range sorted {
			if !next.line.IsSummary {
				reportRange(next.from)
				covered = max(covered, next.to)
			}
		}
		reportRange(slices.MaxFunc(sorted, func(a, b increase) int { return cmp.Compare(a.to, b.to) }).to)
	}
}
