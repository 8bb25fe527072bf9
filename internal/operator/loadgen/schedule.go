package loadgen

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Limits of a schedule.
const (
	maxRatePerS = 10_000_000
	maxDuration = 7 * 24 * time.Hour
)

// Point is the request rate at one time.
type Point struct {
	At       time.Duration
	RatePerS float64
}

// Schedule is a request rate that is linear between its points. The first point
// is at time 0, the last ends the run, and two points at one time make a step.
type Schedule []Point

// NewConstantSchedule returns the schedule of a fixed rate.
func NewConstantSchedule(ratePerS float64, duration time.Duration) Schedule {
	return Schedule{{0, ratePerS}, {duration, ratePerS}}
}

// ParseSchedule decodes points of the form TIME:RATE, such as "0s:200,3s:2000,10s:2000".
func ParseSchedule(text string) (Schedule, error) {
	var schedule Schedule
	for field := range strings.SplitSeq(text, ",") {
		timeText, rateText, _ := strings.Cut(field, ":")
		at, timeErr := time.ParseDuration(timeText)
		rate, rateErr := strconv.ParseFloat(rateText, 64)
		if timeErr != nil || rateErr != nil {
			return nil, fmt.Errorf("schedule point %q is malformed, expected TIME:RATE such as 10s:2000", field)
		}
		schedule = append(schedule, Point{at, rate})
	}
	return schedule, schedule.validatePoints()
}

func (s Schedule) validatePoints() error {
	if len(s) < 2 || s[0].At != 0 {
		return fmt.Errorf("the schedule has the points %v, expected at least 2 with the first at 0s", s)
	}
	for i, point := range s {
		if !(point.RatePerS >= 0 && point.RatePerS <= maxRatePerS) {
			return fmt.Errorf("the rate at %v is %v, expected 0 to %d per second", point.At, point.RatePerS, maxRatePerS)
		}
		if i > 0 && point.At < s[i-1].At {
			return fmt.Errorf("the schedule's time %v follows %v, expected ascending times", point.At, s[i-1].At)
		}
	}
	if duration := s.GetDuration(); duration <= 0 || duration > maxDuration {
		return fmt.Errorf("the duration is %v, expected more than 0s and at most %v", duration, maxDuration)
	}
	return nil
}

// GetDuration returns the time of the last point.
func (s Schedule) GetDuration() time.Duration { return s[len(s)-1].At }

func (s Schedule) getPeakRate() (peak float64) {
	for _, point := range s {
		peak = max(peak, point.RatePerS)
	}
	return peak
}

// generateArrivals yields the time in microseconds of each request, and the
// scheduled rate at that time, for the given fraction of the schedule.
//
// Each segment is a Poisson process conditioned on its expected count: bursts
// are those of independent clients, and the total is exact.
func (s Schedule) generateArrivals(fraction float64, random *rand.Rand) iter.Seq2[int64, float64] {
	return func(yield func(int64, float64) bool) {
		for i := range len(s) - 1 {
			from, to := s[i], s[i+1]
			lengthS := (to.At - from.At).Seconds()
			a, b := from.RatePerS, to.RatePerS
			// quantile runs through sorted uniform variates (Bentley and Saxe).
			quantile := 0.0
			for remaining := math.Round((a + b) / 2 * lengthS * fraction); remaining > 0; remaining-- {
				quantile -= (1 - quantile) * math.Expm1(-random.ExpFloat64()/remaining)
				// Invert the cumulative rate, in a form that is stable for a = b.
				rate := math.Sqrt(a*a + quantile*(b*b-a*a))
				offsetS := lengthS * quantile * (a + b) / (a + rate)
				if !yield(min(from.At.Microseconds()+int64(offsetS*1e6), to.At.Microseconds()-1), rate) {
					return
				}
			}
		}
	}
}
