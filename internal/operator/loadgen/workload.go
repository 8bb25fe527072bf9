package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

// The highest rates, in signatures per second, that a skewed workload gives one key.
const (
	MaxSchnorrKeyRate = 2000
	MaxECDSAKeyRate   = 100
)

// HotKeyClass is the class of the requests for Workload.HotKeyRatePerS.
const HotKeyClass = "hot_key"

// Mix is the relative weight of each scheme, in requests and in keys.
type Mix map[keyid.Scheme]float64

// NewDefaultMix gives 30% to ECDSA and 35% to each Schnorr scheme, among the given schemes.
func NewDefaultMix(schemes []keyid.Scheme) Mix {
	weights := Mix{keyid.Ed25519: 35, keyid.BIP340: 35, keyid.ECDSA: 30}
	maps.DeleteFunc(weights, func(scheme keyid.Scheme, _ float64) bool { return !slices.Contains(schemes, scheme) })
	return weights
}

// listShares returns the schemes in ascending order and the running sum of their shares, which ends at 1.
func (m Mix) listShares() (schemes []keyid.Scheme, cumulative []float64) {
	schemes = slices.Sorted(maps.Keys(m))
	sum := 0.0
	for _, scheme := range schemes {
		sum += m[scheme]
		cumulative = append(cumulative, sum)
	}
	for i := range cumulative {
		cumulative[i] /= sum
	}
	return schemes, cumulative
}

// SplitKeys divides keyCount among the schemes by weight. Each gets at least one key.
func (m Mix) SplitKeys(keyCount int) map[keyid.Scheme]int {
	counts := map[keyid.Scheme]int{}
	schemes, cumulative := m.listShares()
	assignedCount := 0
	for i, scheme := range schemes {
		counts[scheme] = max(int(math.Round(cumulative[i]*float64(keyCount)))-assignedCount, 1)
		assignedCount += counts[scheme]
	}
	return counts
}

// Workload describes synthetic load. All rates are totals over all generators.
type Workload struct {
	Schedule Schedule
	Mix      Mix
	// ZipfExponent skews the popularity of keys; 0 is uniform.
	ZipfExponent float64
	// SurgeOntoIdleKeys reserves half of the keys for the load above the schedule's first rate.
	SurgeOntoIdleKeys bool
	// HotKeyRatePerS adds requests for the least popular key of HotKeyScheme, or else of the first scheme.
	HotKeyRatePerS float64
	HotKeyScheme   keyid.Scheme
	// CreateRatePerS adds requests that each create one key.
	CreateRatePerS float64
	// MessageBytes is the size of an Ed25519 message.
	MessageBytes int
	// KillNodes are killed at KillAt, or suffer Fault instead if that is set. They recover after a positive FaultDuration.
	KillNodes             []int
	KillAt, FaultDuration time.Duration
	Fault                 history.Action
	// Seed determines the popularity of keys and, with GeneratorIndex, the arrivals.
	Seed uint64
	// This generator sends 1/GeneratorCount of the load.
	GeneratorIndex, GeneratorCount int
}

// Validate checks the ranges of all fields.
func (w *Workload) Validate() error {
	if err := w.Schedule.validatePoints(); err != nil {
		return err
	}
	for scheme, weight := range w.Mix {
		if !(weight > 0) || math.IsInf(weight, 0) {
			return fmt.Errorf("the weight of %s is %v, expected a positive number", scheme, weight)
		}
	}
	duration := w.Schedule.GetDuration()
	switch {
	case len(w.Mix) == 0:
		return errors.New("the mix has no scheme")
	case w.HotKeyScheme != 0 && w.Mix[w.HotKeyScheme] == 0:
		return fmt.Errorf("the hot key's scheme is %s, expected one of the mix", w.HotKeyScheme)
	case !(w.ZipfExponent >= 0 && w.ZipfExponent <= 2):
		return fmt.Errorf("the Zipf exponent is %v, expected 0 to 2", w.ZipfExponent)
	case w.MessageBytes < minMessageBytes || w.MessageBytes > history.MaxMessageBytes:
		return fmt.Errorf("the message size is %d bytes, expected %d to %d", w.MessageBytes, minMessageBytes, history.MaxMessageBytes)
	case w.KillAt < 0 || w.KillAt >= duration:
		return fmt.Errorf("the kill time is %v, expected at least 0s and less than the duration %v", w.KillAt, duration)
	case w.GeneratorIndex < 0 || w.GeneratorIndex >= w.GeneratorCount:
		return fmt.Errorf("the generator index is %d, expected at least 0 and less than the generator count %d", w.GeneratorIndex, w.GeneratorCount)
	}
	return cmp.Or(
		NewConstantSchedule(w.HotKeyRatePerS, duration).validatePoints(),
		NewConstantSchedule(w.CreateRatePerS, duration).validatePoints())
}

// schemeKeys draws the keys of one scheme.
type schemeKeys struct {
	scheme keyid.Scheme
	// surge equals base unless SurgeOntoIdleKeys is set.
	base, surge *keyPicker
}

