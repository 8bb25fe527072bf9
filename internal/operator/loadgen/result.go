package loadgen

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"

	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

const resultVersion = 1

// Cost is the CPU time that all nodes spent on a number of keys.
type Cost struct {
	KeyCount  int     `json:"key_count"`
	DurationS float64 `json:"duration_s"`
	NodeCPUS  float64 `json:"node_cpu_s"`
	// Latencies is set if each key had its own request.
	Latencies *Histogram `json:"latencies,omitempty"`
}

// Result is the raw outcome of a run. Results with one start time merge without loss.
type Result struct {
	Version     int     `json:"version"`
	StartUnixMS int64   `json:"start_unix_ms"`
	DurationS   float64 `json:"duration_s"`
	// Seconds holds the outcomes by second of scheduled time and by class.
	Seconds []map[string]*Histogram `json:"seconds"`
	// SignCount counts the returned signatures, valid or not, and RefusedCount the failed sign requests.
	SignCount    int64 `json:"sign_count"`
	RefusedCount int64 `json:"refused_count"`
	InvalidCount int64 `json:"invalid_count"`
	// FirstInvalid and FirstRefusal describe one case each.
	FirstInvalid string `json:"first_invalid,omitempty"`
	FirstRefusal string `json:"first_refusal,omitempty"`
	// RefusalDelays holds the time that refusals took, and SendDelays the time from schedule to send.
	RefusalDelays   Histogram `json:"refusal_delays"`
	SendDelays      Histogram `json:"send_delays"`
	MaxFaultDelayUS int64     `json:"max_fault_delay_us"`
	GeneratorCPUS   float64   `json:"generator_cpu_s"`

	// These are measurements of the nodes. Run leaves Creation and Refresh to its caller.
	MaxShareAgeS float64 `json:"max_share_age_s"`
	NodeCPUS     float64 `json:"node_cpu_s"`
	Creation     Cost    `json:"creation,omitzero"`
	Refresh      Cost    `json:"refresh,omitzero"`

	// CreatedKeys holds the acknowledged keys of the run's creations, and KeyCheck is left to the caller of Run.
	CreatedKeys []Key    `json:"-"`
	KeyCheck    KeyCheck `json:"key_check,omitzero"`
}

func (r *Result) getHistogram(second int, class string) *Histogram {
	for len(r.Seconds) <= second {
		r.Seconds = append(r.Seconds, map[string]*Histogram{})
	}
	if r.Seconds[second][class] == nil {
		r.Seconds[second][class] = &Histogram{}
	}
	return r.Seconds[second][class]
}

func (r *Result) addRecord(class string, record *history.Record, sentUS int64) {
	isSign := record.Operation == history.OperationSign
	if isSign {
		class = cmp.Or(class, record.Scheme.String())
	}
	histogram := r.getHistogram(int(record.AtUS/1e6), cmp.Or(class, string(record.Operation)))
	r.SendDelays.addLatency(sentUS - record.GetStartUS())
	latencyUS := record.DoneUS - record.GetStartUS()
	if record.Error == "" {
		histogram.addLatency(latencyUS)
		if isSign {
			r.SignCount++
		}
		return
	}
	histogram.addRefusal(record.Error)
	r.RefusalDelays.addLatency(latencyUS)
	r.FirstRefusal = cmp.Or(r.FirstRefusal, record.ErrorMessage)
	if isSign {
		r.RefusedCount++
	}
}

// ReadResult decodes the JSON form of a Result.
func ReadResult(reader io.Reader) (*Result, error) {
	var decoded Result
	if err := json.NewDecoder(reader).Decode(&decoded); err != nil {
		return nil, err
	}
	if decoded.Version != resultVersion {
		return nil, fmt.Errorf("the result has version %d, expected %d; write it with `dilmun bench --result`", decoded.Version, resultVersion)
	}
	// Merging into an empty result replaces null maps and histograms.
	result := &Result{Version: resultVersion, StartUnixMS: decoded.StartUnixMS}
	return result, result.Merge(&decoded)
}

// Merge adds the result of another generator of the same run.
func (r *Result) Merge(other *Result) error {
	if r.StartUnixMS != other.StartUnixMS {
		return fmt.Errorf("start_unix_ms is %d, expected %d; give all generators the same --start-at", other.StartUnixMS, r.StartUnixMS)
	}
	for second, classes := range other.Seconds {
		for class, histogram := range classes {
			if histogram != nil {
				r.getHistogram(second, class).addHistogram(histogram)
			}
		}
	}
	r.DurationS = max(r.DurationS, other.DurationS)
	r.SignCount += other.SignCount
	r.RefusedCount += other.RefusedCount
	r.InvalidCount += other.InvalidCount
	r.FirstInvalid, r.FirstRefusal = cmp.Or(r.FirstInvalid, other.FirstInvalid), cmp.Or(r.FirstRefusal, other.FirstRefusal)
	r.RefusalDelays.addHistogram(&other.RefusalDelays)
	r.SendDelays.addHistogram(&other.SendDelays)
	r.MaxFaultDelayUS = max(r.MaxFaultDelayUS, other.MaxFaultDelayUS)
	r.GeneratorCPUS += other.GeneratorCPUS
	// A generator that measures the nodes measures all of them.
	r.NodeCPUS, r.MaxShareAgeS = max(r.NodeCPUS, other.NodeCPUS), max(r.MaxShareAgeS, other.MaxShareAgeS)
	r.Creation, r.Refresh, r.KeyCheck = cmp.Or(r.Creation, other.Creation), cmp.Or(r.Refresh, other.Refresh), cmp.Or(r.KeyCheck, other.KeyCheck)
	return nil
}
