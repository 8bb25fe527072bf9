package nodestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestLogSurvivesTheShreddingOfBothFiles(t *testing.T) {
	n := newTestNode(t)
	n.shredFile(n.getPath(logPath))
	n.shredFile(n.getPath(logCopyPath))
	n.removePaths("data")
	n.rescueFiles()
	n.restartProcess()
	n.requireShares(1)
	value, err := n.store.Get(counterRowKey)
	require.NoError(t, err)
	testenv.ExpectFailure(t, "A running node does not rewrite two overwritten logs", func(t require.TestingT) { require.NotNil(t, value) })
}
