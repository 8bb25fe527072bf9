package test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func (c *cluster) openClientWithRoles(credentialID, roles string) *client.Client {
	directory := filepath.Join(c.t.TempDir(), credentialID)
	c.requireCommand(nil, "credential", "add", credentialID, "--role", roles, "--out", directory)
	profile, err := client.LoadProfile(filepath.Join(directory, "profile.json"))
	require.NoError(c.t, err)
	sdk, err := client.New(c.ctx, profile, client.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(sdk.Close)
	return sdk
}

func TestLabelNamesOneKeyForEveryCredentialAndTopology(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	first, reader := c.openClientWithRoles("first", "create"), c.openClientWithRoles("reader", "read")
	_, err := reader.FindKey(c.ctx, client.Ed25519, "user-0")
	require.Equal(t, client.CodeKeyNotFound, client.GetErrorCode(err), err)
	_, err = reader.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: "user-0"})
	require.Equal(t, client.CodePermissionDenied, client.GetErrorCode(err), err)

	// Two credentials race for each label. The later labels have keys outside their home group.
	ids := make([]string, 16)
	for index := range ids {
		if index == 4 {
			c.addGroup()
		}
		var keys [2]*client.Key
		var tasks errgroup.Group
		for i, sdk := range []*client.Client{first, c.sdk} {
			tasks.Go(func() (err error) {
				keys[i], err = sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: fmt.Sprint("user-", index)})
				return err
			})
		}
		require.NoError(t, tasks.Wait())
		require.Equal(t, keys[0].ID, keys[1].ID)
		require.NotContains(t, ids, keys[0].ID)
		ids[index] = keys[0].ID
	}
	require.Len(t, countKeysByGroup(t, ids), 2)

	c.requireCommand(nil, "credential", "revoke", "first")
	for index, expected := range ids {
		key, err := reader.FindKey(c.ctx, client.Ed25519, fmt.Sprint("user-", index))
		require.NoError(t, err)
		require.Equal(t, expected, key.ID)
		require.True(t, key.IsConfirmed)
	}
	var found struct {
		KeyID string `json:"key_id"`
	}
	c.requireCommand(&found, "key", "find", "--scheme", "ed25519", "--label", "user-7")
	require.Equal(t, ids[7], found.KeyID)

	// Another scheme and a request ID are other names.
	_, err = reader.FindKey(c.ctx, client.BIP340, "user-0")
	require.Equal(t, client.CodeKeyNotFound, client.GetErrorCode(err), err)
	require.NotContains(t, ids, c.requireKeyIDs(c.sdk, "user-0", 1)[0])
	owner, err := c.sdk.GetKey(c.ctx, ids[0])
	require.NoError(t, err)
	c.requireCreationConflict(client.Ed25519, 1, client.CreateOptions{Label: "user-1", Owner: owner.PublicKey, OwnerType: client.OwnerEd25519})
	for _, label := range []string{"", "two words", "line\nbreak"} {
		_, err = reader.FindKey(c.ctx, client.Ed25519, label)
		require.ErrorContains(t, err, "label must be")
	}
	_, err = c.sdk.CreateKeys(c.ctx, client.Ed25519, 2, client.CreateOptions{Label: "many"})
	require.ErrorContains(t, err, "a label names 1 key")
}
