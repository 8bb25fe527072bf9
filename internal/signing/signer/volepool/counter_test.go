package volepool

import (
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

func readCounter(counter prometheus.Counter) int {
	var metric dto.Metric
	_ = counter.Write(&metric) // A counter's Write does not fail.
	return int(metric.GetCounter().GetValue())
}
