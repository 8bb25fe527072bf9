package mounttest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMountIsInvisibleToTheParentProcess(t *testing.T) {
	directory := t.TempDir()
	MountTmpfs(t, directory, 1<<20)
	for processID, isExpected := range map[int]bool{os.Getpid(): true, os.Getppid(): false} {
		mounts, err := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", processID))
		require.NoError(t, err)
		require.Equal(t, isExpected, strings.Contains(string(mounts), directory), "process %d", processID)
	}
}
