package auditquery_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/auditquery"
)

// formatOrderLines returns the lines of a node. Each order has the second, both versions, the field, both values, an approver, and optionally an order_id.
func formatOrderLines(node int, orders ...string) (lines string) {
	for i, order := range orders {
		values := strings.Fields(order)
		fields := fmt.Sprintf(`"previous_topology_version":%s,"topology_version":%s,"field":%q,"old":%s,"new":%s,"approvers":[%q]`, values[1], values[2], values[3], values[4], values[5], values[6])
		if len(values) > 7 {
			fields += fmt.Sprintf(`,"order_id":%q`, values[7])
		}
		lines += formatLine(int(values[0][0]-'0'), node, i+1, "change_topology", fields)
	}
	return lines
}

func TestQueryJoinsTheOrdersOfEarlierReleases(t *testing.T) {
	seatOrders := []string{"1 1 1 nodes.3.lost null true a", "2 1 1 nodes.3.lost true null b", "3 1 1 nodes.3.lost null true a"}
	for name, test := range map[string]struct {
		nodes    [][]string
		expected string
	}{
		"a sum of versions": {
			[][]string{{"1 1 2 x null 1 a", "2 2 4 y null 2 b"}, {"3 1 4 x null 1 b", "3 1 4 y null 2 b"}}, "x 1 [a], y 2 [b]",
		},
		"a repeated order": {[][]string{seatOrders, seatOrders, seatOrders[2:]}, "nodes.3.lost true [a], nodes.3.lost <nil> [b], nodes.3.lost true [a]"},
		"a sum of serials": {
			[][]string{{"1 1 1 nodes.3.admission_serial null 1 a", "2 1 1 nodes.3.admission_serial 1 2 b"}, {"3 1 1 nodes.3.admission_serial null 2 c"}},
			"nodes.3.admission_serial 1 [a], nodes.3.admission_serial 2 [b]",
		},
		"an order for another group": {[][]string{{seatOrders[0], "2 1 2 x null 1 b"}, {"2 1 2 nodes.3.lost null true b", "2 1 2 x null 1 b"}}, "nodes.3.lost true [a], x 1 [b]"},
		"an upgrade between two nodes": {
			[][]string{seatOrders, {seatOrders[0], seatOrders[1], seatOrders[2] + " third"}}, "nodes.3.lost true [a], nodes.3.lost <nil> [b], nodes.3.lost true [a]",
		},
		"a sum with an unrecorded order": {[][]string{{"1 1 2 x null 1 a"}, {"3 1 4 x null 1 b", "3 1 4 y null 2 b"}}, "x 1 [a], y 2 [], 2 gaps"},
	} {
		t.Run(name, func(t *testing.T) {
			files := map[string]string{}
			for node := range 7 {
				lines := formatOrderLines(node, test.nodes[node%len(test.nodes)]...)
				// A restart has repeated the lines.
				files[fmt.Sprint(node, "/audit.jsonl")], files[fmt.Sprint(node, "/orders.jsonl")] = lines, lines+lines
			}
			output, gaps, err := runQuery(t, files, auditquery.Options{})
			require.NoError(t, err)
			var actual []string
			for line := range strings.Lines(output) {
				var change topology.Change
				require.NoError(t, json.Unmarshal([]byte(line), &change))
				actual = append(actual, fmt.Sprint(change.Field, " ", change.New, " ", change.Approvers))
			}
			if len(gaps) > 0 {
				actual = append(actual, fmt.Sprint(len(gaps), " gaps"))
			}
			require.Equal(t, test.expected, strings.Join(actual, ", "), gaps)
		})
	}
}

func TestQueryFollowsSymbolicLinks(t *testing.T) {
	root, volume := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, "audit.jsonl"), []byte(formatSignLine(1, 0, 1, "a", "signed")), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(volume, "audit.jsonl"), []byte(formatSignLine(2, 1, 1, "b", "signed")), 0o600))
	for path, target := range map[string]string{filepath.Join(root, "second"): volume, filepath.Join(volume, "cycle"): root, filepath.Join(root, "unmounted"): filepath.Join(volume, "absent")} {
		require.NoError(t, os.Symlink(target, path))
	}
	var output, gaps strings.Builder
	require.NoError(t, auditquery.Run(t.Context(), []string{root}, auditquery.Options{OnGap: func(text string) { gaps.WriteString(text) }}, &output))
	require.Regexp(t, `^.*"key_id":"a".*\n.*"key_id":"b".*\n$`, output.String())
	require.Contains(t, gaps.String(), "unmounted is not read")
}
