package loadgen

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

// schnorrClass joins Ed25519 and BIP-340 in a window.
const schnorrClass = "schnorr"

// Window is a line of a window file. Lines with one name form one window, which has the limits of the first.
type Window struct {
	Name string `json:"name"`
	// The window holds the requests that were scheduled from second FromS until, but not in, second ToS.
	FromS int `json:"from_s"`
	ToS   int `json:"to_s"`
	// LimitsMS bounds the p99.9 above the floor by class: schnorr, ecdsa-secp256k1, hot_key or create_key.
	LimitsMS map[string]float64 `json:"limits_ms"`
}

// ReadWindows decodes a window file.
func ReadWindows(reader io.Reader) (windows []Window, err error) {
	err = history.ReadLines(reader, func(_ int, window *Window) error {
		if window.Name == "" || window.FromS < 0 || window.ToS <= window.FromS {
			return fmt.Errorf("the window has name %q, from_s %d and to_s %d, expected a name and 0 <= from_s < to_s", window.Name, window.FromS, window.ToS)
		}
		windows = append(windows, *window)
		return nil
	})
	return windows, err
}

// WindowSummary holds the figures of one window.
type WindowSummary struct {
	Name string `json:"name"`
	// FloorsMS holds each generator's p99.9 of the floor, or 0 without a sample.
	FloorsMS []float64 `json:"floors_ms"`
	// Classes holds the latencies above the floor of the generator that sent each request.
	Classes map[string]WindowLatency `json:"classes"`
}

// WindowLatency is the latency of one class above the floor.
type WindowLatency struct {
	Latency
	LimitMS float64 `json:"limit_ms,omitempty"`
	// IsMissed is true if a request was refused, or the p99.9 exceeds a limit.
	IsMissed bool `json:"is_missed"`
}

// SummarizeWindows returns the windows in the order of their first lines. results holds one result per generator.
func SummarizeWindows(results []*Result, windows []Window) (summaries []WindowSummary) {
	for _, window := range windows {
		if !slices.ContainsFunc(summaries, func(summary WindowSummary) bool { return summary.Name == window.Name }) {
			summaries = append(summaries, summarizeWindow(results, slices.DeleteFunc(slices.Clone(windows), func(other Window) bool { return other.Name != window.Name })))
		}
	}
	return summaries
}

func summarizeWindow(results []*Result, parts []Window) WindowSummary {
	summary, excesses, durationS := WindowSummary{Name: parts[0].Name, Classes: map[string]WindowLatency{}}, map[string]*Histogram{}, 0
	for _, part := range parts {
		durationS += part.ToS - part.FromS
	}
	for _, result := range results {
		histograms := result.sumSeconds(parts)
		// A sample without a quorum is left out, because an infinite floor would hide every delay.
		floor := Histogram{}
		if measured := histograms[FloorClass]; measured != nil {
			floor = Histogram{Buckets: measured.Buckets, MaxUS: measured.MaxUS}
		}
		floorMS := floor.summarizeLatency(0).P999MS
		summary.FloorsMS = append(summary.FloorsMS, floorMS)
		delete(histograms, FloorClass)
		for class, histogram := range histograms {
			excesses[class] = cmp.Or(excesses[class], &Histogram{})
			excesses[class].addHistogram(histogram.subtractLatency(int64(floorMS * 1000)))
		}
	}
	for class, excess := range excesses {
		latency := WindowLatency{Latency: excess.summarizeLatency(float64(durationS)), LimitMS: parts[0].LimitsMS[class]}
		latency.IsMissed = latency.RefusedCount > 0 || latency.LimitMS > 0 && latency.P999MS > latency.LimitMS
		summary.Classes[class] = latency
	}
	return summary
}

// sumSeconds returns the outcomes of the seconds that one of parts covers, by the classes of a window.
func (r *Result) sumSeconds(parts []Window) map[string]*Histogram {
	sums := map[string]*Histogram{}
	for second, classes := range r.Seconds {
		if !slices.ContainsFunc(parts, func(part Window) bool { return part.FromS <= second && second < part.ToS }) {
			continue
		}
		for class, histogram := range classes {
			if class == keyid.Ed25519.String() || class == keyid.BIP340.String() {
				class = schnorrClass
			}
			sums[class] = cmp.Or(sums[class], &Histogram{})
			sums[class].addHistogram(histogram)
		}
	}
	return sums
}

// subtractLatency returns a copy in which each latency is lower by offsetUS, and at least 0.
func (h *Histogram) subtractLatency(offsetUS int64) *Histogram {
	shifted := &Histogram{MaxUS: max(h.MaxUS-offsetUS, 0), Refusals: h.Refusals}
	for bucket, count := range h.Buckets {
		addCount(&shifted.Buckets, max(bucket-offsetUS, 0), count)
	}
	return shifted
}

func formatWindows(summaries []WindowSummary) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ms above the floor\tfloors\tclass\tsamples\tp50\tp99\tp99.9\tmax\trefused\tlimit")
	for _, summary := range summaries {
		name, floors := summary.Name, strings.Trim(fmt.Sprintf("%.1f", summary.FloorsMS), "[]")
		for _, class := range slices.Sorted(maps.Keys(summary.Classes)) {
			row, verdict := summary.Classes[class], ""
			if row.LimitMS > 0 {
				verdict = fmt.Sprint(row.LimitMS)
			}
			if row.IsMissed {
				verdict += " MISSED"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%d\t%s\n", name, floors, class, row.Count+row.RefusedCount,
				formatLatency(row.P50MS), formatLatency(row.P99MS), formatLatency(row.P999MS), formatLatency(row.MaxMS), row.RefusedCount, verdict)
			name, floors = "", ""
		}
	}
	table.Flush()
	return strings.TrimSpace(text.String())
}
