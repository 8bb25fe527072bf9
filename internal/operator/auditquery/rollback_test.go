package auditquery_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/auditquery"
)

// A node of release 82e9f125 that started without its log recorded the difference to its installed topology, and then the orders again.
func TestRollbackInAFileOfAnEarlierReleaseIsNoOrder(t *testing.T) {
	declaration := []string{"1 1 1 nodes.3.admission_serial null 1 a", "1 1 1 nodes.3.lost null true a"}
	rollback := []string{"2 1 1 nodes.3.admission_serial 1 null -", "2 1 1 nodes.3.lost true null -"}
	readmission := []string{"3 1 1 nodes.3.admission_serial 1 2 b", "3 1 1 nodes.3.lost true null b"}
	secondDeclaration := []string{"4 1 1 nodes.3.admission_serial 2 3 c", "4 1 1 nodes.3.lost null true c"}
	all := slices.Concat(declaration, readmission, secondDeclaration)
	expected := []string{"nodes.3.lost true [a]", "nodes.3.lost false [b]", "nodes.3.lost true [c]"}
	for name, orders := range map[string][]string{
		"the node adopts the order again": slices.Concat(declaration, rollback, all),
		"it starts twice without its log": slices.Concat(declaration, rollback, declaration, rollback, all),
		"it stops after the rollback":     slices.Concat(declaration, rollback),
		"it misses the later orders":      slices.Concat(declaration, rollback, []string{"5 1 1 nodes.3.admission_serial null 3 c", "5 1 1 nodes.3.lost null true c"}),
	} {
		actual, summaries, gaps := queryOrderLines(t, all, orders)
		require.Equal(t, expected, actual, name)
		require.Empty(t, slices.Concat(summaries, gaps), name)
	}
}

func TestOrderKeepsItsTimeIfANodeAdoptsItAfterAnUpgrade(t *testing.T) {
	output, _, err := runQuery(t, map[string]string{
		"0/orders.jsonl": formatOrderLines(0, "1 1 2 x null 1 a", "2 2 2 y null 1 b"),
		"1/orders.jsonl": formatOrderLines(1, "3 1 2 x null 1 a first"),
	}, auditquery.Options{})
	require.NoError(t, err)
	require.Regexp(t, `^.*:01Z.*"field":"x".*"order_id":"first".*\n.*"field":"y".*\n$`, output)
}
