package auditquery_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/node/audit"
	"github.com/dilmun-keyvault/dilmun/internal/operator/auditquery"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

var operatorNames = []string{"alice", "bob", "carol"}

// modelNode is a real audit log, with the calls that a member makes.
type modelNode struct {
	number    int
	directory string
	// log is nil while the node is stopped.
	log *audit.Log
	// documentIndex is that of the document on its disk, and appliedCount counts its group's entries. That is negative without a log.
	documentIndex, appliedCount int
}

// modelFleet has 2 groups, of which 3 members each write files.
type modelFleet struct {
	t         *testing.T
	random    *rand.Rand
	documents []*topology.Signed
	nodes     []*modelNode
	entries   [2][]keyid.ID
	// expected describes each order and change.
	expected []string
}

func deriveOperatorKeys(names ...string) (keys []ed25519.PrivateKey) {
	for _, name := range names {
		keys = append(keys, exchangetest.DeriveKey(name, 0))
	}
	return keys
}

func newModelFleet(t *testing.T, seed uint64, directory string) *modelFleet {
	first := &topology.Topology{ClusterID: "cluster", Version: 1, SchemaVersion: topology.SchemaVersion, Settings: topology.NewSettings(), Groups: make([]topology.Group, 2)}
	for node := range first.GetNodeCount() {
		*first.GetMember(node) = topology.Member{PeerAddress: "peer.invalid:1", APIAddress: "api.invalid:1"}
	}
	signed, err := topology.Sign(first, deriveOperatorKeys("single")[0])
	require.NoError(t, err)
	signed = ordertest.ApproveChange(t, signed, func(next *topology.Topology) {
		next.Operators.Threshold = 2
		for i, key := range deriveOperatorKeys(operatorNames...) {
			next.Operators.Members = append(next.Operators.Members, topology.Operator{Name: operatorNames[i], PublicKey: roster.GetPublicKey(key)})
		}
	}, deriveOperatorKeys("single", "alice", "bob")...)
	f := &modelFleet{t: t, random: rand.New(rand.NewPCG(seed, 0)), documents: []*topology.Signed{signed}}
	for _, number := range []int{0, 7, 1, 2, 8, 9} {
		f.nodes = append(f.nodes, &modelNode{number: number, directory: filepath.Join(directory, fmt.Sprint(number))})
		f.startNode(f.nodes[len(f.nodes)-1])
	}
	return f
}

func (f *modelFleet) selectDocument(n *modelNode, index int) *topology.Signed {
	group, _ := topology.LocateNode(n.number)
	signed, err := f.documents[index].SelectGroup(group)
	require.NoError(f.t, err)
	return signed
}

func (f *modelFleet) startNode(n *modelNode) {
	n.log = audit.Open(audit.Config{Directory: n.directory, Node: n.number, Logger: slog.New(slog.DiscardHandler), Topology: f.documents[0].Topology})
	store, err := memkv.Open(memfs.New(1), "/log.db")
	require.NoError(f.t, err)
	_, err = n.log.WrapStore(store)
	require.NoError(f.t, err)
	n.log.AppendTopology(f.selectDocument(n, n.documentIndex))
	// The first peer that answers may lag too.
	n.documentIndex += f.random.IntN(len(f.documents) - n.documentIndex)
	n.log.AppendTopology(f.selectDocument(n, n.documentIndex))
	f.updateNode(n)
}

func (f *modelFleet) updateNode(n *modelNode) {
	if n.documentIndex < len(f.documents)-1 {
		n.documentIndex = len(f.documents) - 1
		n.log.AppendTopology(f.selectDocument(n, n.documentIndex))
	}
	group, _ := topology.LocateNode(n.number)
	if n.appliedCount < 0 {
		n.appliedCount = len(f.entries[group])
		n.log.AppendRejoin(uint64(n.appliedCount))
	}
	for ; n.appliedCount < len(f.entries[group]); n.appliedCount++ {
		n.log.AppendKeyChanges(uint64(n.appliedCount+1), []groupstate.KeyChange{{Keys: []keyring.Key{{ID: f.entries[group][n.appliedCount], State: keyring.KeyDeleted}}}}, false)
	}
}

// toggleNode starts a stopped node. It stops a running one, which may lose its log or its whole disk.
func (f *modelFleet) toggleNode(n *modelNode) {
	if n.log == nil {
		f.startNode(n)
		return
	}
	n.log.Close()
	n.log = nil
	switch f.random.IntN(5) {
	case 0:
		require.NoError(f.t, os.RemoveAll(n.directory))
		n.documentIndex, n.appliedCount = 0, -1
	case 1:
		// It starts from the manifest that was last installed.
		n.documentIndex, n.appliedCount = f.random.IntN(n.documentIndex+1), -1
	}
}

