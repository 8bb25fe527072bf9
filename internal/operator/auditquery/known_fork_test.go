package auditquery_test

import (
	"fmt"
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
	require.Contains(t, output, `"kept"`)
	require.Contains(t, output, `"lost"`)
	testenv.ExpectFailure(t, "The audit query does not mark a fork", func(t require.TestingT) { require.NotEmpty(t, gaps) })
}
