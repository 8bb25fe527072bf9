package provision

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestInitNodeCanBeRepeatedAfterEachInterruption(t *testing.T) {
	manifest, originalWrite := createTestOperator(t, 1).Manifest, writeFile
	t.Cleanup(func() { writeFile = originalWrite })
	for writeLimit, isComplete := 0, false; !isComplete; writeLimit++ {
		host, writeCount := Host{Directory: t.TempDir()}, 0
		writeFile = func(path string, data []byte, mode os.FileMode) error {
			if writeCount++; writeCount > writeLimit {
				return errors.New("the process is killed")
			}
			return originalWrite(path, data, mode)
		}
		_, err := host.InitNode(manifest, 2, InitOptions{})
		isComplete, writeFile = err == nil, originalWrite
		request, err := host.InitNode(manifest, 2, InitOptions{})
		require.NoError(t, err, "after %d writes", writeLimit)
		store := openKeystore(t, host, 2)
		memberKey, _ := store.GetMemberKeys()
		require.NoError(t, store.Close())
		require.Equal(t, request.MemberKey, roster.GetPublicKey(memberKey))
	}
}

func TestApprovalOverwritesOnlyAnApproval(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	for _, name := range []string{manifestName, profileName, topologyName, caName} {
		require.ErrorContains(t, CheckApprovalPath(operator.directory+"/"+name), "is no approval")
	}
	path := t.TempDir() + "/approval.json"
	require.NoError(t, CheckApprovalPath(path))
	require.NoError(t, SaveApproval(path, topology.Approval{Handover: []byte{1}}))
	require.NoError(t, CheckApprovalPath(path))
}
