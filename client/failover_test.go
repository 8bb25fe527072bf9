package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestCallsSucceedWithThreeMembersDown(t *testing.T) {
	for name, network := range map[string]apitest.Network{"silent": apitest.Silent, "refusing": apitest.Refusing} {
		t.Run(name, func(t *testing.T) {
			cluster, sdk := startCluster(t, 1)
			sdk.Connect(t.Context())
			for _, node := range cluster.Nodes[:3] {
				node.SetNetwork(network)
			}
			key := createKey(t, sdk, client.Ed25519)
			for range 30 {
				require.NoError(t, signDigest(t, sdk, key))
			}
			record, err := sdk.GetKey(t.Context(), key.ID)
			require.NoError(t, err)
			require.Equal(t, key, record)

			// A member that is back gets requests again.
			cluster.Nodes[0].SetNetwork(apitest.Connected)
			require.Eventually(t, func() bool {
				return signDigest(t, sdk, key) == nil && cluster.Nodes[0].SignCount.Load() > 0
			}, time.Minute, 10*time.Millisecond)
		})
	}
}

func TestGroupWithoutQuorumGetsNoQuorum(t *testing.T) {
	for name, network := range map[string]apitest.Network{"silent": apitest.Silent, "refusing": apitest.Refusing} {
		t.Run(name, func(t *testing.T) {
			cluster, sdk := startCluster(t, 1)
			key := createKey(t, sdk, client.ECDSA)
			for _, node := range cluster.Nodes[:4] {
				node.SetNetwork(network)
			}
			for _, node := range cluster.Nodes[4:] {
				node.SetFaults(apitest.Faults{Err: apierror.New(apierror.NoQuorum, "3 members are up")})
			}
			sdk = cluster.NewClient(client.Options{})
			requireCode(t, client.CodeNoQuorum, signDigest(t, sdk, key))
			_, err := sdk.RefreshKey(t.Context(), key.ID)
			requireCode(t, client.CodeNoQuorum, err)
			_, err = sdk.GetKey(t.Context(), keyid.New(0, 9, 0, keyid.Ed25519, digest[:]).String())
			requireCode(t, client.CodeNoQuorum, err)

			record, err := sdk.GetKey(t.Context(), key.ID)
			require.NoError(t, err)
			require.False(t, record.IsConfirmed)
			require.Equal(t, key.PublicKey, record.PublicKey)
			_, err = record.FormatXpub(nil)
			requireCode(t, client.CodeNoQuorum, err)
		})
	}
}

func TestInvalidSignatureIsNeverReturned(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	corrupt := apitest.Faults{AlterSignature: func(result *signing.Result) { result.Signature[40] ^= 1 }}
	for _, node := range cluster.Nodes[1:] {
		node.SetFaults(corrupt)
	}
	for _, scheme := range keyid.Schemes {
		key := createKey(t, sdk, scheme)
		honestCount := cluster.Nodes[0].SignCount.Load()
		for range 5 {
			require.NoError(t, signDigest(t, sdk, key))
		}
		require.GreaterOrEqual(t, cluster.Nodes[0].SignCount.Load(), honestCount+5)
	}

	cluster.Nodes[0].SetFaults(apitest.Faults{AlterSignature: func(result *signing.Result) { result.RecoveryID ^= 1 }})
	require.Error(t, signDigest(t, cluster.NewClient(client.Options{Timeout: time.Second}), createKey(t, sdk, client.ECDSA)))
}

func TestStaleMembersDoNotDecideTheAnswer(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	enabledKey := createKey(t, sdk, client.Ed25519)
	_, err := sdk.DisableKey(t.Context(), enabledKey.ID)
	require.NoError(t, err)
	for _, node := range cluster.Nodes[:3] {
		node.SetFaults(apitest.Faults{IsLagging: true})
	}
	_, err = sdk.EnableKey(t.Context(), enabledKey.ID)
	require.NoError(t, err)
	newKey := createKey(t, sdk, client.Ed25519)
	for range 10 {
		// A new client avoids no member.
		sdk := cluster.NewClient(longTimeout)
		for _, key := range []*client.Key{enabledKey, newKey} {
			require.NoError(t, signDigest(t, sdk, key))
			record, err := sdk.GetKey(t.Context(), key.ID)
			require.NoError(t, err)
			require.Equal(t, key, record)
		}
	}
}

// Four members do not know the key, but three of them lost their disks.
func TestWipedMembersDoNotDenyAKey(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	cluster.Nodes[3].SetFaults(apitest.Faults{IsLagging: true})
	for _, node := range cluster.Nodes[:3] {
		node.SetFaults(apitest.Faults{IsLagging: true, IsWiped: true})
	}
	key := createKey(t, sdk, client.Ed25519)
	for _, node := range cluster.Nodes[4:] {
		node.SetNetwork(apitest.Refusing)
	}
	_, err := cluster.NewClient(client.Options{}).GetKey(t.Context(), key.ID)
	requireCode(t, client.CodeNoQuorum, err)
}

func TestRetriesAfterOverloadAreBounded(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	key := createKey(t, sdk, client.Ed25519)
	for _, node := range cluster.Nodes {
		node.SetFaults(apitest.Faults{Err: apierror.New(apierror.Overloaded, "the queue is full")})
	}
	const callCount = 200
	for range callCount {
		requireCode(t, client.CodeOverloaded, signDigest(t, sdk, key))
	}
	var attemptCount int64
	for _, node := range cluster.Nodes {
		attemptCount += node.SignCount.Load()
	}
	require.Less(t, attemptCount, int64(3*callCount))
}

func TestRateLimitIsReported(t *testing.T) {
	cluster, sdk := startSequentialCluster(t, 1)
	key := createKey(t, sdk, client.Ed25519)
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].RateLimit = 1 })
	require.NoError(t, signDigest(t, sdk, key))
	require.Eventually(t, func() bool {
		return client.GetErrorCode(signDigest(t, sdk, key)) == client.CodeRateLimited
	}, time.Minute, time.Millisecond)
	// A change backs off until the limit admits it.
	_, err := sdk.DisableKey(t.Context(), key.ID)
	require.NoError(t, err)
}

// No signer of this cluster accepts a direct connection, so only a member can refill the budget.
func TestSignatureGoesThroughAMemberAfterAnOutageHasSpentTheBudget(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	key := createKey(t, sdk, client.Ed25519)
	for _, node := range cluster.Nodes {
		node.SetFaults(apitest.Faults{Err: apierror.New(apierror.NoQuorum, "3 members are up")})
	}
	var calls sync.WaitGroup
	for range 20 {
		calls.Go(func() { _ = signDigest(t, sdk, key) })
	}
	calls.Wait()
	for _, node := range cluster.Nodes {
		node.SetFaults(apitest.Faults{})
	}
	require.NoError(t, signDigest(t, sdk, key))
}
