package auditquery_test

import (
	"encoding/json/jsontext"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/auditquery"
)

// FuzzRun requires that no content of one node's file hides a line of another node, or breaks the output.
func FuzzRun(f *testing.F) {
	f.Add(formatLine(100, 1, 1, "create_keys", `"log_index":9,"key_id":"a","group_count":1`) + formatSignLine(10, 1, 3, "a", "signed") + "\ufeff" + formatLine(20, 1, 5, "skip_changes", `"log_index":40`))
	f.Add(`{"v":1,"time":"2026-01-01T00:00:00Z","event":"sign","key_id":"a"}` + "\r\n\x00" + `{"v":2,"ti`)
	f.Fuzz(func(t *testing.T, content string) {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "audit.jsonl"), []byte(content), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "orders.jsonl"), []byte(formatLine(50, 0, 1, "change_topology", `"field":"of-the-intact-file"`)), 0o600))
		var output strings.Builder
		if err := auditquery.Run(t.Context(), []string{directory}, auditquery.Options{OnGap: func(string) {}}, &output); err != nil {
			require.ErrorContains(t, err, "use a later release")
			return
		}
		require.Contains(t, output.String(), "of-the-intact-file")
		for line := range strings.Lines(output.String()) {
			require.True(t, jsontext.Value(line).IsValid(), line)
		}
	})
}
