package audit

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestRestartBesideAnUnwritableCursorRepeatsNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, store := newConfig(t.TempDir()), newStore(t)
		require.NoError(t, os.MkdirAll(filepath.Join(config.Directory, logIndexFileName), 0o700))
		for _, isReplay := range []bool{false, true} {
			started := startProcess(t, Open(config), store)
			started.AppendKeyChanges(5, testChanges, isReplay)
			started.storeSnapshot()
			started.Close()
		}
		lines := listLines(t, config.Directory, ChangeFileName, "sequence", "log_index")
		require.Contains(t, lines, "1 5")
		testenv.ExpectFailure(t, "A restart repeats audit lines", func(t require.TestingT) { require.Equal(t, []string{"1 5"}, lines) })
	})
}
