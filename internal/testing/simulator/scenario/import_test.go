package scenario

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// reservationLifetime exceeds the time from a simulated reservation to the tick that ends it.
const reservationLifetime = 8 * time.Minute

var importSeedCount = flag.Uint64("import-seeds", 1, "the number of seeds of TestThiefLearnsNoImportedKey")

func startImportCluster(t *testing.T) *cluster {
	c := startCluster(t, onDemandSettings)
	c.AllowImports()
	c.WaitForConvergence(recoveryTimeout)
	return c
}

// applyReservation returns once the running members have applied a new reservation.
func (c *cluster) applyReservation(node *simulator.Node, scheme keyid.Scheme, count int, minShard uint32) *simulator.Reservation {
	c.t.Helper()
	reservation := c.NewReservation(scheme, count, minShard)
	node.RequireCall(reservation.Request)
	c.AdvanceTime(time.Second)
	return reservation
}

func (c *cluster) reserveMasks(scheme keyid.Scheme, count int) []importshare.Mask {
	c.t.Helper()
	masks, err := c.applyReservation(c.Nodes[0], scheme, count, 0).FetchMasks()
	require.NoError(c.t, err)
	return masks
}

func (c *cluster) newImport(scheme keyid.Scheme, mask importshare.Mask) *auth.Request {
	return c.NewImportRequest(scheme, new(curve.Scalar).SetRandom(scheme.GetCurve()), mask, nil)
}

func (c *cluster) importKey(node *simulator.Node, scheme keyid.Scheme, mask importshare.Mask) keyring.Key {
	c.t.Helper()
	request := c.newImport(scheme, mask)
	key := node.RequireCall(request).Keys[0]
	require.Equal(c.t, request.Import.PublicKey, key.PublicKey)
	return key
}

func isErased(t *testing.T, node *simulator.Node, mask importshare.Mask) bool {
	stored, err := node.ReadShard(mask.Shard)
	require.NoError(t, err)
	return [keyring.ShareSize]byte(stored.Shares[mask.Slot*keyring.ShareSize:]) == [keyring.ShareSize]byte{}
}

func TestImportedKeySignsAfterARefreshACatchUpAndARepair(t *testing.T) {
	c := startImportCluster(t)
	var keys []keyring.Key
	for _, scheme := range keyid.Schemes {
		// The records are not in the order of their slots.
		masks := c.reserveMasks(scheme, 2)
		keys = append(keys, c.importKey(c.Nodes[1], scheme, masks[1]), c.importKey(c.Nodes[2], scheme, masks[0]))
		require.NotEqual(t, masks[0].Shard, c.Nodes[0].CreateKeys(scheme, 1)[0].ID.Shard)
	}
	absent, wiped := c.Nodes[5], c.Nodes[6]
	absent.Kill()
	c.waitForLeader(c.Nodes[:5]...)
	c.Nodes[0].RefreshKey(keys[0].ID)
	c.Nodes[0].RefreshKey(keys[2].ID)
	wiped.Kill()
	wiped.WipeDataDirectory()
	c.requireRecovery()
	for _, key := range keys {
		c.requireSignatureBy(seat.NewSet(0, 1, absent.Seat, wiped.Seat), key.ID)
	}
}

