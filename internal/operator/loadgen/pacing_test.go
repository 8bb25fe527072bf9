package loadgen

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

// nullService answers every sign request at once, with a signature of zeros.
type nullService struct{ Service }

func (nullService) Sign(context.Context, string, []byte, client.SignOptions) (*client.Signature, error) {
	return &client.Signature{Bytes: make([]byte, history.SignatureSize)}, nil
}

// BenchmarkPacing reports the send delay and the CPU time of the generator
// alone, at 20,000 requests per second on 3 million keys.
func BenchmarkPacing(b *testing.B) {
	workload := makeWorkload(NewConstantSchedule(20_000, 3*time.Second))
	counts, keys := workload.Mix.SplitKeys(3_000_000), KeySet{}
	for scheme, count := range counts {
		keys[scheme] = make([]Key, count)
		for i := range count {
			keys[scheme][i].ID = keyid.ID{Scheme: scheme}
		}
	}
	events := workload.GenerateEvents(counts)
	var summary *Summary
	for b.Loop() {
		result, err := Run(b.Context(), Config{Service: nullService{}, Keys: keys, Events: events, VerifyBacklog: 1 << 20})
		require.NoError(b, err)
		summary = result.Summarize()
	}
	b.ReportMetric(summary.SendDelayP50MS*1000, "delay-p50-us")
	b.ReportMetric(summary.SendDelayP99MS*1000, "delay-p99-us")
	b.ReportMetric(summary.GeneratorCPUPerRequestMS*1000, "cpu-us/request")
}
