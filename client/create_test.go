package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func listIDs(keys []client.Key) []string {
	var ids []string
	for _, key := range keys {
		ids = append(ids, key.ID)
	}
	return ids
}

func TestBulkCreationSpreadsOverGroupsAndIsIdempotent(t *testing.T) {
	// The test is not parallel, because a group that answers no capacity request in time gets no keys.
	cluster := apitest.StartCluster(t, 3)
	sdk := cluster.NewClient(longTimeout)
	for _, group := range cluster.Groups {
		group.SetCapacity(1000)
	}
	const count = 6 * apitest.ShardSize
	reported, start := make([]client.Key, count), time.Now()
	keys, err := sdk.CreateKeys(t.Context(), client.BIP340, count, client.CreateOptions{
		RequestID: "order-1", OnProgress: func(firstIndex int, batch []client.Key) { copy(reported[firstIndex:], batch) },
	})
	require.NoError(t, err)
	duration := time.Since(start)
	require.Equal(t, keys, reported)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(listIDs(keys)))), count)

	repeated, err := cluster.NewClient(longTimeout).CreateKeys(t.Context(), client.BIP340, count, client.CreateOptions{RequestID: "order-1"})
	require.NoError(t, err)
	require.Equal(t, keys, repeated)
	_, err = sdk.CreateKeys(t.Context(), client.Ed25519, count, client.CreateOptions{RequestID: "order-1"})
	requireCode(t, client.CodeConflict, err)
	for _, group := range cluster.Groups {
		if group.CountKeys() != count/3 {
			require.Less(t, duration, routing.DefaultQuorumTimeout, "the spread is uneven, and a capacity request may have timed out")
		}
		require.Equal(t, count/3, group.CountKeys())
	}
}

func TestRedirectedCreationRepeatsInTheSameGroup(t *testing.T) {
	cluster, sdk := startSequentialCluster(t, 2)
	cluster.Groups[0].SetCapacity(0)
	createAll := func() (ids []string) {
		for _, requestID := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
			key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{RequestID: requestID})
			require.NoError(t, err)
			ids = append(ids, key.ID)
		}
		return ids
	}
	expected := createAll()
	cluster.Groups[0].SetCapacity(apitest.ShardSize)
	require.Equal(t, expected, createAll())
	require.Zero(t, cluster.Groups[0].CountKeys())
}

// Three corrupt members return a key that they control, or a real key that was
// created for another request.
func TestCreationRejectsTheKeyOfThreeCorruptMembers(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	var otherKeys []keyring.Key
	cluster.Nodes[0].SetFaults(apitest.Faults{AlterKeys: func(keys []keyring.Key) []keyring.Key { otherKeys = keys; return keys }})
	other := createKey(t, sdk.WithNode(0), client.Ed25519)
	forged := keyring.Key{ID: keyid.New(0, 1, 50, keyid.Ed25519, digest[:]), PublicKey: digest[:]}

	for name, alter := range map[string]func([]keyring.Key) []keyring.Key{
		"forged key":    func([]keyring.Key) []keyring.Key { return []keyring.Key{forged} },
		"other request": func([]keyring.Key) []keyring.Key { return otherKeys },
		"public key":    func(keys []keyring.Key) []keyring.Key { keys[0].PublicKey = digest[:]; return keys },
		"owner":         func(keys []keyring.Key) []keyring.Key { keys[0].Owner = digest[:]; return keys },
		"no key":        func([]keyring.Key) []keyring.Key { return nil },
	} {
		for _, node := range cluster.Nodes[:3] {
			node.SetFaults(apitest.Faults{AlterKeys: alter})
		}
		for range 6 {
			key := createKey(t, sdk, client.Ed25519)
			require.NotContains(t, []string{forged.ID.String(), other.ID}, key.ID, name)
			require.Empty(t, key.Owner, name)
			signature, err := sdk.Sign(t.Context(), key.ID, nil, client.SignOptions{})
			require.NoError(t, err, name)
			require.Equal(t, key.PublicKey, signature.PublicKey, name)
		}
	}
}

