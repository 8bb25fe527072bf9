package loadgen

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// SignUpClass is the class of the requests that each create one key before the run.
const SignUpClass = "sign_up"

// Summary is what `dilmun bench` prints. A CPU figure that was not measured is absent.
type Summary struct {
	SignCount    int64   `json:"sign_count"`
	InvalidCount int64   `json:"invalid_count"`
	RefusedCount int64   `json:"refused_count"`
	DurationS    float64 `json:"duration_s"`
	// Schemes holds the sign requests, and Classes the hot key, the creations, the refreshes, FloorClass and SignUpClass.
	Schemes map[string]Latency `json:"schemes"`
	Classes map[string]Latency `json:"classes,omitempty"`
	// Refusals counts the failed requests of all classes by error code.
	Refusals        map[string]int64 `json:"refusals,omitempty"`
	FirstRefusal    string           `json:"first_refusal,omitempty"`
	RefusalP99MS    float64          `json:"refusal_p99_ms,omitempty"`
	SendDelayP50MS  float64          `json:"send_delay_p50_ms"`
	SendDelayP99MS  float64          `json:"send_delay_p99_ms"`
	MaxShareAgeS    float64          `json:"max_share_age_s,omitempty"`
	MaxFaultDelayMS float64          `json:"max_fault_delay_ms,omitempty"`
	KeyCheck        KeyCheck         `json:"key_check,omitzero"`
	// Windows is left to the caller of Summarize.
	Windows []WindowSummary `json:"windows,omitempty"`

	CPUPerSignatureMS        float64 `json:"cpu_ms_per_signature,omitempty"`
	CPUPerCreatedKeyMS       float64 `json:"cpu_ms_per_created_key,omitempty"`
	CPUPerRefreshedKeyMS     float64 `json:"cpu_ms_per_refreshed_key,omitempty"`
	CreatedKeysPerS          float64 `json:"created_keys_per_s,omitempty"`
	GeneratorCPUPerRequestMS float64 `json:"generator_cpu_ms_per_request"`
	// TotalCPUPerSignatureMS includes the generator, which does the coordinator's work when it signs directly.
	TotalCPUPerSignatureMS float64 `json:"total_cpu_ms_per_signature,omitempty"`
}

// Summarize computes the figures of the whole run.
func (r *Result) Summarize() *Summary {
	sendDelays := r.SendDelays.summarizeLatency(0)
	summary := &Summary{
		SignCount: r.SignCount, InvalidCount: r.InvalidCount, RefusedCount: r.RefusedCount, DurationS: r.DurationS,
		Schemes: map[string]Latency{}, Classes: map[string]Latency{},
		FirstRefusal:             r.FirstRefusal,
		KeyCheck:                 r.KeyCheck,
		RefusalP99MS:             r.RefusalDelays.summarizeLatency(0).P99MS,
		SendDelayP50MS:           sendDelays.P50MS,
		SendDelayP99MS:           sendDelays.P99MS,
		MaxShareAgeS:             r.MaxShareAgeS,
		MaxFaultDelayMS:          float64(r.MaxFaultDelayUS) / 1000,
		CPUPerSignatureMS:        divideOrZero(r.NodeCPUS*1000, float64(r.SignCount)),
		CPUPerCreatedKeyMS:       divideOrZero(r.Creation.NodeCPUS*1000, float64(r.Creation.KeyCount)),
		CPUPerRefreshedKeyMS:     divideOrZero(r.Refresh.NodeCPUS*1000, float64(r.Refresh.KeyCount)),
		CreatedKeysPerS:          divideOrZero(float64(r.Creation.KeyCount), r.Creation.DurationS),
		GeneratorCPUPerRequestMS: divideOrZero(r.GeneratorCPUS*1000, float64(sendDelays.Count)),
	}
	if r.NodeCPUS > 0 {
		summary.TotalCPUPerSignatureMS = divideOrZero((r.NodeCPUS+r.GeneratorCPUS)*1000, float64(r.SignCount))
	}
	totals, allClasses := map[string]*Histogram{}, Histogram{}
	for _, classes := range r.Seconds {
		for class, histogram := range classes {
			totals[class] = cmp.Or(totals[class], &Histogram{})
			totals[class].addHistogram(histogram)
			if class != FloorClass {
				allClasses.addHistogram(histogram)
			}
		}
	}
	if signUps := r.Creation.Latencies; signUps != nil {
		summary.Classes[SignUpClass] = signUps.summarizeLatency(r.Creation.DurationS)
		allClasses.addHistogram(signUps)
	}
	summary.Refusals = allClasses.Refusals
	for class, histogram := range totals {
		destination := summary.Classes
		if _, err := keyid.ParseScheme(class); err == nil {
			destination = summary.Schemes
		}
		destination[class] = histogram.summarizeLatency(r.DurationS)
	}
	return summary
}

