package scenario

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

const unsignedRemedy = "only an unsigned state"

// forgery is a group whose corrupt member has a snapshot without the owner of a key.
type forgery struct {
	*cluster
	ownedKey keyid.ID
	corrupt  *simulator.Node
	snapshot *chunkstore.Tree
	page     *grouplog.Page
}

func startForgery(t *testing.T, lostCount int) (f *forgery, lost []*simulator.Node) {
	c := startCluster(t, onDemandSettings)
	owner := auth.Owner(exchangetest.DeriveKey("owner", 0).Public().(ed25519.PublicKey))
	key := c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Owner: owner, OwnerType: owner.GetType()})).Keys[0]
	c.WaitForConvergence(recoveryTimeout)
	c.deleteLogs(c.Nodes[:lostCount]...)
	return &forgery{cluster: c, ownedKey: key.ID, corrupt: c.Nodes[lostCount], snapshot: c.forgeSnapshot(key)}, c.Nodes[:lostCount]
}

// forgeSnapshot returns the certified state without the owner of key.
func (c *cluster) forgeSnapshot(key keyring.Key) *chunkstore.Tree {
	state := exchangetest.CloneState(c.t, c.GetCertifiedState(), roster.GetPublicKey(c.OperatorKey))
	shard := state.Shards[key.ID.Shard]
	exchangetest.ChangeSlot(shard, key.Index, func(slot *keyring.Slot) { slot.Owner = nil })
	return state.CaptureSnapshot()
}

// forgeDescription lets modify change what the corrupt member describes. That member serves the forged data that it describes.
func (f *forgery) forgeDescription(modify func(*snapshot.Description)) {
	isDescribed := false
	f.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		var described snapshot.Description
		switch response := message.TransferResponse; {
		case response == nil || p.From != f.corrupt:
		case response.Request.Kind == rejoin.TransferChunk && isDescribed:
			response.Data, _ = f.snapshot.IndexChunks(exchangetest.ReadNoChunk)(response.Request.Chunk)
		case response.Request.Kind == rejoin.TransferLog && f.page != nil && response.Request.Position == f.page.Start.Index+1:
			response.Page = f.page
		case response.Request.Kind == rejoin.TransferSurvivingState && codec.Unmarshal(response.Data, &described) == nil:
			modify(&described)
			response.Data, isDescribed = codec.Marshal(described), described.Summary.GetRoot() == f.snapshot.Root.GetRef()
		}
		return true
	})
	f.AdvanceTime(2 * time.Second)
}

func (f *forgery) describeForgedSnapshot(d *snapshot.Description) {
	root := f.snapshot.Root.GetRef()
	d.Summary = snapshot.Summary{Anchor: d.Head, RosterVersion: d.HeadRosterVersion, Size: root.Size, Hash: root.Hash}
}

func (f *forgery) describeForgedEntry(d *snapshot.Description) {
	f.page = &grouplog.Page{Start: d.Head, Entries: []grouplog.Entry{{Term: d.Head.Term}}}
	d.Head = d.Head.AppendEntry(f.page.Entries[0])
}

func (f *forgery) requireOwnerCheck() {
	f.WaitForConvergence(recoveryTimeout)
	call := f.Nodes[0].RunCall(f.AuthorizeRequest(auth.Request{Operation: auth.Sign, KeyID: f.ownedKey, Message: []byte("transaction")}))
	require.Equal(f.t, apierror.PermissionDenied, apierror.GetCode(call.Err))
}

// findStateID returns the most recent state that a node knows of, whether or not its remedy names an order.
func (c *cluster) findStateID(node *simulator.Node) topology.StateID {
	return node.GetStatus().Recovery.State
}

// Members that adopted the forged state would sign without the owner.
func TestRemedyNamesNoStateThatAnotherSurvivorContradicts(t *testing.T) {
	f, lost := startForgery(t, 4)
	f.forgeDescription(func(d *snapshot.Description) {
		f.describeForgedSnapshot(d)
		d.Signatures = roster.Signatures{}
	})
	for _, node := range lost {
		require.NotContains(t, node.GetStatus().Remedy, recoveryRemedy)
		require.Contains(t, node.GetStatus().Remedy, "have another state")
	}
	_, err := f.PlanRecovery(fleetstatus.RecoveryOptions{AllowsUnsigned: true})
	require.ErrorContains(t, err, "disagree")
	f.corrupt.Kill()
	f.AdvanceTime(2 * time.Second)
	f.orderAdoption(f.requireAdoptionRemedy(lost...), lost...)
	f.Intercept = nil
	f.corrupt.Start()
	f.requireOwnerCheck()
}

