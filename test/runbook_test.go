package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

// readRunbookSpans returns the code spans in the text that the first group of pattern matches.
func readRunbookSpans(t *testing.T, pattern string) (spans []string) {
	page, err := os.ReadFile(filepath.Join("..", "docs", "runbook.md"))
	require.NoError(t, err)
	match := regexp.MustCompile(pattern).FindStringSubmatch(string(page))
	require.NotNil(t, match, "docs/runbook.md has no text that matches %s", pattern)
	for _, span := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(match[1], -1) {
		spans = append(spans, span[1])
	}
	return spans
}

// listRunbookCommands returns the arguments of each dilmun command under a heading, for group 0.
func listRunbookCommands(t *testing.T, heading string) (commands [][]string) {
	for _, span := range readRunbookSpans(t, `(?s)### `+heading+`\n(.*?)\n##`) {
		if arguments, isCommand := strings.CutPrefix(span, "dilmun "); isCommand {
			commands = append(commands, strings.Fields(strings.ReplaceAll(arguments, "--group G", "--group 0")))
		}
	}
	return commands
}

func TestRunbookDiscardsTheLogOfABranch(t *testing.T) {
	const node = 6
	c, keys := startClusterWithSignedKeys(t)
	c.applyFault(history.ActionKill, allNodes...)
	for _, name := range readRunbookSpans(t, `since the fork, remove (.*?) on its nodes`) {
		require.NoError(t, os.Remove(filepath.Join(c.GetDataDirectory(node), name)))
	}
	// Without a peer, the node has only what its disk has kept.
	c.applyFault(history.ActionStart, node)
	c.waitForStatus([]int{node}, func(status *client.NodeStatus) error {
		require.Equal(t, client.NodeRejoining, status.State)
		require.False(t, status.Recovery.HasLog)
		require.Zero(t, status.Recovery.Snapshot.Index)
		return nil
	})
	c.applyFault(history.ActionStart, listOtherNodes(node)...)
	c.waitForRecovery()
	c.forceSigners(keys, 0, 1, 2, node)
}

func TestRunbookRecoversFromTheSnapshotsAndNoNodeIsReadyDuringTheHold(t *testing.T) {
	c, keys := startClusterWithSignedKeys(t)
	commands := listRunbookCommands(t, "Recover from the snapshots")
	require.Len(t, commands, 2)
	c.applyFault(history.ActionKill, allNodes...)
	for _, node := range allNodes {
		c.removeLogCopy(node)
		require.NoError(t, os.Remove(filepath.Join(c.GetDataDirectory(node), "log.db")))
	}
	c.applyFault(history.ActionStart, allNodes...)
	for _, node := range allNodes {
		c.waitForRemedy(node, "`dilmun "+strings.Join(commands[0], " ")+"`")
	}
	c.requireCommand(nil, commands[0]...)
	c.waitForRecovery()
	for _, node := range allNodes {
		statusCode, body := c.fetchAdminPage(node, "/readyz")
		require.Equal(t, http.StatusServiceUnavailable, statusCode, body)
		require.Contains(t, body, "resume-signing")
	}
	c.waitUntil(func() error {
		_, stderr, err := c.runCommand("fleet", "wait", "--timeout", "1ms")
		require.Error(t, err)
		if strings.Contains(stderr, "resume-signing") {
			return nil
		}
		return err
	})

	c.requireCommand(nil, commands[1]...)
	c.requireCommand(nil, "fleet", "wait", "--all")
	c.requireSignatures(keys)
	c.waitUntil(func() error {
		if statusCode, body := c.fetchAdminPage(0, "/readyz"); statusCode != http.StatusOK {
			return fmt.Errorf("/readyz has the status %d: %s", statusCode, body)
		}
		return nil
	})
}