// SeriesPoint is one line of a time series: the requests of one class that were scheduled in one second.
type SeriesPoint struct {
	Second int    `json:"second"`
	Class  string `json:"class"`
	Latency
}

// WriteSeries writes the time series as JSON Lines.
func (r *Result) WriteSeries(writer io.Writer) error {
	encoder := json.NewEncoder(writer)
	for second, classes := range r.Seconds {
		for _, class := range slices.Sorted(maps.Keys(classes)) {
			if err := encoder.Encode(SeriesPoint{second, class, classes[class].summarizeLatency(1)}); err != nil {
				return err
			}
		}
	}
	return nil
}

// String formats the summary for people.
func (s *Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d signatures in %.1f s: %d invalid, %d refused\n\n", s.SignCount, s.DurationS, s.InvalidCount, s.RefusedCount)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tper s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\trefused\t")
	for _, rows := range []map[string]Latency{s.Schemes, s.Classes} {
		for _, name := range slices.Sorted(maps.Keys(rows)) {
			row := rows[name]
			fmt.Fprintf(table, "%s\t%.1f\t%s\t%s\t%s\t%s\t%d\t\n", name, row.RatePerS,
				formatLatency(row.P50MS), formatLatency(row.P99MS), formatLatency(row.P999MS), formatLatency(row.MaxMS), row.RefusedCount)
		}
	}
	table.Flush()
	for _, code := range slices.Sorted(maps.Keys(s.Refusals)) {
		fmt.Fprintf(&text, "\nrefused with %s: %d", code, s.Refusals[code])
	}
	if s.FirstRefusal != "" {
		fmt.Fprintf(&text, "\nfirst refusal: %s", s.FirstRefusal)
	}
	if check := s.KeyCheck; check != (KeyCheck{}) {
		fmt.Fprintf(&text, "\nas acknowledged: %d listed keys (%.1f s), %d labels (%.1f s)", check.ListedCount, check.ListingS, check.LabelCount, check.LookupS)
	}
	for _, figure := range []struct {
		format string
		value  float64
	}{
		{"node CPU per signature: %.3f ms", s.CPUPerSignatureMS},
		{"node CPU per created key: %.3f ms", s.CPUPerCreatedKeyMS},
		{"node CPU per refreshed key: %.4f ms", s.CPUPerRefreshedKeyMS},
		{"keys created before the run: %.0f per s", s.CreatedKeysPerS},
		{"oldest share during the run: %.1f s", s.MaxShareAgeS},
		{"generator CPU per request: %.3f ms", s.GeneratorCPUPerRequestMS},
		{"node and generator CPU per signature: %.3f ms", s.TotalCPUPerSignatureMS},
		{"generator send delay, p99: %.3f ms", s.SendDelayP99MS},
	} {
		if figure.value != 0 {
			fmt.Fprintf(&text, "\n"+figure.format, figure.value)
		}
	}
	if len(s.Windows) > 0 {
		text.WriteString("\n\n" + formatWindows(s.Windows))
	}
	return text.String()
}

func formatLatency(latencyMS float64) string {
	if latencyMS == InfiniteMS {
		return "inf"
	}
	return fmt.Sprintf("%.2f", latencyMS)
}
