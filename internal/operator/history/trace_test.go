package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const headerLine = `{"at_us": 0, "op": "header", "node_count": 7, "key_counts": {"ed25519": 1000}, "refresh_interval_s": 60, "max_absence_s": 2520}` + "\n"

func TestReadTraceDecodesAllEvents(t *testing.T) {
	trace, err := ReadTrace(strings.NewReader(headerLine + `
{"at_us": 120, "op": "sign", "scheme": "ed25519", "key_index": 17, "message_bytes": 215}
{"at_us": 300, "op": "create_key", "scheme": "bip340"}
{"at_us": 300, "op": "refresh_key", "scheme": "bip340", "key_index": 0}
{"at_us": 900, "op": "fault", "action": "kill", "nodes": [3, 5]}`))
	require.NoError(t, err)
	require.Equal(t, &Trace{
		Header: Header{NodeCount: 7, KeyCounts: map[keyid.Scheme]int{keyid.Ed25519: 1000}, RefreshIntervalS: 60, MaxAbsenceS: 2520},
		Events: []Event{
			{AtUS: 120, Operation: OperationSign, Scheme: keyid.Ed25519, KeyIndex: 17, MessageBytes: 215},
			{AtUS: 300, Operation: OperationCreateKey, Scheme: keyid.BIP340},
			{AtUS: 300, Operation: OperationRefreshKey, Scheme: keyid.BIP340},
			{AtUS: 900, Operation: OperationFault, Action: ActionKill, Nodes: []int{3, 5}},
		},
	}, trace)
	require.True(t, trace.HasFaults())
	require.False(t, trace.HasAction(ActionIsolate))
}

func TestReadTraceRejectsInvalidLines(t *testing.T) {
	for expected, text := range map[string]string{
		"the trace is empty":           "",
		`expected "header"`:            `{"op": "sign"}`,
		"node_count is 8":              `{"op": "header", "node_count": 8}`,
		"key_counts[bip340] is -1":     `{"op": "header", "node_count": 7, "key_counts": {"bip340": -1}}`,
		"line 2: at_us is -1":          headerLine + `{"at_us": -1, "op": "create_key", "scheme": "bip340"}`,
		`op is "header"`:               headerLine + headerLine,
		"unknown scheme":               headerLine + `{"op": "sign", "scheme": "rsa"}`,
		"has no scheme":                headerLine + `{"op": "create_key"}`,
		"key_index is 1000":            headerLine + `{"op": "sign", "scheme": "ed25519", "key_index": 1000}`,
		"message_bytes is -1":          headerLine + `{"op": "sign", "scheme": "ed25519", "message_bytes": -1}`,
		`action is "reboot"`:           headerLine + `{"op": "fault", "action": "reboot", "nodes": [1]}`,
		"nodes contains 7":             headerLine + `{"op": "fault", "action": "kill", "nodes": [7]}`,
		"has no earlier snapshot_disk": headerLine + `{"op": "fault", "action": "restore_disk", "nodes": [1]}`,
	} {
		_, err := ReadTrace(strings.NewReader(text))
		require.ErrorContains(t, err, expected)
	}
}
