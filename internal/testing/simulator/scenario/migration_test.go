package scenario

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/fixturetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

const (
	// migrationTime includes the first tick and the first signed snapshot after the barrier.
	migrationTime          = 4 * time.Second
	minMigrationWriteCount = 20
	lastEarlierFormat      = groupstate.FormatVersion - 1
	markRejoinStart        = "log: rejoining the group as a new incarnation"
)

// migratedCluster is a fixture's cluster, which the current members have yet to open.
type migratedCluster struct {
	*cluster
	keys []fixturetest.Key
}

// runOnFixtures passes test a function that loads a fresh copy of the fixture of each format through lastFormat.
func runOnFixtures(t *testing.T, lastFormat int, test func(t *testing.T, loadCluster func(seed uint64) migratedCluster)) {
	for format := 1; format <= lastFormat; format++ {
		t.Run(fmt.Sprint("format=", format), func(t *testing.T) {
			fixture := fixturetest.Extract(t, fmt.Sprintf("../../../../test/testdata/format-%d.tar.zst", format))
			test(t, func(seed uint64) migratedCluster {
				c := migratedCluster{&cluster{Group: simulator.LoadGroup(t, fixture, seed), t: t}, fixture.Keys}
				c.keyID = c.parseKeyID(fixture.Keys[0])
				return c
			})
		})
	}
}

func (c migratedCluster) parseKeyID(key fixturetest.Key) keyid.ID {
	id, err := keyid.Parse(key.ID)
	require.NoError(c.t, err)
	return id
}

func isRaftMessage(_ *simulator.Packet, message *member.Message) bool {
	return message.Log != nil && message.Log.Raft != nil
}

// isSettled reports whether the nodes follow a leader at one index, with all their shares.
func isSettled(nodes ...*simulator.Node) bool {
	first := nodes[0].GetStatus()
	return !slices.ContainsFunc(nodes, func(node *simulator.Node) bool {
		status := node.GetStatus()
		return node.GetState() != member.StateCurrent || status.Leader < 0 || status.CertifiedIndex != first.CertifiedIndex || status.Seats[node.Seat].PendingUpdates > 0
	})
}

// requireRecords requires that node has the record of each key, and its share at the fixture's epoch or a later one.
func (c migratedCluster) requireRecords(node *simulator.Node) {
	c.t.Helper()
	for _, expected := range c.keys {
		key, err := node.Ring.FindKey(c.parseKeyID(expected))
		require.NoError(c.t, err)
		// The API omits the parity of a BIP340 key.
		require.Equal(c.t, expected.PublicKey, key.PublicKey[len(key.PublicKey)-len(expected.PublicKey):])
		require.Equal(c.t, map[client.KeyState]keyring.KeyState{client.KeyEnabled: keyring.KeyEnabled, client.KeyDisabled: keyring.KeyDisabled}[expected.State], key.State)
		require.Equal(c.t, string(expected.Owner), string(key.Owner))
		require.Equal(c.t, expected.Recovery != nil, key.Recovery != nil)
		require.Equal(c.t, expected.Namespace, key.Namespace)
		share, err := node.Ring.DescribeShare(key.ID)
		require.NoError(c.t, err)
		require.GreaterOrEqual(c.t, share.Epoch, expected.Epoch)
	}
}

// requireWholeData requires each key's record and name, and a share on every member, which a member holds only if it matches the log's checksum.
// It also signs, unless the test intercepts packets.
func (c migratedCluster) requireWholeData() {
	c.t.Helper()
	c.WaitUntil(recoveryTimeout, "all members to be current", func() bool { return isSettled(c.Nodes[:]...) })
	for _, node := range c.Nodes {
		c.requireRecords(node)
		require.True(c.t, node.GetStatus().Roster.HasLatestRules, "seat %d is before the barrier of format 6", node.Seat)
	}
	for _, expected := range c.keys {
		creation := auth.Request{Operation: auth.CreateKey, Scheme: expected.Scheme, Count: 1, RequestID: expected.RequestID, Label: expected.Label, Owner: expected.Owner, Namespace: expected.Namespace}
		require.Equal(c.t, expected.ID, c.Nodes[fixturetest.LaggingNode].RequireCall(c.AuthorizeRequest(creation)).Keys[0].ID.String())
	}
	if c.Intercept == nil {
		c.requireSignatureBy(seat.NewSet(0, 1, 2, 3), c.keyID)
		c.requireSignatureBy(seat.NewSet(3, 4, 5, 6), c.keyID)
	}
}

