package client_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/bip32test"
)

var (
	digest = sha256.Sum256([]byte("transaction"))
	// longTimeout keeps a busy machine from failing a call that should succeed.
	longTimeout = client.Options{Timeout: 30 * time.Second}
)

// startCluster makes the test parallel. Parallel tests share one Go scheduler, which can delay a goroutine for a second,
// so a test that needs an answer within a default timeout of the client or a node must be sequential.
func startCluster(t *testing.T, groupCount int) (*apitest.Cluster, *client.Client) {
	t.Parallel()
	return startSequentialCluster(t, groupCount)
}

func startSequentialCluster(t *testing.T, groupCount int) (*apitest.Cluster, *client.Client) {
	cluster := apitest.StartCluster(t, groupCount)
	return cluster, cluster.NewClient(longTimeout)
}

func createKey(t *testing.T, sdk *client.Client, scheme client.Scheme) *client.Key {
	t.Helper()
	key, err := sdk.CreateKey(t.Context(), scheme, client.CreateOptions{})
	require.NoError(t, err)
	return key
}

func signDigest(t *testing.T, sdk *client.Client, key *client.Key) error {
	_, err := sdk.Sign(t.Context(), key.ID, digest[:], client.SignOptions{})
	return err
}

func requireCode(t *testing.T, expected client.Code, err error) {
	t.Helper()
	require.Equal(t, expected, client.GetErrorCode(err), "error: %v", err)
}

func TestSignerProducesStandardSignatures(t *testing.T) {
	_, sdk := startCluster(t, 1)
	path := []uint32{0, 5}
	for scheme, derivations := range map[client.Scheme][]client.Derivation{
		client.Ed25519: {{}},
		client.ECDSA:   {{}, {Path: path}},
		client.BIP340:  {{}, {Path: path}, {Taproot: true}, {Path: path, Taproot: true, MerkleRoot: digest[:]}},
	} {
		// Eight keys include both parities.
		keys, err := sdk.CreateKeys(t.Context(), scheme, 8, client.CreateOptions{})
		require.NoError(t, err)
		for _, key := range keys {
			for _, derivation := range derivations {
				signer, err := sdk.NewSigner(&key, client.SignOptions{Derivation: derivation})
				require.NoError(t, err)
				signature, err := signer.Sign(nil, digest[:], crypto.Hash(0))
				require.NoError(t, err)
				switch publicKey := signer.Public().(type) {
				case ed25519.PublicKey:
					require.True(t, ed25519.Verify(publicKey, digest[:], signature))
					_, err = signer.Sign(nil, digest[:], crypto.SHA512)
					requireCode(t, client.CodeInvalidArgument, err)
				case *ecdsa.PublicKey:
					require.True(t, ecdsa.VerifyASN1(publicKey, digest[:], signature))
				default:
					parsedKey, err := schnorr.ParsePubKey(publicKey.(client.SchnorrPublicKey))
					require.NoError(t, err)
					parsed, err := schnorr.ParseSignature(signature)
					require.NoError(t, err)
					require.True(t, parsed.Verify(digest[:], parsedKey))
				}
			}
		}
	}
}

func TestXpubDerivesTheKeyThatSigns(t *testing.T) {
	_, sdk := startCluster(t, 1)
	key := createKey(t, sdk, client.ECDSA)
	xpub, err := key.FormatXpub([]uint32{7})
	require.NoError(t, err)
	account := bip32test.ParseXpub(t, xpub)
	child, _, err := account.Derive([]uint32{1})
	require.NoError(t, err)
	signature, err := sdk.Sign(t.Context(), key.ID, digest[:], client.SignOptions{Derivation: client.Derivation{Path: []uint32{7, 1}}})
	require.NoError(t, err)
	require.Equal(t, child.PublicKey[:], signature.PublicKey)

	_, err = client.ParsePath("m/44'/0")
	require.ErrorContains(t, err, "hardened")
	_, err = createKey(t, sdk, client.Ed25519).FormatXpub(nil)
	requireCode(t, client.CodeInvalidArgument, err)
}

