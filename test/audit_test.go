package test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/node/audit"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func (c *cluster) fetchAdminPage(node int, path string) (statusCode int, body string) {
	c.t.Helper()
	response, err := http.Get("http://" + c.GetAddresses(node).Metrics + path)
	require.NoError(c.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(data)
}

func (c *cluster) getAuditPath(node int) string {
	return filepath.Join(c.GetDataDirectory(node), "audit", audit.FileName)
}

// waitForAuditLines waits until the lines in which field has value are expected. A line is its fields, joined by spaces.
func (c *cluster) waitForAuditLines(node int, field, value string, fields []string, expected ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		data, _ := os.ReadFile(c.getAuditPath(node)) // The file appears with its first record.
		var actual []string
		for line := range bytes.Lines(data) {
			var record map[string]any
			if err := json.Unmarshal(line, &record); err != nil {
				return err
			}
			var values []string
			for _, name := range fields {
				if record[name] != nil {
					values = append(values, fmt.Sprint(record[name]))
				}
			}
			if record[field] == value {
				actual = append(actual, strings.Join(values, " "))
			}
		}
		// A hedged request can appear twice.
		if field == "request_id" {
			actual = slices.Compact(actual)
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("node %d has the audit lines %q, expected %q", node, actual, expected)
		}
		return nil
	})
}

func TestEveryMemberAuditsChangesAndOrders(t *testing.T) {
	const absentNode, restartedNode = 6, 0
	c := startCluster(t, localcluster.Options{})
	c.applyFault(history.ActionKill, absentNode)
	requireKey := func(key *client.Key, err error) *client.Key {
		t.Helper()
		require.NoError(t, err)
		return key
	}
	ownerPublicKey, ownerKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	owner, err := client.EncodeOwner(ownerPublicKey)
	require.NoError(t, err)
	id := requireKey(c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{RequestID: "first"})).ID
	requireKey(c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{RequestID: "first"}))
	requireKey(c.sdk.DisableKey(c.ctx, id))
	requireKey(c.sdk.EnableKey(c.ctx, id))
	requireKey(c.sdk.SetOwner(c.ctx, id, ownerKey, nil))
	requireKey(c.sdk.ScheduleDeletion(c.ctx, id, time.Hour, ownerKey))
	_, err = c.sdk.EnableKey(c.ctx, id)
	require.Equal(t, client.CodeConflict, client.GetErrorCode(err))
	c.requireCommand(nil, "credential", "add", "wallet", "--role", "sign", "--out", filepath.Join(t.TempDir(), "wallet"))
	c.requireCommand(nil, "credential", "revoke", "wallet")
	// The restarted node replays these entries, and must not record them again.
	require.NoError(t, c.StopNode(c.ctx, restartedNode))
	c.applyFault(history.ActionStart, restartedNode)
	requireKey(c.sdk.CancelDeletion(c.ctx, id))
	c.applyFault(history.ActionStart, absentNode)

	suffix := " " + hex.EncodeToString(owner)
	for _, node := range allNodes {
		c.waitForAuditLines(node, "key_id", id, []string{"event", "state", "owner"},
			"create_keys enabled", "disable_key disabled", "enable_key enabled", "set_owner enabled"+suffix,
			"schedule_deletion pending_deletion"+suffix, "cancel_deletion disabled"+suffix)
		c.waitForAuditLines(node, "request_id", "first", []string{"key_id"}, id)
		// The absent node may skip the version that has the credential.
		if node != absentNode {
			c.waitForAuditLines(node, "field", "credentials.wallet", []string{"event", "topology_version"}, "change_topology 2", "change_topology 3")
		}
	}
}

func TestAuditLogMarksTheChangesThatARejoinSkips(t *testing.T) {
	const node = 0
	c := startCluster(t, localcluster.Options{})
	c.createKeys(1)
	c.applyFault(history.ActionKill, node)
	c.applyFault(history.ActionWipeDisk, node)
	c.applyFault(history.ActionStart, node)
	c.waitForAuditLines(node, "event", "skip_changes", []string{"node", "cause"}, "0 rejoin")
}

func TestChangesSurviveACrashWhileTheAuditDiskFails(t *testing.T) {
	const node = 0
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForAuditLines(node, "key_id", keys[0].ID, []string{"event"}, "create_keys")
	// No file can be written while a directory has its name.
	path := c.getAuditPath(node)
	require.NoError(t, os.Rename(path, path+".saved"))
	require.NoError(t, os.Mkdir(path, 0o700))
	_, err := c.sdk.DisableKey(c.ctx, keys[0].ID)
	require.NoError(t, err)
	c.requireCommand(nil, "credential", "add", "wallet", "--role", "sign", "--out", filepath.Join(t.TempDir(), "wallet"))
	c.requireCommand(nil, "credential", "revoke", "wallet")
	c.waitForLog(node, "cannot write the audit log")
	c.refreshKeys(keys[1:], 3)
	c.waitForEpochs(keys, node)
	c.applyFault(history.ActionKill, node)
	require.NoError(t, os.Remove(path))
	c.applyFault(history.ActionStart, node)
	c.waitForAuditLines(node, "event", "disable_key", []string{"key_id"}, keys[0].ID)
	c.waitForAuditLines(node, "field", "credentials.wallet", []string{"topology_version"}, "2", "3")
}

func TestAuditLogSurvivesRemovalRotationAndSIGHUP(t *testing.T) {
	const node = 0
	c := startCluster(t, localcluster.Options{})
	key, err := c.sdk.CreateKey(c.ctx, client.BIP340, client.CreateOptions{})
	require.NoError(t, err)
	c.waitForEpochs([]client.Key{*key}, allNodes...)
	c.applyFault(history.ActionKill, 4, 5, 6)
	pid, err := c.GetPID(node)
	require.NoError(t, err)
	path := c.getAuditPath(node)
	for _, step := range []struct {
		name  string
		apply func() error
	}{
		{"unchanged", func() error { return nil }},
		{"removed", func() error { return os.Remove(path) }},
		{"truncated", func() error { return os.Truncate(path, 0) }},
		{"renamed", func() error { return os.Rename(path, path+".1") }},
		{"directory-removed", func() error { return os.RemoveAll(filepath.Dir(path)) }},
		{"signalled", func() error { return syscall.Kill(pid, syscall.SIGHUP) }},
	} {
		require.NoError(t, step.apply())
		c.waitUntil(func() error {
			_, err := c.signWithOptions(c.sdk, *key, client.SignOptions{RequestID: step.name})
			return err
		})
		c.waitForAuditLines(node, "request_id", step.name, []string{"event", "key_id"}, "sign "+key.ID)
	}
	derivation := client.Derivation{Path: []uint32{0, 5}, Taproot: true, MerkleRoot: bytes.Repeat([]byte{0xab}, 32)}
	_, err = c.sdk.Sign(c.ctx, key.ID, make([]byte, 32), client.SignOptions{Derivation: derivation, RequestID: "derived"})
	require.NoError(t, err)
	c.waitForAuditLines(node, "request_id", "derived", []string{"path", "taproot", "merkle_root"}, "0/5 true "+strings.Repeat("ab", 32))
	c.waitForLog(node, "received SIGHUP; the node keeps running, and has reopened the audit log")
	c.waitForLog(node, "the audit file was removed or renamed")
	_, metrics := c.fetchAdminPage(node, "/metrics")
	require.Regexp(t, `dilmun_audit_dropped_records_total\{.*\} 0`, metrics)
}
