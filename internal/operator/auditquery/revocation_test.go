package auditquery_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

func TestMissedRevocationIsAGapWithoutApprovers(t *testing.T) {
	directory := t.TempDir()
	f := newModelFleet(t, 0, directory)
	witness, absent := f.nodes[0], f.nodes[2]
	addDocument := func(next *topology.Signed, nodes ...*modelNode) {
		f.documents = append(f.documents, next)
		for _, n := range nodes {
			f.updateNode(n)
		}
	}
	approveChange := func(change func(*topology.Topology)) *topology.Signed {
		return ordertest.ApproveChange(t, f.documents[len(f.documents)-1], change, deriveOperatorKeys("alice", "bob")...)
	}
	addCredential := func(next *topology.Topology) {
		next.Credentials = append(next.Credentials, topology.Credential{ID: "client", Roles: topology.AllRoles, AddedVersion: next.Version})
	}
	// The removal of an earlier credential with that ID must not explain the revocation.
	addDocument(approveChange(addCredential), witness, absent)
	addDocument(approveChange(func(next *topology.Topology) { next.RemoveCredentials("client") }), witness, absent)
	addDocument(approveChange(addCredential), witness, absent)
	revoked, err := f.documents[len(f.documents)-1].RevokeCredential("client", deriveOperatorKeys("carol")[0])
	require.NoError(t, err)
	addDocument(revoked, witness)
	addDocument(approveChange(func(*topology.Topology) {}), witness, absent)
	for _, n := range f.nodes {
		n.log.Close()
	}

	expected := []string{"credentials.client true [alice bob]", "credentials.client false [alice bob]", "credentials.client true [alice bob]"}
	actual, summaries, gaps := queryChanges(t, absent.directory)
	require.Equal(t, expected, actual)
	require.Len(t, summaries, 1)
	require.Contains(t, strings.Join(gaps, "\n"), "no file has the order that changed credentials.client")

	actual, summaries, gaps = queryChanges(t, directory)
	require.Equal(t, append(expected, "credentials.client false [carol]"), actual)
	require.Empty(t, summaries)
	require.Empty(t, gaps)
}

// queryOrderLines is queryChanges for one directory per element of nodes, each with the arguments of formatOrderLines.
func queryOrderLines(t *testing.T, nodes ...[]string) (actual, summaries, gaps []string) {
	directory := t.TempDir()
	for node, orders := range nodes {
		path := filepath.Join(directory, string(rune('0'+node)), "audit.jsonl")
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(formatOrderLines(node, orders...)), 0o600))
	}
	return queryChanges(t, directory)
}

// A version of release 82e9f125 does not name the revocations that it covers, and the second node adopts one after its upgrade.
func TestRevocationInAFileOfAnEarlierReleaseKeepsItsApprover(t *testing.T) {
	const removal = ` credentials.client {"id":"client","added_version":1} null `
	actual, _, _ := queryOrderLines(t,
		[]string{"1 1 2" + removal + "carol", "2 2 3 settings.shard_size 1 2 alice"},
		[]string{"3 1 3" + removal + "alice revocation", "3 1 3 settings.shard_size 1 2 alice version"})
	require.Equal(t, []string{"credentials.client false [carol]", "settings.shard_size 2 [alice]"}, actual)
}
