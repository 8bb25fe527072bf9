package test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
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
				keys[i], err = sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{RequestID: []string{"", fmt.Sprint("request-", index)}[index%2], Label: fmt.Sprint("user-", index)})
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

// requireLabelled gives the key of a request ID a label, and checks each name.
func (c *cluster) requireLabelled(requestID, expectedID string) {
	c.t.Helper()
	label := "label-of-" + requestID
	for _, options := range []client.CreateOptions{{RequestID: requestID, Label: label}, {RequestID: requestID}, {Label: label}, {RequestID: "other-" + requestID, Label: label}} {
		key, err := c.sdk.CreateKey(c.ctx, client.Ed25519, options)
		require.NoError(c.t, err, "%+v", options)
		require.Equal(c.t, expectedID, key.ID, "%+v", options)
	}
	found, err := c.sdk.FindKey(c.ctx, client.Ed25519, label)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedID, found.ID)
}

// The cluster has 2 home groups and a later group, so the routes of the two names differ in every way.
func TestLabelAndRequestIDNameOneKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 2 * seat.Count})
	c.addGroup()
	_, owner := generateOwner(t)
	var ids []string
	createKey := func(scheme client.Scheme, requestID, label string) {
		key, err := c.sdk.CreateKey(c.ctx, scheme, client.CreateOptions{RequestID: requestID, Label: label})
		require.NoError(t, err)
		require.NotContains(t, ids, key.ID)
		ids = append(ids, key.ID)
	}
	for index := range 12 {
		earlier, later := fmt.Sprint("earlier-", index), fmt.Sprint("later-", index)
		createKey(client.Ed25519, earlier, "")
		c.requireCreationConflict(client.Ed25519, 1, client.CreateOptions{RequestID: earlier, Label: "label-of-" + earlier, Owner: owner, OwnerType: client.OwnerP256})
		c.requireLabelled(earlier, ids[len(ids)-1])
		createKey(client.Ed25519, later, "label-of-"+later)
		c.requireLabelled(later, ids[len(ids)-1])

		// The request ID names no key of a second label or scheme, and its conflict leaves those labels unused.
		c.requireCreationConflict(client.Ed25519, 1, client.CreateOptions{RequestID: earlier, Label: "second-" + earlier})
		c.requireCreationConflict(client.BIP340, 1, client.CreateOptions{RequestID: earlier, Label: "label-of-" + earlier})
		createKey(client.Ed25519, "second-"+earlier, "second-"+earlier)
		createKey(client.BIP340, "bip340-"+earlier, "label-of-"+earlier)
		c.requireLabelled(earlier, ids[len(ids)-4])
	}
	require.Len(t, countKeysByGroup(t, ids), 3)
	c.waitForKeyCount(len(ids))
}