func TestBadInputGetsItsSpecificError(t *testing.T) {
	_, sdk := startCluster(t, 1)
	edwardsKey, schnorrKey := createKey(t, sdk, client.Ed25519), createKey(t, sdk, client.BIP340)
	id, err := keyid.Parse(edwardsKey.ID)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		keyID      string
		message    []byte
		derivation client.Derivation
		expected   client.Code
	}{
		"truncated ID":    {keyID: edwardsKey.ID[:40], expected: client.CodeInvalidArgument},
		"unassigned slot": {keyID: keyid.New(0, id.Shard, 9, id.Scheme, digest[:]).String(), expected: client.CodeKeyNotFound},
		"other key":       {keyID: keyid.New(0, id.Shard, id.Slot, id.Scheme, digest[:]).String(), expected: client.CodeKeyNotFound},
		"unknown group":   {keyID: keyid.New(5, 0, 0, id.Scheme, digest[:]).String(), expected: client.CodeKeyNotFound},
		"long message":    {keyID: edwardsKey.ID, message: make([]byte, 64<<10+1), expected: client.CodeInvalidArgument},
		"longest message": {keyID: edwardsKey.ID, message: make([]byte, 64<<10)},
		"empty message":   {keyID: edwardsKey.ID},
		"short digest":    {keyID: schnorrKey.ID, message: digest[:31], expected: client.CodeInvalidArgument},
		"Ed25519 Taproot": {keyID: edwardsKey.ID, derivation: client.Derivation{Taproot: true}, expected: client.CodeInvalidArgument},
		"hardened path":   {schnorrKey.ID, digest[:], client.Derivation{Path: []uint32{1 << 31}}, client.CodeInvalidArgument},
	} {
		_, err := sdk.Sign(t.Context(), test.keyID, test.message, client.SignOptions{Derivation: test.derivation})
		require.Equal(t, test.expected, client.GetErrorCode(err), "%s: %v", name, err)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = sdk.Sign(canceled, edwardsKey.ID, nil, client.SignOptions{})
	require.ErrorIs(t, err, context.Canceled)
}

func TestOwnerMustSignAndCanTransfer(t *testing.T) {
	_, sdk := startCluster(t, 1)
	phone, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	nextPhone := apitest.DeriveKey("next phone")
	owner, err := client.EncodeOwner(phone.Public())
	require.NoError(t, err)
	nextOwner, err := client.EncodeOwner(nextPhone.Public())
	require.NoError(t, err)
	key, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Owner: owner, OwnerType: auth.Owner(owner).GetType()})
	require.NoError(t, err)
	require.Equal(t, owner, key.Owner)
	signAs := func(signer crypto.Signer) error {
		_, err := sdk.Sign(t.Context(), key.ID, digest[:], client.SignOptions{Owner: signer})
		return err
	}

	requireCode(t, client.CodePermissionDenied, signAs(nil))
	requireCode(t, client.CodePermissionDenied, signAs(nextPhone))
	require.NoError(t, signAs(phone))
	_, err = sdk.SetOwner(t.Context(), key.ID, nextPhone, nextPhone)
	requireCode(t, client.CodePermissionDenied, err)
	_, err = sdk.ScheduleDeletion(t.Context(), key.ID, time.Hour, nil)
	requireCode(t, client.CodePermissionDenied, err)

	key, err = sdk.SetOwner(t.Context(), key.ID, nextPhone, phone)
	require.NoError(t, err)
	require.Equal(t, nextOwner, key.Owner)
	requireCode(t, client.CodePermissionDenied, signAs(phone))
	require.NoError(t, signAs(nextPhone))
}

func TestLifecycleCallsReturnTheChangedRecord(t *testing.T) {
	_, sdk := startCluster(t, 1)
	key, ctx := createKey(t, sdk, client.Ed25519), t.Context()
	requireState := func(expected client.KeyState) func(*client.Key, error) {
		return func(changed *client.Key, err error) {
			require.NoError(t, err)
			require.Equal(t, expected, changed.State)
			require.Equal(t, expected == client.KeyPendingDeletion, !changed.DeleteAt.IsZero())
		}
	}
	requireState(client.KeyDisabled)(sdk.DisableKey(ctx, key.ID))
	requireCode(t, client.CodeKeyDisabled, signDigest(t, sdk, key))
	requireState(client.KeyPendingDeletion)(sdk.ScheduleDeletion(ctx, key.ID, time.Hour, nil))
	requireState(client.KeyDisabled)(sdk.CancelDeletion(ctx, key.ID))
	requireState(client.KeyEnabled)(sdk.EnableKey(ctx, key.ID))
	require.NoError(t, signDigest(t, sdk, key))
	refreshed, err := sdk.RefreshKey(ctx, key.ID)
	require.NoError(t, err)
	require.Equal(t, key.Epoch+1, refreshed.Epoch)
}

func TestListKeysReturnsEachKeyOnce(t *testing.T) {
	_, sdk := startCluster(t, 3)
	var expected []string
	for _, group := range []int{0, 2} {
		for _, scheme := range []client.Scheme{client.Ed25519, client.ECDSA} {
			keys, err := sdk.CreateKeys(t.Context(), scheme, 3, client.CreateOptions{Group: &group})
			require.NoError(t, err)
			expected = append(expected, listIDs(keys)...)
		}
	}
	for _, pageSize := range []int{0, 1, 4, 6, 12} {
		var listed []string
		for options := (client.ListOptions{PageSize: pageSize}); ; {
			page, err := sdk.ListKeys(t.Context(), options)
			require.NoError(t, err)
			require.True(t, pageSize == 0 || len(page.Keys) <= pageSize)
			listed = append(listed, listIDs(page.Keys)...)
			if options.PageToken = page.NextPageToken; page.NextPageToken == "" {
				break
			}
		}
		require.Equal(t, expected, listed, "page size %d", pageSize)
	}
	for _, token := range []string{"-1", "3", "key_"} {
		_, err := sdk.ListKeys(t.Context(), client.ListOptions{PageToken: token})
		requireCode(t, client.CodeInvalidArgument, err)
	}
}

