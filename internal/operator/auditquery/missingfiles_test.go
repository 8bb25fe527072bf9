package auditquery_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/auditquery"
)

func TestQueryReportsMissingSignFiles(t *testing.T) {
	const keyOfGroup0 = "key_aeaqaaaaaaaaaaaar2bkvrbvajzaydqw36y6hnufvzn5zjj4"
	withoutSignFiles, renamed, otherGroup := map[string]string{}, map[string]string{}, map[string]string{}
	for node := range 7 {
		creation := formatLine(1, node, 1, "create_keys", fmt.Sprintf(`"log_index":9,"key_id":%q`, keyOfGroup0))
		withoutSignFiles[fmt.Sprint(node, "/changes.jsonl")] = creation
		renamed[fmt.Sprint(node, "/changes.jsonl")] = creation
		renamed[fmt.Sprint(node, "/audit.jsonl.1")] = creation + formatSignLine(10, node, 1, keyOfGroup0, "signed")
		otherGroup[fmt.Sprint(node+7, "/audit.jsonl")] = formatSignLine(10, node+7, 1, "b", "signed")
	}
	// Release 9fe3d9d writes no node and no sequence.
	oneEarlierNode := map[string]string{"0/audit.jsonl": `{"v":2,"time":"2027-03-01T00:00:10Z","event":"sign","key_id":"b","outcome":"signed"}`}
	for name, files := range map[string]map[string]string{"only changes": withoutSignFiles, "renamed": renamed, "another group": otherGroup, "one node of 9fe3d9d": oneEarlierNode} {
		t.Run(name, func(t *testing.T) {
			output, gaps, err := runQuery(t, files, auditquery.Options{KeyID: keyOfGroup0, From: getTime(5)})
			require.NoError(t, err)
			require.True(t, output != "" || len(gaps) > 0, "the query gave no signature and no gap")
		})
	}
}

func TestQueryJoinsLinesAfterAClockIsCorrected(t *testing.T) {
	files := map[string]string{"0/audit.jsonl": formatSignLine(3600, 0, 1, "b", "signed")}
	for node := range 4 {
		path := fmt.Sprint(node, "/audit.jsonl")
		files[path] += formatSignLine(10, node, 2, "a", "signed")
	}
	output, _, err := runQuery(t, files, auditquery.Options{})
	require.NoError(t, err)
	require.Contains(t, output, `"nodes":[0,1,2,3]`)
	require.Equal(t, 1, strings.Count(output, `"key_id":"b"`))
}

func TestQueryWithoutAKeyReportsAGroupWithoutFiles(t *testing.T) {
	files := map[string]string{}
	for node := range 7 {
		files[fmt.Sprint(node, "/audit.jsonl")] = formatLine(10, node, 1, "create_keys", `"group_count":2,"log_index":9,"key_id":"a"`)
	}
	output, gaps, err := runQuery(t, files, auditquery.Options{})
	require.NoError(t, err)
	require.NotContains(t, output, "group_count")
	require.Len(t, gaps, 7)
	require.Contains(t, gaps, "no file has a line of node 7")
	for _, options := range []auditquery.Options{{KeyID: "a"}, {To: getTime(5)}} {
		_, gaps, err = runQuery(t, files, options)
		require.NoError(t, err)
		require.Empty(t, gaps)
	}
}
