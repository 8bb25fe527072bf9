package lanes

import (
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Go 1.27.3 compiles x.And(y.AndNot(z)) as x & z &^ y; see journal/curve-lanes.md. The linter does not read the vector files.
func TestNoVectorCodeUsesAndNot(t *testing.T) {
	packages, vectorFileCount := os.DirFS(".."), 0
	require.NoError(t, fs.WalkDir(packages, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(packages, path)
		if strings.Contains(string(source), `"simd/archsimd"`) {
			vectorFileCount++
			require.False(t, strings.Contains(string(source), ".AndNot("), "%s calls AndNot", path)
		}
		return err
	}))
	require.NotZero(t, vectorFileCount)
}
