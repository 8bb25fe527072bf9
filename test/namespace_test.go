package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// openClientInNamespaces adds a credential with every role for keys, and returns its client and the path of its profile.
func (c *cluster) openClientInNamespaces(credentialID, namespaces string) (*client.Client, string) {
	directory := filepath.Join(c.t.TempDir(), credentialID)
	c.requireCommand(nil, "credential", "add", credentialID, "--role", "create,sign,read,operate,import", "--namespace", namespaces, "--out", directory)
	profile, err := client.LoadProfile(filepath.Join(directory, "profile.json"))
	require.NoError(c.t, err)
	sdk, err := client.New(c.ctx, profile, client.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(sdk.Close)
	return sdk, filepath.Join(directory, "profile.json")
}

func (c *cluster) listKeyIDs(sdk *client.Client) (ids []string) {
	for options := (client.ListOptions{PageSize: 1}); ; {
		page, err := sdk.ListKeys(c.ctx, options)
		require.NoError(c.t, err)
		for _, key := range page.Keys {
			ids = append(ids, key.ID)
		}
		if options.PageToken = page.NextPageToken; page.NextPageToken == "" {
			return ids
		}
	}
}

func getError[Result any](_ Result, err error) error { return err }

func TestCredentialReachesNoKeyOfAnotherNamespace(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	payer, payerProfile := c.openClientInNamespaces("payer", "fees")
	operations, _ := c.openClientInNamespaces("operations", "fees,default")
	keys := map[string]*client.Key{}
	for name, sdk := range map[string]*client.Client{"": c.sdk, "treasury": c.sdk.WithNamespace("treasury"), "fees": payer} {
		key, err := sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: "main", RequestID: "request-" + name})
		require.NoError(t, err)
		require.Equal(t, name, key.Namespace)
		found, err := sdk.FindKey(c.ctx, client.Ed25519, "main")
		require.NoError(t, err)
		require.Equal(t, key.ID, found.ID)
		keys[name] = key
	}
	input, _ := deriveImport(0)
	// A line without a namespace is in the credential's only one.
	file, line := filepath.Join(t.TempDir(), "keys.jsonl"), fmt.Sprintf(`{"scheme": %q, "private_key": %q, "label": "twice"`, input.Scheme, input.PrivateKey)
	require.NoError(t, os.WriteFile(file, []byte(line+"}\n"+line+`, "namespace": "fees"}`), 0o600))
	_, stderr, _ := c.runCommand("key", "import", "--file", file, "--profile", payerProfile)
	require.Contains(t, stderr, "line 2: line 1 has the same scheme and label")
	imported, err := payer.ImportKey(c.ctx, input)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{keys["fees"].ID, imported.ID}, c.listKeyIDs(payer))
	require.ElementsMatch(t, []string{keys["fees"].ID, imported.ID, keys[""].ID}, c.listKeyIDs(operations))
	require.Equal(t, []string{keys[""].ID}, c.listKeyIDs(c.sdk.WithNamespace("default")))
	require.Len(t, c.listKeyIDs(c.sdk), 4)
	require.NoError(t, getError(c.signAndVerify(payer, *keys["fees"])))
	require.NoError(t, getError(c.signAndVerify(operations, *keys[""])))

	// A request ID gives no key to another namespace, nor a label there to its key.
	for _, label := range []string{"", "second"} {
		_, err = c.sdk.WithNamespace("fees").CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: label, RequestID: "request-treasury"})
		require.Equal(t, client.CodeConflict, client.GetErrorCode(err), err)
	}
	require.Equal(t, client.CodeInvalidArgument, client.GetErrorCode(getError(c.sdk.WithNamespace("").FindKey(c.ctx, client.Ed25519, "main"))))

	owner, agent := exchangetest.DeriveKey("owner", 0), payer.NewAgent(1)
	for name, id := range map[string]string{"default": keys[""].ID, "treasury": keys["treasury"].ID} {
		named := payer.WithNamespace(name)
		for call, err := range map[string]error{
			"Sign":             getError(payer.Sign(c.ctx, id, nil, client.SignOptions{})),
			"Sign by a member": getError(payer.WithNode(2).Sign(c.ctx, id, nil, client.SignOptions{})),
			"GetKey":           getError(payer.GetKey(c.ctx, id)),
			"RefreshKey":       getError(payer.RefreshKey(c.ctx, id)),
			"DisableKey":       getError(payer.DisableKey(c.ctx, id)),
			"EnableKey":        getError(payer.EnableKey(c.ctx, id)),
			"ScheduleDeletion": getError(payer.ScheduleDeletion(c.ctx, id, time.Hour, nil)),
			"CancelDeletion":   getError(payer.CancelDeletion(c.ctx, id)),
			"SetOwner":         getError(payer.SetOwner(c.ctx, id, owner, nil)),
			"StartRecovery":    getError(payer.StartRecovery(c.ctx, id, owner, owner)),
			"CancelRecovery":   getError(payer.CancelRecovery(c.ctx, id, owner)),
			"RevokeSessions":   getError(payer.RevokeSessions(c.ctx, id, owner)),
			"CreateKey":        getError(named.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Label: "main"})),
			"FindKey":          getError(named.FindKey(c.ctx, client.Ed25519, "main")),
			"ListKeys":         getError(named.ListKeys(c.ctx, client.ListOptions{})),
			"ImportKey":        getError(named.ImportKey(c.ctx, input)),
			"agent's FindKey":  getError(agent.FindKey(c.ctx, &dilmunv1.FindKeyRequest{Scheme: "ed25519", Label: "main", Namespace: name})),
			"agent's ReadKey":  getError(agent.ReadKey(c.ctx, &dilmunv1.GetKeyRequest{KeyId: id})),
			"GetNodeStatus":    getError(payer.GetNodeStatus(c.ctx, 0)),
		} {
			require.Equal(t, client.CodePermissionDenied, client.GetErrorCode(err), "%s in %s: %v", call, name, err)
			require.ErrorContains(t, err, "the namespaces [fees]", call)
		}
	}
	c.requireSignatures([]client.Key{*keys[""], *keys["treasury"]})

	var printed struct {
		KeyID     string `json:"key_id"`
		Namespace string
	}
	c.requireCommand(&printed, "key", "find", "--scheme", "ed25519", "--label", "main", "--profile", payerProfile)
	require.Equal(t, [2]string{keys["fees"].ID, "fees"}, [2]string{printed.KeyID, printed.Namespace})
	for _, command := range [][]string{{"key", "list"}, {"key", "create", "--scheme", "ed25519", "--label", "main"}} {
		c.requireCommand(&printed, append(command, "--namespace", "treasury")...)
		require.Equal(t, keys["treasury"].ID, printed.KeyID)
	}
	for _, namespaces := range []string{",", "Fees", "fees,fees"} {
		_, stderr, err := c.runCommand("credential", "add", "mistaken", "--role", "sign", "--namespace", namespaces, "--out", filepath.Join(t.TempDir(), "out"))
		require.Error(t, err)
		require.Contains(t, stderr, "namespace")
	}
}
