package loadgen

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestWindowsSubtractTheFloorOfEachGenerator(t *testing.T) {
	near, far := &Result{}, &Result{}
	for second := range 4 {
		near.getHistogram(second, FloorClass).addLatency(16_384)
		near.getHistogram(second, "ed25519").addLatency(16_384 + 8_192)
		far.getHistogram(second, FloorClass).addLatency(65_536)
		far.getHistogram(second, "bip340").addLatency(65_536 + 1_024)
	}
	far.getHistogram(1, FloorClass).addRefusal("no_quorum")
	far.getHistogram(3, "ecdsa-secp256k1").addRefusal("overloaded")
	windows, err := ReadWindows(strings.NewReader(`{"name": "split", "from_s": 0, "to_s": 1, "limits_ms": {"schnorr": 9}}
		{"name": "strict", "from_s": 1, "to_s": 4, "limits_ms": {"schnorr": 8}}
		{"name": "split", "from_s": 2, "to_s": 3}`))
	require.NoError(t, err)
	summaries := SummarizeWindows([]*Result{near, far}, windows)
	require.Len(t, summaries, 2)
	require.Equal(t, WindowSummary{Name: "split", FloorsMS: []float64{16.384, 65.536}, Classes: map[string]WindowLatency{
		schnorrClass: {Latency: Latency{Count: 4, RatePerS: 2, P50MS: 1.024, P99MS: 8.192, P999MS: 8.192, MaxMS: 8.192}, LimitMS: 9},
	}}, summaries[0])
	require.Equal(t, summaries[0].FloorsMS, summaries[1].FloorsMS)
	require.True(t, summaries[1].Classes[schnorrClass].IsMissed)
	require.True(t, summaries[1].Classes["ecdsa-secp256k1"].IsMissed)
	require.Equal(t, InfiniteMS, summaries[1].Classes["ecdsa-secp256k1"].P999MS)

	_, err = ReadWindows(strings.NewReader(`{"name": "empty", "from_s": 2, "to_s": 2}`))
	require.ErrorContains(t, err, "from_s < to_s")
}

func TestFloorNeedsFourListeningMembers(t *testing.T) {
	floor := Floor{Topology: &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}}
	var listeners []net.Listener
	for index := range floor.Topology.Groups[0].Members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		listeners, floor.Topology.Groups[0].Members[index].APIAddress = append(listeners, listener), listener.Addr().String()
	}
	for index, listener := range listeners[:4] {
		listener.Close()
		require.Equal(t, index < 3, floor.connectToQuorum(t.Context()), "%d members are stopped", index+1)
	}
}
