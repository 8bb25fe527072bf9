package test

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// deriveImport returns a key of each scheme in turn, and its public key by another library.
func deriveImport(index int) (input client.ImportInput, publicKey []byte) {
	secret, scheme := sha256.Sum256(fmt.Append(nil, "imported-", index)), keyid.Schemes[index%len(keyid.Schemes)]
	if _, point := btcec.PrivKeyFromBytes(secret[:]); scheme == client.Ed25519 {
		publicKey = ed25519.NewKeyFromSeed(secret[:])[ed25519.SeedSize:]
	} else {
		publicKey = scheme.FormatPublicKey(point.SerializeCompressed())
	}
	return client.ImportInput{Scheme: scheme, PrivateKey: hex.EncodeToString(secret[:]), Label: fmt.Sprint("user-", index)}, publicKey
}

func (c *cluster) writeImportFile(count int) string {
	var text bytes.Buffer
	for index := range count {
		input, _ := deriveImport(index)
		fmt.Fprintf(&text, `{"scheme": %q, "private_key": %q, "label": %q}`+"\n", input.Scheme, input.PrivateKey, input.Label)
	}
	path := filepath.Join(c.t.TempDir(), "keys.jsonl")
	require.NoError(c.t, os.WriteFile(path, text.Bytes(), 0o600))
	return path
}

func TestImportContinuesAfterKillsOfTheImporterAndOfAMember(t *testing.T) {
	const keyCount = 3200
	c := startCluster(t, localcluster.Options{Settings: topology.Settings{ShardSize: 256}})
	arguments := []string{"key", "import", "--file", c.writeImportFile(keyCount), "--json", "--profile", c.GetProfilePath()}
	first := exec.CommandContext(c.ctx, executable, arguments...)
	var stdout, stderr strings.Builder
	first.Stderr = &stderr
	output, err := first.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, first.Start())
	firstLine, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		require.NoError(t, fmt.Errorf("no key was printed: %w; %w: %s", err, first.Wait(), &stderr))
	}
	require.NoError(t, first.Process.Kill())
	require.Error(t, first.Wait())

	stderr.Reset()
	second := exec.CommandContext(c.ctx, executable, arguments...)
	second.Stdout, second.Stderr = &stdout, &stderr
	require.NoError(t, second.Start())
	leader := c.listNodesFromLeader()[0]
	c.applyFault(history.ActionKill, leader)
	c.applyFault(history.ActionStart, leader)
	if err := second.Wait(); err != nil {
		require.NoError(t, fmt.Errorf("%w: %s", err, &stderr))
	}

	lines := strings.SplitAfter(strings.TrimSuffix(stdout.String(), "\n"), "\n")
	require.Len(t, lines, keyCount)
	require.Equal(t, firstLine[:strings.Index(firstLine, "epoch")], lines[0][:strings.Index(lines[0], "epoch")])
	var sample []client.Key
	for index, line := range lines {
		var printed struct {
			KeyID     string `json:"key_id"`
			PublicKey string `json:"public_key"`
		}
		input, publicKey := deriveImport(index)
		require.NoError(t, json.Unmarshal([]byte(line), &printed))
		require.Equal(t, hex.EncodeToString(publicKey), printed.PublicKey, "line %d", index+1)
		if index%533 == 0 {
			sample = append(sample, client.Key{ID: printed.KeyID, Scheme: input.Scheme, PublicKey: publicKey})
		}
	}
	listed, _, err := c.runCommand("key", "list")
	require.NoError(t, err)
	require.Equal(t, keyCount, strings.Count(listed, "\n"))
	c.requireSignatures(sample)
	for _, node := range allNodes {
		require.NotContains(t, c.readLog(node), hex.EncodeToString(new(sha256.Sum256([]byte("imported-0")))[:]))
	}
}

func TestImportNeedsItsRoleAndTakesNoUsedLabel(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 14})
	importer, backend := c.openClientWithRoles("importer", "import"), c.openClientWithRoles("backend", "create,sign,read,operate")
	input, publicKey := deriveImport(2)
	input.ChainCode = bytes.Repeat([]byte{7}, 32)
	_, err := backend.ImportKey(c.ctx, input)
	require.Equal(t, client.CodePermissionDenied, client.GetErrorCode(err), err)
	_, err = importer.CreateKey(c.ctx, input.Scheme, client.CreateOptions{Label: input.Label})
	require.Equal(t, client.CodePermissionDenied, client.GetErrorCode(err), err)
	key, err := importer.ImportKey(c.ctx, input)
	require.NoError(t, err)
	require.Equal(t, publicKey, key.PublicKey)

	// The sign-up of an imported user returns that key.
	signedUp, err := backend.CreateKey(c.ctx, input.Scheme, client.CreateOptions{Label: input.Label})
	require.NoError(t, err)
	require.Equal(t, [2]any{key.ID, true}, [2]any{signedUp.ID, signedUp.IsImported})
	_, err = backend.CreateKey(c.ctx, input.Scheme, client.CreateOptions{Label: "created"})
	require.NoError(t, err)
	other, _ := deriveImport(5)
	for name, change := range map[string]func(*client.ImportInput){
		"key":        func(changed *client.ImportInput) { changed.PrivateKey = other.PrivateKey },
		"chain code": func(changed *client.ImportInput) { changed.ChainCode = nil },
		"label":      func(changed *client.ImportInput) { changed.Label = "created" },
		"owner": func(changed *client.ImportInput) {
			changed.Owner, changed.OwnerType = ed25519.NewKeyFromSeed(input.ChainCode)[ed25519.SeedSize:], client.OwnerEd25519
		},
	} {
		changed := input
		change(&changed)
		_, err = importer.ImportKey(c.ctx, changed)
		require.Equal(t, client.CodeConflict, client.GetErrorCode(err), "%s: %v", name, err)
	}

	// A complete group takes the keys of one that lacks a member.
	for group := range 2 {
		absent := 7*group + 3
		c.applyFault(history.ActionKill, absent)
		var imports []*client.Import
		for index := range 6 {
			input, _ := deriveImport(10 + 6*group + index)
			parsed, err := client.ParseImport(input)
			require.NoError(t, err)
			imports = append(imports, parsed)
		}
		results, err := importer.ImportKeys(c.ctx, imports, client.ImportOptions{})
		require.NoError(t, err)
		for _, result := range results {
			require.NoError(t, result.Err)
			require.EqualValues(t, 1-group, c.parseKeyID(*result.Key).Group)
			c.requireSignatures([]client.Key{*result.Key})
		}
		c.applyFault(history.ActionStart, absent)
		c.waitForState(client.NodeCurrent, absent)
	}
}
