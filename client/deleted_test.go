package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
)

func TestDeletedKeyIsNeitherCreatedAgainNorGivesAnAddress(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	for expected, options := range map[string]client.CreateOptions{"use a new label": {RequestID: "r", Label: "user-1"}, "use a new request ID": {RequestID: "user-1"}} {
		key, err := sdk.CreateKey(t.Context(), client.BIP340, options)
		require.NoError(t, err)
		_, err = sdk.ScheduleDeletion(t.Context(), key.ID, time.Hour, nil)
		require.NoError(t, err)
		_, err = sdk.CreateKey(t.Context(), client.BIP340, options)
		requireCode(t, client.CodeKeyDisabled, err)

		cluster.Groups[0].CompleteDeletions()
		_, err = sdk.CreateKey(t.Context(), client.BIP340, options)
		requireCode(t, client.CodeKeyDeleted, err)
		require.ErrorContains(t, err, expected)
		require.True(t, client.IsRejected(err))
		key, err = sdk.GetKey(t.Context(), key.ID)
		require.NoError(t, err)
		_, err = key.DeriveAddresses(client.AddressOptions{})
		requireCode(t, client.CodeKeyDeleted, err)
		_, err = sdk.NewSigner(key, client.SignOptions{})
		requireCode(t, client.CodeKeyDeleted, err)
		_, err = key.FormatXpub(nil)
		requireCode(t, client.CodeKeyDeleted, err)
	}
}