func TestLogRefusesAnImportThatDoesNotFitItsSlot(t *testing.T) {
	c := startImportCluster(t)
	masks := c.reserveMasks(keyid.ECDSA, 2)
	c.importKey(c.Nodes[0], keyid.ECDSA, masks[0])
	unreserved, ordinary, otherSecret := masks[1], masks[1], masks[1]
	unreserved.Slot, ordinary.Shard, otherSecret.Secret = 2, c.AcknowledgedKeys[1].ID.Shard, masks[0].Secret
	for name, refused := range map[string]struct {
		mask importshare.Mask
		code apierror.Code
	}{"used": {masks[0], apierror.NoCapacity}, "unreserved": {unreserved, apierror.NoCapacity}, "ordinary": {ordinary, apierror.NoCapacity}, "tweak": {otherSecret, apierror.InvalidArgument}} {
		require.Equal(t, refused.code, apierror.GetCode(c.Nodes[0].RunCall(c.newImport(keyid.ECDSA, refused.mask)).Err), name)
	}

	// A corrupt member passes the request to a thief with the role import, who is first, and names its own owner.
	request := c.newImport(keyid.ECDSA, masks[1])
	stolen := *request
	stolen.Owner = auth.Owner(exchangetest.DeriveKey("thief", 0).Public().(ed25519.PublicKey))
	stolen.OwnerType = stolen.Owner.GetType()
	require.ErrorContains(t, c.Nodes[0].RunCall(c.AuthorizeRequest(stolen)).Err, "proof")
	require.Empty(t, c.Nodes[0].RequireCall(request).Keys[0].Owner)
}

// Three corrupt members certify a branch with one honest member. With its shares the thief would have every key that is imported
// into those slots later, when the importer gets 7 attestations because that member is then corrupt.
func TestForkReleasesNoShareOfAnImportSlot(t *testing.T) {
	c := startImportCluster(t)
	c.reserveMasks(keyid.BIP340, 1)
	side := c.Nodes[:4]
	c.IsolateSeats(getSeats(side...))
	stolen := c.applyReservation(c.waitForLeader(side...), keyid.BIP340, 3, 0)
	for range 2 {
		require.NoError(t, stolen.AskMembers(side...))
		require.Error(t, stolen.AskMembers(c.Nodes[4:]...))
	}
	require.Equal(t, getSeats(side...), stolen.Attestations.GetSigners())
	for _, node := range c.Nodes[4:] {
		stolen.Attestations[node.Seat] = stolen.Attestations[0]
	}
	require.NoError(t, stolen.AskMembers(side...))
	for _, release := range stolen.Releases {
		require.Empty(t, release.Ciphertext)
	}
}

// The restored log gives the slot of an imported key to a second reservation. With its shares, the first tweak would give that key.
func TestRestoredMembersReleaseNoSlotAgain(t *testing.T) {
	c := startImportCluster(t)
	c.DisableChecker()
	c.reserveMasks(keyid.Ed25519, 1)
	var resets []func()
	for _, node := range c.Nodes {
		resets = append(resets, node.SaveMachine())
	}
	mask := c.reserveMasks(keyid.Ed25519, 1)[0]
	c.importKey(c.Nodes[0], keyid.Ed25519, mask)
	killNodes(c.Nodes[:]...)
	for _, reset := range resets {
		reset()
	}
	startNodes(c.Nodes[:]...)
	second := c.applyReservation(c.waitForLeader(c.Nodes[:]...), keyid.Ed25519, 1, 0)
	_, err := second.FetchMasks()
	require.ErrorIs(t, err, simulator.ErrStaleShard)
	for _, release := range second.Releases {
		require.Equal(t, importshare.Release{Shard: mask.Shard, FirstSlot: mask.Slot}, release)
	}

	masks, err := c.applyReservation(c.Nodes[0], keyid.Ed25519, 1, mask.Shard+1).FetchMasks()
	require.NoError(t, err)
	c.Nodes[0].RequireSignature(c.importKey(c.Nodes[0], keyid.Ed25519, masks[0]).ID)
}

func TestUnusedSlotIsErasedAfterItsReservation(t *testing.T) {
	c := startImportCluster(t)
	reservation := c.applyReservation(c.Nodes[0], keyid.Ed25519, 2, 0)
	masks, err := reservation.FetchMasks()
	require.NoError(t, err)
	key := c.importKey(c.Nodes[0], keyid.Ed25519, masks[1])
	require.ErrorContains(t, reservation.AskMembers(c.Nodes[0]), "is in use")
	c.AdvanceTime(reservationLifetime + time.Minute)
	require.Equal(t, apierror.NoCapacity, apierror.GetCode(c.Nodes[0].RunCall(c.newImport(keyid.Ed25519, masks[0])).Err))
	c.Nodes[0].RefreshKey(key.ID)
	c.requireRecovery()
	for _, node := range c.Nodes {
		require.True(t, isErased(t, node, masks[0]))
	}
	require.Equal(t, uint32(2), c.reserveMasks(keyid.Ed25519, 1)[0].Slot)
}

