package loadgen

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadResult(f *testing.F) {
	f.Add([]byte(`{"version":1,"duration_s":2,"sign_count":3,"node_cpu_s":1,"seconds":[null,{"ed25519":{"buckets":{"100":3},"max_us":99,"refusals":{"overloaded":1}},"create":null}],` +
		`"send_delays":{"buckets":{"1":4}},"creation":{"key_count":1,"duration_s":1,"latencies":{"buckets":{"5":1}}}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := ReadResult(bytes.NewReader(data))
		if err != nil {
			return
		}
		require.NoError(t, result.WriteSeries(io.Discard))
		encoded, err := json.Marshal(result)
		require.NoError(t, err)
		decoded, err := ReadResult(bytes.NewReader(encoded))
		require.NoError(t, err)
		require.Equal(t, result.Summarize().String(), decoded.Summarize().String())
	})
}
