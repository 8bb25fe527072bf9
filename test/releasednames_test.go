package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestNamesOfTheSecondReleaseKeepTheirKeys(t *testing.T) { checkReleasedNames(t, "5de5922") }

func TestNamesOfTheThirdReleaseKeepTheirKeys(t *testing.T) { checkReleasedNames(t, "6f5d503") }

// The release records names in 2 groups, and its client repeats each creation after the upgrade.
func checkReleasedNames(t *testing.T, releaseCommit string) {
	if testing.Short() {
		t.Skip("-short skips the tests on real processes")
	}
	release, directory := buildRelease(t, releaseCommit), t.TempDir()
	runRelease := func(arguments string) []byte {
		t.Helper()
		command := exec.CommandContext(suiteContext, release, strings.Fields(arguments)...)
		command.Dir, command.Env = directory, append(os.Environ(), "DILMUN_PROFILE=cluster/profile.json")
		output, _, err := runProcess(command)
		require.NoError(t, err, arguments)
		return []byte(output)
	}
	createKey := func(flags string) string {
		t.Helper()
		var key struct {
			KeyID string `json:"key_id"`
		}
		require.NoError(t, json.Unmarshal(runRelease("key create --json "+flags), &key))
		return key.KeyID
	}
	t.Cleanup(func() { runRelease("cluster down --dir cluster") })
	runRelease(fmt.Sprintf("cluster up --dir cluster --nodes 14 --shard-size %d --spare-shards %d", testShardSize, testSpareShards))
	var creations, expected []string
	for user := range 6 {
		for _, flags := range []string{
			"--scheme ed25519 --request-id plain-%d",
			"--scheme ed25519 --label label-%d",
			"--scheme ed25519 --label pinned-%d --request-id pinned-%[1]d --group 1",
			"--scheme ed25519 --label user-%d --request-id user-%[1]d",
			"--scheme bip340 --label user-%d --request-id user-%[1]d",
			"--scheme ed25519 --label savings-%d --request-id user-%[1]d",
		} {
			creation := fmt.Sprintf(flags, user)
			creations, expected = append(creations, creation), append(expected, createKey(creation))
		}
	}
	require.Len(t, countKeysByGroup(t, expected), 2)
	runRelease("cluster down --dir cluster")

	startCluster(t, localcluster.Options{Directory: filepath.Join(directory, "cluster")})
	for range 2 {
		for index, creation := range creations {
			require.Equal(t, expected[index], createKey(creation), creation)
		}
	}
	require.Equal(t, expected[0], createKey("--scheme ed25519 --request-id plain-0 --label later"))
	require.Equal(t, expected[3], createKey("--scheme ed25519 --request-id user-0"))
}
