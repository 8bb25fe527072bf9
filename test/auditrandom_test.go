package test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

var auditSeed = flag.Uint64("audit-seed", 1, "the seed of TestAuditQueryHasEachChangeOfARandomRun")

// describeAuditedChanges returns the creations, the credentials and the declarations in the output of audit query.
func describeAuditedChanges(t *testing.T, output string) (changes []string) {
	for text := range strings.Lines(output) {
		var line struct {
			topology.Change
			Event string
			KeyID string `json:"key_id"`
		}
		require.NoError(t, json.Unmarshal([]byte(text), &line))
		if line.Event == "create_keys" {
			changes = append(changes, line.KeyID)
		} else if line.IsSummary {
			changes = append(changes, text)
		} else if strings.HasPrefix(line.Field, "credentials.") || strings.HasSuffix(line.Field, ".lost") {
			changes = append(changes, fmt.Sprint(line.Field, " ", line.New != nil))
		}
	}
	return changes
}

// Node 0 runs throughout, and the orders for a seat concern the stopped node 6.
func TestAuditQueryHasEachChangeOfARandomRun(t *testing.T) {
	const roundCount, changeCount = 3, 4
	c, random := startCluster(t, localcluster.Options{}), rand.New(rand.NewPCG(*auditSeed, 0))
	c.applyFault(history.ActionKill, 6)
	var expected []string
	var isLost, hasCredential bool
	makeChange := func() {
		switch random.IntN(5) {
		case 0:
			key, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{})
			require.NoError(t, err)
			expected = append(expected, key.ID)
		case 1, 2:
			if hasCredential = !hasCredential; hasCredential {
				c.requireCommand(nil, "credential", "add", "wallet", "--role", "sign", "--out", filepath.Join(t.TempDir(), "wallet"))
			} else {
				c.requireCommand(nil, "credential", "revoke", "wallet")
			}
			expected = append(expected, fmt.Sprint("credentials.wallet ", hasCredential))
		default:
			if isLost = !isLost; isLost {
				c.waitUntil(func() error { _, _, err := c.runCommand("node", "declare-lost", "6"); return err })
			} else {
				c.requireCommand(nil, "node", "readmit", "6")
			}
			expected = append(expected, fmt.Sprint("nodes.6.lost ", isLost))
		}
		// An order needs only 4 members, and a node that gets two at once records no first one.
		c.waitForAuditedChanges(expected, c.GetDataDirectory(0))
	}
	for round := range roundCount {
		node := 1 + random.IntN(5)
		c.applyFault(history.ActionKill, node)
		if round == 1 {
			c.applyFault(history.ActionWipeDisk, node)
		}
		for range changeCount {
			makeChange()
		}
		c.applyFault(history.ActionStart, node)
		c.waitForState(client.NodeCurrent, node)
	}
	var directories []string
	for _, node := range listOtherNodes(6) {
		require.NoError(t, c.StopNode(c.ctx, node))
		directories = append(directories, c.GetDataDirectory(node))
	}
	output, gaps, err := c.runCommand(append([]string{"audit", "query"}, directories...)...)
	require.NoError(t, err)
	require.Equal(t, expected, describeAuditedChanges(t, output))
	require.NotContains(t, gaps, "no file has the order")
}

func (c *cluster) waitForAuditedChanges(expected []string, directory string) {
	c.t.Helper()
	c.waitUntil(func() error {
		output, _, err := c.runCommand("audit", "query", directory)
		if actual := describeAuditedChanges(c.t, output); err == nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("%s has the changes %q, expected %q", directory, actual, expected)
		}
		return err
	})
}
