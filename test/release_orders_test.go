package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestOrderOfAReleasedBinaryIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	manifestPath := filepath.Join(c.GetDirectory(), "manifest.json")
	for _, releaseCommit := range []string{"51e2c67", "5de5922", "6f5d503"} {
		release := buildRelease(t, releaseCommit)
		requireRefusal := func(expected string) {
			command := exec.CommandContext(c.ctx, release, "--profile", filepath.Join(c.GetDirectory(), "profile.json"), "fleet", "configure", "--spare-shards", "9")
			output, err := command.CombinedOutput()
			// The first release exits with 0 also if no node accepts the order.
			if releaseCommit == "51e2c67" && err == nil {
				expected = "0 of 7 nodes accepted"
			} else {
				require.Error(t, err, "%s: %s", releaseCommit, output)
			}
			require.Contains(t, string(output), expected, releaseCommit)
		}
		requireRefusal("has format 2, expected 1")

		// A backup of the directory from before the upgrade has format 1.
		require.NoError(t, os.WriteFile(manifestPath, []byte(strings.Replace(string(c.readFile(manifestPath)), `"format": 2`, `"format": 1`, 1)), 0o600))
		requireRefusal("signed by an earlier release")
		c.requireCommand(nil, "fleet", "checkpoint")
		require.NotContains(t, string(c.readFile(c.loadProfile().TopologyFile)), `"spare_shards":9`)
	}
}
