// Package testenv describes the environment in which a test runs. Only tests may import it.
package testenv

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// HasRaceDetector reports whether the test was built with -race.
func HasRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// requireVectorsVariable names the environment variable that CI sets, so that no test of the vectors is skipped.
const requireVectorsVariable = "DILMUN_REQUIRE_VECTORS"

// ReadVectors returns a file of ../shared/vectors, relative to the root of the
// module. If the file is absent, it skips the test, or fails it under requireVectorsVariable.
func ReadVectors(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(findModuleRoot(t), "../shared/vectors", name))
	if errors.Is(err, fs.ErrNotExist) && os.Getenv(requireVectorsVariable) == "" {
		t.Skipf("../shared/vectors/%s is absent", name)
	}
	require.NoError(t, err)
	return data
}

func findModuleRoot(t testing.TB) string {
	directory, err := os.Getwd()
	require.NoError(t, err)
	for ; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory
		}
	}
	require.FailNow(t, "the working directory is outside the module")
	return ""
}