// GenerateEvents returns the events of a valid workload in time order.
// keyCounts must be positive for each scheme of the mix. The costly set-up is
// done before it returns, and every iteration yields the same events.
func (w *Workload) GenerateEvents(keyCounts map[keyid.Scheme]int) iter.Seq[history.Event] {
	schemes, cumulative := w.Mix.listShares()
	keys := make([]schemeKeys, len(schemes))
	previousSum := 0.0
	for i, scheme := range schemes {
		keys[i] = w.newSchemeKeys(scheme, keyCounts[scheme], cumulative[i]-previousSum)
		previousSum = cumulative[i]
	}
	duration, baseRate := w.Schedule.GetDuration(), w.Schedule[0].RatePerS
	signs := w.generateStream(1, w.Schedule, func(random *rand.Rand, rate float64) history.Event {
		chosen := keys[pickWeighted(cumulative, random)]
		picker := chosen.base
		if random.Float64()*rate >= baseRate {
			picker = chosen.surge
		}
		return history.Event{Operation: history.OperationSign, Scheme: chosen.scheme, KeyIndex: picker.pickIndex(random), MessageBytes: w.MessageBytes}
	})
	hotKeySigns := w.generateStream(2, NewConstantSchedule(w.HotKeyRatePerS, duration), func(*rand.Rand, float64) history.Event {
		hot := keys[max(slices.Index(schemes, w.HotKeyScheme), 0)]
		indexes := hot.base.indexes
		return history.Event{Operation: history.OperationSign, Scheme: hot.scheme, KeyIndex: indexes[len(indexes)-1], MessageBytes: w.MessageBytes, Class: HotKeyClass}
	})
	creations := w.generateStream(3, NewConstantSchedule(w.CreateRatePerS, duration), func(random *rand.Rand, _ float64) history.Event {
		return history.Event{Operation: history.OperationCreateKey, Scheme: schemes[pickWeighted(cumulative, random)]}
	})
	var kills []history.Event
	if len(w.KillNodes) > 0 && w.KillAt > 0 {
		fault := history.Event{AtUS: w.KillAt.Microseconds(), Operation: history.OperationFault, Action: cmp.Or(w.Fault, history.ActionKill), Nodes: w.KillNodes}
		if kills = append(kills, fault); w.FaultDuration > 0 {
			fault.AtUS, fault.Action = fault.AtUS+w.FaultDuration.Microseconds(), recoveryActions[fault.Action]
			kills = append(kills, fault)
		}
	}
	return mergeEvents(mergeEvents(mergeEvents(signs, hotKeySigns), creations), slices.Values(kills))
}

func (w *Workload) newSchemeKeys(scheme keyid.Scheme, keyCount int, share float64) schemeKeys {
	maxKeyRate := float64(MaxSchnorrKeyRate)
	if scheme == keyid.ECDSA {
		maxKeyRate = MaxECDSAKeyRate
	}
	maxShare := min(maxKeyRate/(w.Schedule.getPeakRate()*share), 1)
	// The permutation spreads popular keys over groups and shards, the same way in every generator.
	indexes := rand.New(rand.NewPCG(w.Seed, uint64(scheme))).Perm(keyCount)
	if w.SurgeOntoIdleKeys && keyCount > 1 {
		return schemeKeys{scheme, newKeyPicker(indexes[:keyCount/2], w.ZipfExponent, maxShare), newKeyPicker(indexes[keyCount/2:], w.ZipfExponent, maxShare)}
	}
	picker := newKeyPicker(indexes, w.ZipfExponent, maxShare)
	return schemeKeys{scheme, picker, picker}
}

// generateStream yields an event from makeEvent for each of this generator's arrivals.
func (w *Workload) generateStream(stream uint64, schedule Schedule, makeEvent func(random *rand.Rand, rate float64) history.Event) iter.Seq[history.Event] {
	return func(yield func(history.Event) bool) {
		random := rand.New(rand.NewPCG(w.Seed, stream<<32|uint64(w.GeneratorIndex)))
		for atUS, rate := range schedule.generateArrivals(1/float64(w.GeneratorCount), random) {
			event := makeEvent(random, rate)
			event.AtUS = atUS
			if !yield(event) {
				return
			}
		}
	}
}

// mergeEvents merges two streams in time order. It is fastest if dense is the longer one.
func mergeEvents(dense, sparse iter.Seq[history.Event]) iter.Seq[history.Event] {
	return func(yield func(history.Event) bool) {
		getNext, stop := iter.Pull(sparse)
		defer stop()
		pending, hasPending := getNext()
		yieldPending := func(untilUS int64) bool {
			for ; hasPending && pending.AtUS <= untilUS; pending, hasPending = getNext() {
				if !yield(pending) {
					return false
				}
			}
			return true
		}
		for event := range dense {
			if !yieldPending(event.AtUS) || !yield(event) {
				return
			}
		}
		yieldPending(math.MaxInt64)
	}
}

var recoveryActions = map[history.Action]history.Action{
	history.ActionKill: history.ActionStart, history.ActionPause: history.ActionResume, history.ActionIsolate: history.ActionHeal,
}