// Each node loses power during one of its own writes, and starts again. The 6 nodes
// with equal logs divide the writes among them. The next test covers each write of the lagging one.
func TestFixturesSurviveAPowerCutAtEachWriteOfTheMigration(t *testing.T) {
	runOnFixtures(t, lastEarlierFormat, func(t *testing.T, loadCluster func(uint64) migratedCluster) {
		for firstWrite, cutCount := 0, 1; cutCount > 0; firstWrite += fixturetest.LaggingNode {
			c := loadCluster(uint64(firstWrite))
			// The setups of ECDSA write nothing, and would double the test's time.
			c.Intercept = func(p *simulator.Packet) bool { return !p.IsSigning }
			for index, node := range c.Nodes {
				node.Disk.SchedulePowerLoss(firstWrite + index)
				node.Start()
			}
			cutCount = 0
			for range migrationTime / heartbeatInterval {
				c.AdvanceTime(heartbeatInterval)
				for _, node := range c.Nodes {
					if !node.IsRunning() {
						cutCount++
						node.Start()
					}
				}
			}
			for _, node := range c.Nodes {
				node.Disk.SchedulePowerLoss(math.MaxInt32)
			}
			// This start reads what the migration has stored.
			c.Nodes[0].CutPower()
			c.Nodes[0].Start()
			c.requireWholeData()
			require.Zero(t, c.Marks[markMissingShard]+c.Marks[markRejoinStart], "a repair or a rejoin would hide a loss after write %d", firstWrite)
			require.True(t, cutCount > 0 || firstWrite > minMigrationWriteCount, "only %d writes were interrupted", firstWrite)
		}
	})
}

func TestLaggingMemberCrossesTheBarrierFromOnePeer(t *testing.T) {
	runOnFixtures(t, lastEarlierFormat, func(t *testing.T, loadCluster func(uint64) migratedCluster) {
		c := loadCluster(1)
		peers, lagging := c.Nodes[:fixturetest.LaggingNode], c.Nodes[fixturetest.LaggingNode]
		// The restart checks of the others need all 7 members. The lagging one then returns to its stored files.
		resetLagging := lagging.SaveMachine()
		c.dropMessages(isRaftMessage)
		startNodes(c.Nodes[:]...)
		c.AdvanceTime(3 * time.Second)
		resetLagging()
		c.Intercept = nil
		c.WaitUntil(recoveryTimeout, "6 current members", func() bool { return isSettled(peers...) })
		epoch := peers[0].RefreshKey(c.keyID)
		created := peers[0].CreateKeys(keyid.Ed25519, 1)[0]
		c.AdvanceTime(time.Second)
		killNodes(peers[1:]...)

		hasCaughtUp := func() bool {
			status := lagging.GetStatus()
			return status.CertifiedIndex == peers[0].GetStatus().CertifiedIndex && status.Seats[lagging.Seat].PendingUpdates == 0
		}
		for writeCount, isCut := 0, true; isCut; writeCount++ {
			resetLagging()
			lagging.Disk.SchedulePowerLoss(writeCount)
			lagging.Start()
			c.WaitUntil(recoveryTimeout, "a power cut or the catch-up", func() bool { return !lagging.IsRunning() || hasCaughtUp() })
			isCut = !lagging.IsRunning()
			require.True(t, isCut || writeCount > minMigrationWriteCount, "only %d writes were interrupted", writeCount)
			lagging.Kill()
			lagging.Start()
			c.WaitUntil(recoveryTimeout, "the catch-up", hasCaughtUp)
			require.Equal(t, peers[0].GetStatus().Roster, lagging.GetStatus().Roster)
			_, err := lagging.Ring.FindKey(created.ID)
			require.NoError(t, err)
			shard, err := lagging.ReadShard(c.keyID.Shard)
			require.NoError(t, err)
			require.GreaterOrEqual(t, shard.Epoch, epoch)
		}
		startNodes(peers...)
		c.requireWholeData()
		require.Zero(t, c.Marks[markMissingShard]+c.Marks[markRejoinStart])
	})
}

func TestMembersSignBeforeTheBarrier(t *testing.T) {
	runOnFixtures(t, groupstate.EntryFormat-1, func(t *testing.T, loadCluster func(uint64) migratedCluster) {
		c := loadCluster(1)
		c.dropMessages(isRaftMessage)
		startNodes(c.Nodes[:]...)
		c.AdvanceTime(5 * time.Second)
		for _, node := range c.Nodes {
			require.Negative(t, node.GetStatus().Leader)
			c.requireRecords(node)
		}
		c.requireSignatureBy(seat.NewSet(3, 4, 5, 6), c.keyID)

		// The view of the earlier state has no names, which must not make a used one look free.
		lookup := c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: c.keys[0].Scheme, Count: 1, RequestID: c.keys[0].RequestID})
		call := c.Nodes[0].RunCall(lookup.WithStepOptions(auth.StepOptions{IsQuery: true}))
		require.Error(t, call.Err)
		require.False(t, apierror.IsRejected(call.Err))
		c.Intercept = nil
		c.requireWholeData()
	})
}

