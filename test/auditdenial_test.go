package test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestMemberAuditsTheSignaturesThatItDeniesAsACoordinator(t *testing.T) {
	const node = 2
	c := startCluster(t, localcluster.Options{})
	key, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{})
	require.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "tenant")
	c.requireCommand(nil, "credential", "add", "tenant", "--role", "sign", "--namespace", "other", "--out", directory)
	profile, err := client.LoadProfile(filepath.Join(directory, "profile.json"))
	require.NoError(t, err)
	tenant, err := client.New(c.ctx, profile, client.Options{})
	require.NoError(t, err)
	defer tenant.Close()
	c.waitUntil(func() error {
		_, err := tenant.WithNode(node).Sign(c.ctx, key.ID, []byte{0}, client.SignOptions{RequestID: "denied"})
		if client.GetErrorCode(err) == client.CodePermissionDenied {
			return nil
		}
		require.Error(t, err)
		return err
	})
	c.waitForAuditLines(node, "request_id", "denied", []string{"event", "credential", "key_id", "coordinator", "outcome"}, "sign tenant "+key.ID+" 2 permission_denied")
}