// Four members return a forged key. One of them has only a member key that was
// replaced, so they are no quorum, and neither are the three honest members.
func TestReplacedMemberKeyDoesNotAttest(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	stolenKey := cluster.Groups[0].RotateMemberKey(3)
	forge := func([]keyring.Key) []keyring.Key {
		return []keyring.Key{{ID: keyid.New(0, 1, 50, keyid.Ed25519, digest[:]), PublicKey: digest[:]}}
	}
	for _, node := range cluster.Nodes[:3] {
		node.SetFaults(apitest.Faults{AlterKeys: forge})
	}
	cluster.Nodes[3].SetFaults(apitest.Faults{AlterKeys: forge, MemberKey: stolenKey})
	_, err := cluster.NewClient(client.Options{}).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	requireCode(t, client.CodeNoQuorum, err)

	// With the current key they are a quorum, which shows that only the replaced key stopped them.
	cluster.Nodes[3].SetFaults(apitest.Faults{AlterKeys: forge})
	require.Equal(t, digest[:], createKey(t, sdk, client.Ed25519).PublicKey)
}

func TestClientFollowsTheRosterChain(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	for round := range 2 {
		for index := range seat.Full.All() {
			cluster.Groups[0].RotateMemberKey(index)
		}
		require.True(t, createKey(t, sdk, client.Ed25519).IsConfirmed)
		roster, err := cluster.NewClient(longTimeout).FetchRoster(t.Context(), 0)
		require.NoError(t, err)
		require.EqualValues(t, seat.Count*(round+1), roster.Version)
	}
}

// The deadline is below longTimeout, so a client that waits for the failed group misses it.
func TestCreationWithoutRequestIDSkipsAGroupWithoutQuorum(t *testing.T) {
	cluster, sdk := startSequentialCluster(t, 2)
	for _, node := range cluster.Nodes[:seat.Count] {
		node.SetNetwork(apitest.Refusing)
	}
	const count = 40
	cluster.Groups[1].SetCapacity(2 * count)
	for i, sdk := range []*client.Client{cluster.NewClient(client.Options{}), sdk} {
		ctx, cancel := context.WithTimeout(t.Context(), longTimeout.Timeout*2/3)
		keys, err := sdk.CreateKeys(ctx, client.Ed25519, count, client.CreateOptions{})
		cancel()
		require.NoError(t, err)
		require.Len(t, keys, count)
		require.Equal(t, (i+1)*count, cluster.Groups[1].CountKeys())
	}
}

func TestBulkCreationReturnsToAGroupThatRegainsItsQuorum(t *testing.T) {
	for name, options := range map[string]client.CreateOptions{"any group": {}, "one group": {Group: new(1)}, "request ID": {Group: new(1), RequestID: "f"}} {
		// The request ID has group 1 as its home.
		t.Run(name, func(t *testing.T) {
			cluster, _ := startCluster(t, 2)
			setNetwork := func(group int, network apitest.Network) {
				for _, node := range cluster.Nodes[group*seat.Count:][:seat.Count] {
					node.SetNetwork(network)
				}
			}
			setNetwork(0, apitest.Refusing)
			// The first batch is not retried, so a busy machine must finish it within the timeout.
			const count, timeout = 400, 3 * routing.DefaultQuorumTimeout
			cluster.Groups[1].SetCapacity(4 * count)
			silenceGroup := sync.OnceFunc(func() {
				setNetwork(1, apitest.Silent)
				time.AfterFunc(timeout+time.Second, func() { setNetwork(1, apitest.Connected) })
			})
			options.OnProgress = func(int, []client.Key) { silenceGroup() }
			keys, err := cluster.NewClient(client.Options{Timeout: timeout}).CreateKeys(t.Context(), client.Ed25519, count, options)
			require.NoError(t, err)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(listIDs(keys)))), count)
			require.Equal(t, count, cluster.Groups[1].CountKeys())
		})
	}
}