// makeChange gives one order, or changes one key.
func (f *modelFleet) makeChange() {
	base, omitted, count := f.documents[len(f.documents)-1], f.random.IntN(len(operatorNames)), len(f.expected)
	approvers := slices.Delete(slices.Clone(operatorNames), omitted, omitted+1)
	keys, group := deriveOperatorKeys(approvers...), f.random.IntN(2)
	node := topology.GetNodeNumber(uint16(group), 3)
	var next *topology.Signed
	var description string
	switch kind := f.random.IntN(9); {
	case kind == 0:
		id := keyid.New(uint16(group), 0, uint16(count), keyid.Ed25519, make([]byte, 32))
		f.entries[group], f.expected = append(f.entries[group], id), append(f.expected, id.String())
		return
	case kind == 1:
		size := topology.MaxShardSize + 8 - base.Settings.ShardSize
		next, description = ordertest.ApproveChange(f.t, base, func(t *topology.Topology) { t.Settings.ShardSize = size }, keys...), fmt.Sprint("settings.shard_size ", size)
	case kind == 2:
		address := fmt.Sprint("peer.invalid:", count+2)
		next, description = ordertest.ApproveOrders(f.t, base, func(t *topology.Topology) {
			member := t.GetMember(node + 1)
			member.Replacement, member.PeerAddress = topology.Replacement{Serial: member.Replacement.Serial + 1, MemberKey: roster.Key{byte(count)}}, address
		}, keys...), fmt.Sprintf("nodes.%d.peer_address %s", node+1, address)
	case kind <= 6:
		isLost := !base.GetMember(node).Lost
		next, description = ordertest.ApproveOrders(f.t, base, func(t *topology.Topology) { t.GetMember(node).Lost = isLost }, keys...), fmt.Sprintf("nodes.%d.lost %t", node, isLost)
	default:
		id := fmt.Sprint("client", f.random.IntN(3))
		description = fmt.Sprintf("credentials.%s %t", id, base.FindCredential(id) == nil)
		if base.FindCredential(id) == nil {
			next = ordertest.ApproveChange(f.t, base, func(t *topology.Topology) {
				t.Credentials = append(t.Credentials, topology.Credential{ID: id, Roles: topology.AllRoles, AddedVersion: t.Version})
			}, keys...)
		} else {
			var err error
			approvers = approvers[:1]
			next, err = base.RevokeCredential(id, keys[0])
			require.NoError(f.t, err)
		}
	}
	f.documents, f.expected = append(f.documents, next), append(f.expected, fmt.Sprint(description, " ", approvers))
}

// queryChanges describes the output as makeChange does, and returns the gaps apart.
func queryChanges(t *testing.T, directory string) (actual, summaries, gaps []string) {
	var output strings.Builder
	require.NoError(t, auditquery.Run(t.Context(), []string{directory}, auditquery.Options{OnGap: func(text string) {
		if !strings.HasPrefix(text, "no file has a line of node") {
			gaps = append(gaps, text)
		}
	}}, &output))
	for text := range strings.Lines(output.String()) {
		var line struct {
			topology.Change
			KeyID string `json:"key_id"`
		}
		require.NoError(t, json.Unmarshal([]byte(text), &line))
		switch {
		case line.KeyID != "":
			actual = append(actual, line.KeyID)
		case line.IsSummary:
			require.Empty(t, line.Approvers)
			summaries = append(summaries, text)
		case strings.HasPrefix(line.Field, "credentials.") || strings.HasSuffix(line.Field, ".lost"):
			actual = append(actual, fmt.Sprint(line.Field, " ", line.New != nil, " ", line.Approvers))
		case strings.HasSuffix(line.Field, "shard_size") || strings.HasSuffix(line.Field, "peer_address"):
			actual = append(actual, fmt.Sprint(line.Field, " ", line.New, " ", line.Approvers))
		}
	}
	return actual, summaries, gaps
}

// runRandomFleet spares the first sparedCount nodes, and returns the descriptions of what has happened.
func runRandomFleet(t *testing.T, seed uint64, directory string, sparedCount int) (expected []string) {
	synctest.Test(t, func(t *testing.T) {
		f := newModelFleet(t, seed, directory)
		for range 50 {
			time.Sleep(time.Millisecond)
			if f.random.IntN(5) < 2 {
				f.toggleNode(f.nodes[sparedCount+f.random.IntN(len(f.nodes)-sparedCount)])
				continue
			}
			f.makeChange()
			for _, n := range f.nodes {
				if n.log != nil {
					f.updateNode(n)
				}
			}
		}
		for _, n := range f.nodes {
			if time.Sleep(time.Millisecond); n.log == nil {
				f.startNode(n)
			}
			n.log.Close()
		}
		expected = f.expected
	})
	return expected
}

const seedCount = 8

func TestQueryHasEachChangeOnceIfOneNodeOfEachGroupSawAll(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		directory := t.TempDir()
		expected := runRandomFleet(t, seed, directory, 2)
		actual, summaries, gaps := queryChanges(t, directory)
		require.Equal(t, expected, actual, "seed %d", seed)
		require.Empty(t, summaries, "seed %d", seed)
		require.Empty(t, slices.DeleteFunc(gaps, func(gap string) bool { return strings.Contains(gap, "skipped changes") }), "seed %d", seed)
	}
}

func TestQueryOfAnyNodeInventsNothingAndReportsWhatItLacks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		directory := t.TempDir()
		expected := runRandomFleet(t, seed, directory, 0)
		for _, node := range []string{"", "0", "1", "2", "7", "8", "9"} {
			actual, _, gaps := queryChanges(t, filepath.Join(directory, node))
			missing := slices.Clone(expected)
			for _, description := range actual {
				index := slices.Index(missing, description)
				require.GreaterOrEqual(t, index, 0, "seed %d, node %q: nobody has ordered %s", seed, node, description)
				missing = slices.Delete(missing, index, index+1)
			}
			for _, description := range missing {
				field, _, _ := strings.Cut(description, " ")
				expectedGap := "raised version"
				if strings.HasPrefix(field, "key_") {
					expectedGap = "skipped changes"
				} else if strings.HasPrefix(field, "nodes.") {
					expectedGap = "raised " + field[:strings.LastIndex(field, ".")+1]
				}
				// The query of one node reports the other group's files as missing.
				if node == "" || expectedGap == "raised version" {
					if strings.HasPrefix(description, "credentials.") && strings.Contains(description, " false ") {
						expectedGap += "|changed " + field
					}
					require.Regexp(t, expectedGap, strings.Join(gaps, "\n"), "seed %d, node %q: the query lacks %s", seed, node, description)
				}
			}
		}
	}
}