func TestMemberWithoutItsDataRejoinsDuringTheMigration(t *testing.T) {
	runOnFixtures(t, lastEarlierFormat, func(t *testing.T, loadCluster func(uint64) migratedCluster) {
		c := loadCluster(1)
		c.Nodes[2].WipeDataDirectory()
		startNodes(c.Nodes[:]...)
		c.requireWholeData()
	})
}

// The snapshots of formats 4 and 5 are signed, and entries follow them. The earlier releases signed none.
func TestMembersAdoptASnapshotOfAnEarlierFormat(t *testing.T) {
	runOnFixtures(t, lastEarlierFormat, func(t *testing.T, loadCluster func(uint64) migratedCluster) {
		c := loadCluster(1)
		lost := c.Nodes[:4]
		for _, node := range lost {
			node.DeleteLogStore()
		}
		startNodes(c.Nodes[:]...)
		c.AdvanceTime(3 * time.Second)
		isSigned := strings.HasSuffix(t.Name(), "format=4") || strings.HasSuffix(t.Name(), "format=5")
		plan, planErr := c.PlanRecovery(fleetstatus.RecoveryOptions{AllowsUnsigned: !isSigned})
		require.NoError(t, planErr)
		c.SignRecovery(plan)
		c.PushTopology(seat.Full)
		c.WaitUntil(recoveryTimeout, "the order's entry", func() bool {
			receipt, err := c.Nodes[fixturetest.LaggingNode].Member.SyncTopology()
			return err == nil && receipt.IsLogged && len(receipt.LoggedOrderIDs) > 0 && receipt.ID == c.Topology.ID
		})
		// A lost log may have cancelled a pending recovery.
		c.keys = slices.Clone(c.keys)
		for i := range c.keys {
			c.keys[i].Recovery = nil
		}
		c.requireWholeData()
	})
}

// A corrupt leader has logged an entry of format 5 under the earlier release, whose members applied it as an empty one.
func TestMemberReplaysItsEarlierLogPastAFalseBarrier(t *testing.T) {
	c := migratedCluster{}
	fixture := fixturetest.Extract(t, "../../../../test/testdata/format-4.tar.zst")
	c.cluster = &cluster{Group: simulator.LoadGroup(t, fixture, 1), t: t}
	id, node := c.parseKeyID(fixture.Keys[0]), c.Nodes[0]
	rows, err := memkv.Open(node.Disk, simulator.LogStorePath)
	require.NoError(t, err)
	buildKey := func(table byte, number uint64) []byte { return binary.BigEndian.AppendUint64([]byte{table}, number) }
	loadRow := func(table byte, number uint64, target any) {
		value, err := rows.Get(buildKey(table, number))
		require.NoError(t, errors.Join(err, codec.Unmarshal(value, target)))
	}
	const commitKey, certifiedKey = 6, 7
	var header map[int]any
	var link struct {
		_    struct{} `cbor:",toarray"`
		Term uint64
		Hash [32]byte
		Size int
	}
	loadRow('h', 0, &header)
	loadRow('l', header[certifiedKey].(uint64), &link)
	anchor := grouplog.Anchor{Index: header[certifiedKey].(uint64), Term: link.Term, Hash: link.Hash}
	change := groupstate.Command{Request: c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: id})}
	for _, entry := range []groupstate.Entry{{Format: 5}, {Format: 4, Commands: []groupstate.Command{change}}} {
		data := codec.Marshal(entry)
		anchor = anchor.AppendEntry(grouplog.Entry{Term: anchor.Term, Data: data})
		link.Hash, link.Size, header[commitKey], header[certifiedKey] = anchor.Hash, len(data), anchor.Index, anchor.Index
		require.NoError(t, rows.Commit([]kv.Write{
			{Key: buildKey('l', anchor.Index), Value: codec.Marshal(link)}, {Key: buildKey('d', anchor.Index), Value: data}, {Key: buildKey('h', 0), Value: codec.Marshal(header)},
		}))
	}
	require.NoError(t, rows.Close())
	for range 2 {
		node.Kill()
		node.Start()
		c.AdvanceTime(time.Second)
		key, err := node.Ring.FindKey(id)
		require.NoError(t, err)
		require.Equal(t, keyring.KeyDisabled, key.State)
	}
}
