package test

import (
	"crypto"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestAuditQueryNamesWhoSignedWithAKey(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	firstOwner, secondOwner, sessionKey := exchangetest.DeriveKey("owner", 0), exchangetest.DeriveKey("owner", 1), exchangetest.DeriveKey("session", 0)
	formatPublicKey := func(key ed25519.PrivateKey) string { return hex.EncodeToString(key[ed25519.SeedSize:]) }
	owners, err := client.OwnerSet{Owners: [][]byte{firstOwner[ed25519.SeedSize:], secondOwner[ed25519.SeedSize:]}}.Encode()
	require.NoError(t, err)
	// signWithOptions repeats a refused request of a scheme outside schemes, and the members may have signed both.
	key, err := c.sdk.CreateKey(c.ctx, schemes[len(schemes)-1], client.CreateOptions{Label: "alice", Owner: owners})
	require.NoError(t, err)
	certificate, err := c.sdk.Delegate(c.ctx, key.ID, secondOwner, sessionKey[ed25519.SeedSize:], time.Now().Add(time.Hour))
	require.NoError(t, err)
	session, err := client.NewSessionSigner(certificate, sessionKey)
	require.NoError(t, err)
	// The signers have cached the certificate at its second use.
	for _, signer := range []crypto.Signer{firstOwner, session, session} {
		_, err = c.signWithOptions(c.sdk, *key, client.SignOptions{Owner: signer})
		require.NoError(t, err)
	}

	delegated := "sign  " + formatPublicKey(secondOwner) + " " + formatPublicKey(sessionKey)
	expected := []string{fmt.Sprintf("create_keys alice %x ", owners), "sign  " + formatPublicKey(firstOwner) + " ", delegated, delegated}
	arguments := []string{"audit", "query", "--key", key.ID, "--from", "2020-01-01"}
	for _, node := range allNodes {
		arguments = append(arguments, filepath.Dir(c.getAuditPath(node)))
	}
	c.waitUntil(func() error {
		output, gaps, err := c.runCommand(arguments...)
		var actual []string
		for line := range strings.Lines(output) {
			var event struct {
				Event, Label, Owner, Outcome string
				SessionKey                   string `json:"session_key"`
				Nodes                        []int
			}
			require.NoError(t, json.Unmarshal([]byte(line), &event))
			if event.Event != "sign" || event.Outcome == "signed" && len(event.Nodes) >= 4 {
				actual = append(actual, strings.Join([]string{event.Event, event.Label, event.Owner, event.SessionKey}, " "))
			}
		}
		if err != nil || gaps != "" || !slices.Equal(actual, expected) {
			return fmt.Errorf("the query gave %w, %q and %q, expected %q", err, gaps, output, expected)
		}
		return nil
	})
}
