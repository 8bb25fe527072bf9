package auditquery_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/auditquery"
)

var startTime = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

func getTime(second int) time.Time { return startTime.Add(time.Duration(second) * time.Second) }

func formatLine(second, node, sequence int, event, fields string) string {
	return fmt.Sprintf(`{"v":2,"time":%q,"event":%q,"node":%d,"sequence":%d,%s}`+"\n", getTime(second).Format(time.RFC3339), event, node, sequence, fields)
}

func formatSignLine(second, node, sequence int, keyID, outcome string) string {
	return formatLine(second, node, sequence, "sign", fmt.Sprintf(`"key_id":%q,"epoch":%d,"coordinator":%d,"outcome":%q`, keyID, second, node, outcome))
}

// runQuery returns the output and the gaps for files, which maps paths to contents.
func runQuery(t *testing.T, files map[string]string, options auditquery.Options) (output string, gaps []string, err error) {
	t.Chdir(t.TempDir())
	for path, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	var buffer bytes.Buffer
	options.OnGap = func(text string) { gaps = append(gaps, strings.ReplaceAll(text, "2027-03-01T00:", "")) }
	err = auditquery.Run(t.Context(), []string{"."}, options, &buffer)
	return strings.ReplaceAll(buffer.String(), "2027-03-01T00:", ""), gaps, err
}

func TestQueryJoinsTheLinesOfEachEvent(t *testing.T) {
	files := map[string]string{}
	for node := range 7 {
		// Node 6 was down, and has an earlier release.
		creation := formatLine(1+node, node, 1, "create_keys", `"log_index":9,"key_id":"a","label":"alice"`)
		if node == 6 {
			creation = formatLine(900, node, 1, "create_keys", `"log_index":9,"key_id":"a"`)
		}
		order := formatLine(950+node, node, 2, "change_topology", `"topology_version":2,"field":"x"`)
		directory := fmt.Sprintf("nodes/%d/", node)
		files[directory+"changes.jsonl"], files[directory+"orders.jsonl"] = creation, order
		if node < 4 {
			files[directory+"audit-0000000009.jsonl"] = creation + formatSignLine(10+node, node, 1, "a", "signed") + formatSignLine(20, node, 2, "a", "signed")
			files[directory+"audit-0000000010.jsonl"] = formatSignLine(30, node, 3, "b", "key_disabled")
			files[directory+"audit.jsonl"] = formatSignLine(300, node, 4, "a", "signed") + order
		} else {
			files[directory+"audit.jsonl"] = creation + order
		}
	}
	expected := []string{
		`{"time":"00:01Z","event":"create_keys","key_id":"a","log_index":9,"label":"alice"}` + "\n",
		`{"time":"00:10Z","event":"sign","key_id":"a","nodes":[0,1,2,3],"outcome":"signed"}` + "\n",
		`{"time":"00:30Z","event":"sign","key_id":"b","nodes":[0,1,2,3],"outcome":"key_disabled"}` + "\n",
		`{"time":"05:00Z","event":"sign","key_id":"a","nodes":[0,1,2,3],"outcome":"signed"}` + "\n",
		`{"time":"15:50Z","event":"change_topology","topology_version":2,"field":"x"}` + "\n",
	}
	for options, selected := range map[*auditquery.Options][]string{
		{}: expected, {KeyID: "b"}: expected[2:3], {From: getTime(10), To: getTime(300)}: expected[1:3], {From: getTime(301)}: expected[4:],
	} {
		output, gaps, err := runQuery(t, files, *options)
		require.NoError(t, err)
		require.Empty(t, gaps)
		require.Equal(t, strings.Join(selected, ""), output)
	}
}

func TestQueryReportsGaps(t *testing.T) {
	change := func(second, sequence int) string {
		return formatLine(second, 7, sequence, "disable_key", fmt.Sprintf(`"log_index":%d,"key_id":"a"`, sequence))
	}
	skip := formatLine(70, 7, 6, "skip_changes", `"log_index":40,"cause":"rejoin"`)
	files := map[string]string{
		"7/audit.jsonl": formatSignLine(10, 7, 3, "a", "signed") + formatSignLine(20, 7, 9, "a", "signed") + formatSignLine(30, 7, 1, "a", "signed") + skip + `{"v":2,"ti`,
		// A restart has repeated the first change.
		"7/changes.jsonl": change(40, 1) + change(40, 1) + change(50, 2) + change(60, 5) + skip,
	}
	for node := 8; node < 13; node++ {
		files[fmt.Sprint(node, "/audit.jsonl")] = formatSignLine(10, node, 1, "a", "signed")
	}
	expected := []string{
		"7: 2 sign lines of node 7 are missing, before 00:10Z",
		"7: 5 sign lines of node 7 are missing, after 00:10Z, before 00:20Z",
		"7: node 7 restarted, and a crash loses the last sign lines, after 00:20Z, before 00:30Z",
		"7: 2 lines of changes are missing, after 00:50Z, before 01:00Z",
		"7: node 7 skipped changes at log index 40, before 01:10Z",
		"7/audit.jsonl: line 5 is not a whole line of an audit log",
		"no file has a line of node 13",
	}
	_, gaps, err := runQuery(t, files, auditquery.Options{KeyID: "b"})
	require.NoError(t, err)
	require.ElementsMatch(t, expected, gaps)
	_, gaps, err = runQuery(t, files, auditquery.Options{From: getTime(31)})
	require.NoError(t, err)
	require.ElementsMatch(t, expected[3:], gaps)
}

func TestQueryReadsVersion1AndRefusesOtherInput(t *testing.T) {
	output, _, err := runQuery(t, map[string]string{
		"audit-2026-01-01T00-00-00.000.jsonl": `{"v":1,"time":"2026-01-01T00:00:00Z","event":"sign","key_id":"a"}` + "\r\n", "audit.jsonl": formatSignLine(1, 0, 1, "b", "signed"),
	}, auditquery.Options{To: startTime})
	require.NoError(t, err)
	require.JSONEq(t, `{"time":"2026-01-01T00:00:00Z","event":"sign","key_id":"a"}`, output)
	_, _, err = runQuery(t, map[string]string{"audit.jsonl": `{"v":3}`}, auditquery.Options{})
	require.ErrorContains(t, err, "audit.jsonl: line 1 has the format version 3")
	_, _, err = runQuery(t, map[string]string{"node.log": ""}, auditquery.Options{})
	require.ErrorContains(t, err, "has no audit.jsonl")
}
