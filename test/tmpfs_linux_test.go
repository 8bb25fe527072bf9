package test

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestDirectoryOnTmpfsIsRefusedOutsideALocalCluster(t *testing.T) {
	c := createCluster(t, localcluster.Options{})
	for node, setting := range []string{"keystore_directory", "data_directory"} {
		directory, err := os.MkdirTemp("/dev/shm", "dilmun-test")
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
		require.NoError(t, exec.Command("cp", "-a", c.GetKeystoreDirectory(node)+"/.", directory).Run())
		config, err := os.ReadFile(c.GetConfigPath(node))
		require.NoError(t, err)
		changed := regexp.MustCompile(setting+" = .*").ReplaceAllString(string(config), setting+" = '"+directory+"'")
		require.NoError(t, os.WriteFile(c.GetConfigPath(node), []byte(strings.Replace(changed, "allow_copy_on_write = true", "", 1)), 0o600))

		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		output, err := exec.CommandContext(ctx, executable, "node", "run", "--config", c.GetConfigPath(node)).CombinedOutput()
		cancel()
		require.Error(t, err)
		require.Contains(t, string(output), "is on tmpfs or ramfs, which a reboot erases")
	}
}
