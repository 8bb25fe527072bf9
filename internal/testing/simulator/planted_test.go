package simulator

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var plantedPattern = regexp.MustCompile(`(?m)^\+\+\+ b/(.+)\n@@.*\n-(.*\n)`)

// The patches have no context lines, so a line that occurs twice could be patched at the wrong position.
func TestEachPlantedBugReplacesOneExistingLine(t *testing.T) {
	paths, err := filepath.Glob("testdata/planted/*.patch")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		patch, err := os.ReadFile(path)
		require.NoError(t, err)
		match := plantedPattern.FindStringSubmatch(string(patch))
		require.NotNil(t, match, path)
		source, err := os.ReadFile(filepath.Join("../../..", match[1]))
		require.NoError(t, err, path)
		assert.Equal(t, 1, strings.Count(string(source), "\n"+match[2]), "occurrences in %s of the line that %s replaces", match[1], path)
	}
}