// All members have the reservation, and only those whose logs are lost have the import.
func TestRecoveryOrderKeepsTheSharesOfAnImportThatItUndoes(t *testing.T) {
	c := startImportCluster(t)
	c.DisableChecker()
	masks := c.reserveMasks(keyid.Ed25519, 2)
	kept := c.importKey(c.Nodes[0], keyid.Ed25519, masks[0])
	c.AdvanceTime(3 * c.Topology.Settings.GetTickPeriod())
	restored := c.Nodes[3]
	killNodes(c.Nodes[:3]...)
	snapshot := restored.Disk.Clone()
	undone := c.importKey(c.waitForLeader(c.Nodes[3:]...), keyid.Ed25519, masks[1])
	c.AdvanceTime(3 * time.Second)
	killNodes(c.Nodes[:]...)
	branch, err := c.ReadBranch(c.Nodes[4])
	require.NoError(t, err)
	restored.RestoreBlocks(snapshot)
	restored.Reboot()
	startNodes(c.Nodes[:4]...)
	c.requireUnproven(restored)
	c.abandonSeats(4, 5, 6)
	c.waitForLeader(c.Nodes[:4]...)
	for _, node := range c.Nodes[4:] {
		node.WipeDataDirectory()
		node.Start()
		c.waitForState(node, member.StateCurrent)
	}
	c.AdvanceTime(reservationLifetime + time.Minute)
	c.Nodes[0].RefreshKey(kept.ID)
	require.False(t, hasAlert(c.Nodes[0], member.AlertErasurePostponed), "no key is deleted")

	require.Empty(t, c.RestoreKeys(branch, c.Nodes[0]))
	c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: undone.ID}))
	c.Nodes[0].RequireSignature(undone.ID)
}

func TestThiefLearnsNoImportedKey(t *testing.T) {
	marks := map[string]int{}
	for seed := range *importSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for name, count := range simulator.RunImportThiefSeed(t, seed).Marks {
				marks[name] += count
			}
		})
	}
	require.NotZero(t, marks["import: tweak sent"])
	require.NotZero(t, marks["import: share released to the thief"])
}

func TestRejectedRequestsRestartAFailedKeyGeneration(t *testing.T) {
	for name, newRequest := range map[string]func(*cluster) *auth.Request{
		"reservation": func(c *cluster) *auth.Request { return c.NewReservation(keyid.Ed25519, 1, 0).Request },
		"creation above the spare keys": func(c *cluster) *auth.Request {
			return c.newCreateRequest(keyid.Ed25519, c.GetCertifiedState().CountFreeSlots(curve.Ed25519)+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startImportCluster(t)
			slow, isSlow := c.listFollowers()[0], true
			c.dropMessages(func(p *simulator.Packet, message *member.Message) bool {
				return isSlow && p.From == slow && message.ExchangeResponse != nil
			})
			require.Error(t, c.Nodes[0].RunCall(newRequest(c)).Err) // It times out during the third exchange.
			require.Equal(t, apierror.NoCapacity, apierror.GetCode(c.Nodes[0].RunCall(newRequest(c)).Err))
			isSlow = false
			c.AdvanceTime(20 * time.Second)
			// The leader no longer lets a request wait for a shard, but must try again for the next one.
			shardCount := len(c.GetCertifiedState().Shards)
			c.Nodes[0].RunCall(newRequest(c))
			c.AdvanceTime(time.Second)
			require.Greater(t, len(c.GetCertifiedState().Shards), shardCount)
			c.Nodes[0].RequireCall(newRequest(c))
		})
	}
}