func TestNoMemberAdoptsTheForgedStateOfASoleSurvivor(t *testing.T) {
	for name, modify := range map[string]func(*forgery, *snapshot.Description){
		"signatures of another snapshot": (*forgery).describeForgedSnapshot,
		"no signatures": func(f *forgery, d *snapshot.Description) {
			f.describeForgedSnapshot(d)
			d.Signatures = roster.Signatures{}
		},
		"entry without a certificate": func(f *forgery, d *snapshot.Description) {
			f.describeForgedEntry(d)
			d.Certificate = nil
		},
		"certificate of another entry": (*forgery).describeForgedEntry,
		"forged certificate": func(f *forgery, d *snapshot.Description) {
			f.describeForgedEntry(d)
			d.Certificate.Position.Index, d.Certificate.Position.LogHash = d.Head.Index, d.Head.Hash
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, lost := startForgery(t, 6)
			trueState := f.findStateID(lost[0])
			f.forgeDescription(func(d *snapshot.Description) { modify(f, d) })
			require.Equal(t, name != "no signatures", strings.Contains(lost[0].GetStatus().Remedy, recoveryRemedy))
			f.orderAdoption(f.findStateID(lost[0]), lost...)
			f.AdvanceTime(12 * time.Second)
			require.Zero(t, f.Marks["log: rejoined the group"])
			f.Intercept = nil
			f.orderAdoption(trueState, lost...)
			f.requireOwnerCheck()
		})
	}
}

func TestSurvivorWithInvalidSignaturesBlocksNoAdoption(t *testing.T) {
	f, lost := startForgery(t, 5)
	f.forgeDescription(f.describeForgedSnapshot)
	f.orderAdoption(f.requireAdoptionRemedy(lost...), lost...)
	f.requireOwnerCheck()
}

func TestStateWithoutVerifiableSignaturesNeedsAnExplicitOrder(t *testing.T) {
	for _, hasVotes := range []bool{false, true} {
		c := newCluster(t, onDemandSettings)
		c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
			return hasVotes || message.SnapshotVote == nil
		})
		c.startWithKeys()
		if hasVotes {
			// The checkpoint passes the roster of the signed snapshot.
			c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return message.SnapshotVote == nil })
			c.Nodes[0].RefreshKey(c.keyID)
			c.UpdateTopology(func(next *topology.Topology) { next.Groups[0].Checkpoint = c.GetCertifiedState().Roster })
			c.PushTopology(seat.Full)
			c.WaitForConvergence(recoveryTimeout)
		}
		lost := c.Nodes[:4]
		for _, node := range lost {
			node.DeleteLogStore()
		}
		startNodes(lost...)
		c.AdvanceTime(12 * time.Second)
		require.Contains(t, lost[0].GetStatus().Remedy, unsignedRemedy)
		_, err := c.PlanRecovery(fleetstatus.RecoveryOptions{})
		require.ErrorContains(t, err, "--allow-unsigned")
		c.recoverGroup(fleetstatus.RecoveryOptions{AllowsUnsigned: true})
		c.requireRecovery()
	}
}

func TestCompactionWaitsForASignedSnapshotAndNeedsOnlyFourSigners(t *testing.T) {
	c := startCluster(t, pacedSettings)
	silent := seat.Full
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		return message.SnapshotVote == nil || !silent.Has(p.From.Seat)
	})
	openLog := func() (rows kv.Store, baseIndex uint64) {
		node, counter := c.Nodes[6], c.Nodes[6].Keystore
		node.Kill()
		rows, err := memkv.Open(node.Disk.Clone(), simulator.LogStorePath)
		require.NoError(t, err)
		state, err := member.ReadCertifiedState(rows, node.OpenChunks(), c.GetScope(), node.Seat, roster.GetPublicKey(c.OperatorKey), &c.Topology.Groups[0].Checkpoint)
		require.NoError(t, err)
		store, err := grouplog.OpenStore(rows, counter, codec.ComputeDigest("identity", c.GetScope(), node.Seat))
		require.NoError(t, err)
		require.Equal(t, store.GetCertifiedIndex(), state.Index)
		return rows, store.GetBaseIndex()
	}
	lastSignedIndex := c.GetCertifiedState().Index
	c.AdvanceTime(5 * pacedCycle)
	_, baseIndex := openLog()
	require.LessOrEqual(t, baseIndex, lastSignedIndex)

	silent, lastSignedIndex = seat.NewSet(0, 1, 2), c.GetCertifiedState().Index
	c.Nodes[6].Start()
	c.AdvanceTime(2 * pacedCycle)
	rows, baseIndex := openLog()
	require.Greater(t, baseIndex, lastSignedIndex)

	// A restore of keys refuses a log whose snapshot was replaced, even by a true one.
	chunks, signedKey := c.Nodes[6].OpenChunks(), []byte("S\x00\x00\x00\x00\x00\x00\x00\x00")
	row, err := rows.Get(signedKey)
	require.NoError(t, err)
	var signed snapshot.Description
	require.NoError(t, codec.Unmarshal(row, &signed))
	c.Nodes[0].CreateKeys(keyid.Ed25519, 1)
	replacement := c.GetCertifiedState().CaptureSnapshot()
	require.NoError(t, chunks.WriteTree(replacement))
	signed.Summary.Hash, signed.Summary.Size = replacement.Root.GetRef().Hash, replacement.Root.GetRef().Size
	require.NoError(t, rows.Commit([]kv.Write{{Key: signedKey, Value: codec.Marshal(signed)}}))
	_, err = member.ReadCertifiedState(rows, chunks, c.GetScope(), 6, roster.GetPublicKey(c.OperatorKey), &c.Topology.Groups[0].Checkpoint)
	require.ErrorContains(t, err, "signature")
}
