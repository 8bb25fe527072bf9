package auditquery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/auditquery"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// Nodes 0 to 3 and nodes 4 to 6 were on two branches of one log, whose entries at index 9 differ.
func TestQueryReportsTheBranchesOfAFork(t *testing.T) {
	files := map[string]string{}
	for node := range 7 {
		line := formatLine(1, node, 1, "enable_key", `"log_index":9,"key_id":"a","request_id":"kept"`)
		if node >= 4 {
			line = formatLine(2, node, 1, "disable_key", `"log_index":9,"key_id":"a","request_id":"lost"`)
		}
		files[fmt.Sprintf("%d/audit.jsonl", node)] = line + formatLine(3, node, 2, "create_keys", fmt.Sprintf(`"log_index":10,"key_id":"%d"`, node/4))
	}
	output, gaps, err := runQuery(t, files, auditquery.Options{})
	require.NoError(t, err)
	require.Contains(t, output, `"request_id":"kept","nodes":[0,1,2,3]`)
	require.Contains(t, output, `"request_id":"lost","nodes":[4,5,6]`)
	require.Contains(t, output, `"key_id":"1","log_index":10,"nodes":[4,5,6]`)
	require.Len(t, gaps, 1)
	require.Contains(t, gaps[0], "group 0 differ, as after a fork: nodes [0 1 2 3] recorded a change at log index 9")
}

// queryTwoHistories gives nodes 0 to 3 the first lines, and the others the second. Each line is a sequence, a log index and a key; the key "" is a rejoin.
func queryTwoHistories(t *testing.T, options auditquery.Options, histories ...[]changeFields) (output string, hasFork bool) {
	files := map[string]string{}
	for node := range 7 {
		for _, c := range histories[node/4] {
			event := "disable_key"
			if c.keyID == "" {
				event = "skip_changes"
			}
			files[fmt.Sprintf("%d/audit.jsonl", node)] += formatLine(c.logIndex, node, c.sequence, event, fmt.Sprintf(`"log_index":%d,"key_id":%q`, c.logIndex, c.keyID))
		}
	}
	output, gaps, err := runQuery(t, files, options)
	require.NoError(t, err)
	return output, strings.Contains(strings.Join(gaps, ""), "after a fork")
}

type changeFields struct {
	sequence, logIndex int
	keyID              string
}

func TestQueryForOneKeyReportsBranchesWithoutACommonIndex(t *testing.T) {
	output, hasFork := queryTwoHistories(t, auditquery.Options{KeyID: "c"}, []changeFields{{1, 5, "a"}, {2, 8, "b"}}, []changeFields{{1, 5, "a"}, {2, 11, "c"}})
	require.True(t, hasFork)
	require.Contains(t, output, `"log_index":11,"nodes":[4,5,6]`)
}

func TestMissingLinesAreNoFork(t *testing.T) {
	complete := []changeFields{{1, 5, "a"}, {2, 5, "b"}, {3, 8, "c"}, {4, 8, "d"}, {5, 11, "e"}}
	for name, partial := range map[string][]changeFields{
		"lag within an entry": complete[:3],
		"deleted first lines": complete[1:],
		"dropped lines":       {complete[0], complete[3], complete[4]},
		"rejoin":              {complete[0], complete[1], {3, 9, ""}, {4, 11, "e"}},
		"new directory":       {{1, 8, "c"}, {2, 8, "d"}, {3, 11, "e"}},
		"repetition":          slices.Concat(complete[:3], complete[2:]),
	} {
		output, hasFork := queryTwoHistories(t, auditquery.Options{}, complete, partial)
		require.False(t, hasFork, name)
		require.NotContains(t, output, "nodes", name)
	}
}

// The lines of nodes 0 to 3 equal those of members that lag.
func TestQueryReportsAForkWhoseKeptBranchHasNoChange(t *testing.T) {
	output, hasFork := queryTwoHistories(t, auditquery.Options{}, []changeFields{{1, 5, "a"}}, []changeFields{{1, 5, "a"}, {2, 8, "lost"}, {3, 20, ""}})
	require.Contains(t, output, "lost")
	testenv.ExpectFailure(t, "The audit query marks a fork late", func(t require.TestingT) { require.True(t, hasFork) })
}