func TestClientFollowsTopologyFromSeeds(t *testing.T) {
	cluster, _ := startSequentialCluster(t, 1)
	profile, err := client.LoadProfile(cluster.ProfilePath)
	require.NoError(t, err)
	profile.TopologyFile, profile.Seeds = "", []client.Seed{{Node: 0, Address: cluster.Nodes[0].Address}, {Node: 1, Address: cluster.Nodes[1].Address}}
	cluster.Nodes[0].SetNetwork(apitest.Refusing)
	sdk, err := client.New(t.Context(), profile, longTimeout)
	require.NoError(t, err)
	defer sdk.Close()
	key := createKey(t, sdk, client.Ed25519)

	// The operator pushes a new group; the first client learns of it from a response header.
	acceptedCount, err := cluster.NewClient(longTimeout).PushTopology(t.Context(), cluster.AddGroups(1).Document)
	require.NoError(t, err)
	require.Equal(t, 13, acceptedCount)
	require.Eventually(t, func() bool { return signDigest(t, sdk, key) == nil && sdk.GetGroupCount() == 2 }, time.Minute, 10*time.Millisecond)

	// A client with the old file finds a key of the new group at once.
	key, err = sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(1)})
	require.NoError(t, err)
	require.NoError(t, signDigest(t, cluster.NewClient(longTimeout), key))

	forged := bytes.Replace(cluster.SignTopology(func(*topology.Topology) {}).Document, []byte("backend"), []byte("another"), 1)
	_, err = sdk.PushTopology(t.Context(), forged)
	requireCode(t, client.CodeInvalidArgument, err)
}

func TestRolesAndRevocationApplyWithoutRestart(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	key := createKey(t, sdk, client.Ed25519)
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].Roles = []topology.Role{topology.RoleSign} })
	require.NoError(t, signDigest(t, sdk, key))
	_, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{})
	requireCode(t, client.CodePermissionDenied, err)
	_, err = sdk.GetStatus(t.Context())
	requireCode(t, client.CodePermissionDenied, err)

	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials = nil })
	requireCode(t, client.CodeUnauthenticated, signDigest(t, sdk, key))
}

func TestStatusWorksWithoutQuorum(t *testing.T) {
	cluster, sdk := startCluster(t, 1)
	for _, node := range cluster.Nodes[2:] {
		node.SetNetwork(apitest.Refusing)
	}
	cluster.Nodes[0].SetFaults(apitest.Faults{AlterStatus: func(status *member.Status) {
		status.CertifiedIndex, status.ShardCount, status.OldestShareAge = 9, 1, time.Minute
		status.Seats[1].State, status.Seats[2].State, status.Seats[3].PendingUpdates = member.StateExpired, member.StateExpired, 18
	}})
	cluster.Nodes[1].SetFaults(apitest.Faults{AlterStatus: func(status *member.Status) { status.ShardCount, status.OldestShareAge = 1, time.Hour }})
	fleet, err := sdk.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, time.Hour, fleet.OldestShareAge, "a higher index proves nothing")
	for node, expected := range []client.SeatStatus{
		{State: client.NodeCurrent}, {State: client.NodeExpired}, {State: client.NodeExpired}, {State: client.NodeUnreachable, PendingUpdates: 18},
	} {
		require.Equal(t, expected, fleet.Nodes[node].SeatStatus, "node %d", node)
	}
	_, err = sdk.GetNodeStatus(t.Context(), 3)
	requireCode(t, client.CodeUnavailable, err)
	_, err = sdk.GetNodeStatus(t.Context(), 7)
	requireCode(t, client.CodeInvalidArgument, err)
}

func TestProfileErrorsNameTheField(t *testing.T) {
	cluster, _ := startCluster(t, 1)
	data, err := os.ReadFile(cluster.ProfilePath)
	require.NoError(t, err)
	path := filepath.Join(filepath.Dir(cluster.ProfilePath), "bom.json")
	require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), data...), 0o600))
	for field, change := range map[string]func(*client.Profile){
		"operator_public_key": func(p *client.Profile) { p.OperatorPublicKey = "12" },
		"ca_certificate_file": func(p *client.Profile) { p.CACertificateFile += ".missing" },
		"credential_key_file": func(p *client.Profile) { p.CredentialKeyFile = p.CACertificateFile },
		"topology_file":       func(p *client.Profile) { p.TopologyFile = "" },
	} {
		profile, err := client.LoadProfile(path)
		require.NoError(t, err)
		change(profile)
		_, err = client.New(t.Context(), profile, longTimeout)
		require.ErrorContains(t, err, field)
	}
}
