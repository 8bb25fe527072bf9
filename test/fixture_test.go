package test

import (
	"archive/tar"
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/testing/fixturetest"
)

var fixtureOutputPath = flag.String("write-fixture", "", "the `archive` that TestWriteFixture writes, relative to this package")

// A fixture is an archive of a stopped local cluster, with a list of fixtureKey.
const (
	fixturePattern = "testdata/*.tar.zst"
	maxFixtureSize = 512 << 10

	laggingNode      = fixturetest.LaggingNode
	missedEpochCount = fixturetest.MissedEpochCount
	replacedNode     = 2
	fixtureNamespace = "fees"
)

type fixtureKey = fixturetest.Key

func TestWriteFixture(t *testing.T) {
	if *fixtureOutputPath == "" {
		t.Skip("-write-fixture is not set")
	}
	// The short interval puts roster links and a compacted log into the fixture.
	c := startCluster(t, localcluster.Options{Settings: topology.Settings{RefreshIntervalMS: 4000, ShardSize: 4, SpareShards: 2}})
	_, ed25519Owner, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	p256Owner, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	var keys []fixtureKey
	for _, scheme := range keyid.Schemes {
		for _, owner := range []crypto.Signer{nil, ed25519Owner, p256Owner} {
			keys = append(keys, c.createFixtureKey(scheme, owner))
		}
	}
	labelled, err := c.sdk.CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{Label: "user-1"})
	require.NoError(t, err)
	keys = append(keys, fixtureKey{Key: *labelled, Label: "user-1"}, c.createRecoveringKey())
	keys = append(keys, c.importFixtureKeys()...)
	keys = append(keys, c.createNamedFixtureKey(fixtureNamespace), c.createKeyWithRevokedSessions())
	orders := fixturetest.Orders{Credentials: []fixturetest.Credential{c.addFixtureCredential("payer"), c.addFixtureCredential("former")}}
	c.applyFault(history.ActionKill, replacedNode)
	c.requireCommand(nil, "node", "replace", strconv.Itoa(replacedNode))
	c.applyFault(history.ActionStart, replacedNode)
	c.waitForRecovery()
	c.waitForStatus(allNodes, func(status *client.NodeStatus) error {
		if status.RosterVersion < seat.Count {
			return fmt.Errorf("the roster version is %d, expected at least %d", status.RosterVersion, seat.Count)
		}
		return nil
	})
	c.requireCommand(nil, "fleet", "configure", "--refresh-interval", topology.DefaultRefreshInterval.String())
	c.waitForRecovery()
	require.NoError(t, c.StopNode(c.ctx, laggingNode))

	// The lagging member misses orders, creations, state changes and the refreshes.
	c.requireCommand(nil, "credential", "revoke", orders.Credentials[1].ID)
	orders.Credentials[1].IsRevoked = true
	c.requireCommand(nil, "node", "readmit", "0")
	keys = append(keys, c.createNamedFixtureKey("treasury"), c.createKeyWithRevokedSessions())
	disabled := c.createFixtureKey(keyid.Ed25519, nil)
	_, err = c.sdk.DisableKey(c.ctx, disabled.ID)
	require.NoError(t, err)
	disabled.State = client.KeyDisabled
	keys = append(keys, disabled)
	c.refreshFixtureKeys(keys, missedEpochCount)
	c.waitForEpochs(listKeyRecords(keys), listOtherNodes(laggingNode)...)
	require.NoError(t, c.StopNodes(c.ctx))

	writeJSONFile(t, filepath.Join(c.GetDirectory(), fixturetest.KeysName), keys)
	orders.Members = c.loadTopology().Groups[0].Members
	writeJSONFile(t, filepath.Join(c.GetDirectory(), fixturetest.OrdersName), orders)
	for _, node := range allNodes {
		// The log names paths of this machine.
		require.Empty(t, crashPattern.FindString(c.readLog(node)))
		require.NoError(t, os.Remove(c.GetLogPath(node)))
	}
	archive := compressDirectory(t, c.GetDirectory())
	require.LessOrEqual(t, len(archive), maxFixtureSize)
	require.NoError(t, os.WriteFile(*fixtureOutputPath, archive, 0o600))
}

// compressDirectory uses Zstandard, whose window spans the 7 copies of the log.
func compressDirectory(t *testing.T, directory string) []byte {
	var archive bytes.Buffer
	compressor, err := zstd.NewWriter(&archive, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	require.NoError(t, err)
	writer := tar.NewWriter(compressor)
	require.NoError(t, errors.Join(writer.AddFS(os.DirFS(directory)), writer.Close(), compressor.Close()))
	return archive.Bytes()
}

func (c *cluster) createFixtureKey(scheme keyid.Scheme, owner crypto.Signer) fixtureKey {
	c.t.Helper()
	key := fixtureKey{RequestID: rand.Text()}
	var err error
	if owner != nil {
		key.Owner, err = client.EncodeOwner(owner.Public())
		require.NoError(c.t, err)
		key.OwnerKey, err = x509.MarshalPKCS8PrivateKey(owner)
		require.NoError(c.t, err)
	}
	created, err := c.sdk.CreateKey(c.ctx, scheme, client.CreateOptions{RequestID: key.RequestID, Owner: key.Owner, OwnerType: auth.Owner(key.Owner).GetType()})
	require.NoError(c.t, err)
	key.Key, key.Xpub = *created, formatRootXpub(c.t, created)
	return key
}

// createRecoveringKey starts a recovery that keeps the owner in OwnerKey, so that it signs at any age of the fixture.
func (c *cluster) createRecoveringKey() fixtureKey {
	c.t.Helper()
	keptKey, kept := generateOwner(c.t)
	_, removed := generateOwner(c.t)
	backupKey, backup := generateOwner(c.t)
	key := fixtureKey{RequestID: rand.Text()}
	owner, err := client.OwnerSet{Owners: [][]byte{kept, removed}, RecoveryOwner: backup, RecoveryDelay: 365 * 24 * time.Hour}.Encode()
	require.NoError(c.t, err)
	created, err := c.sdk.CreateKey(c.ctx, keyid.BIP340, client.CreateOptions{RequestID: key.RequestID, Owner: owner})
	require.NoError(c.t, err)
	recovering, err := c.sdk.StartRecovery(c.ctx, created.ID, backupKey, keptKey)
	require.NoError(c.t, err)
	require.NotNil(c.t, recovering.Recovery)
	key.Key, key.Xpub = *recovering, formatRootXpub(c.t, created)
	key.OwnerKey, err = x509.MarshalPKCS8PrivateKey(keptKey)
	require.NoError(c.t, err)
	return key
}

func TestFixturesOpenWithCurrentBinary(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(fixturePattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
	}
}

func checkFixture(t *testing.T, path string) {
	directory, fixture := extractFixture(t, path)
	keys := fixture.Keys
	c := createCluster(t, localcluster.Options{Directory: directory})

	// Without peers, the lagging member reports its own disk, as an unconfirmed record.
	c.applyFault(history.ActionStart, laggingNode)
	c.waitUntil(func() error {
		record, err := c.sdk.GetKey(c.ctx, keys[0].ID)
		if err == nil {
			require.LessOrEqual(t, record.Epoch+missedEpochCount, keys[0].Epoch)
		}
		return err
	})

	// Every keystore is a copy, so the restart check needs all members. In a
	// fixture that is older than the maximum absence, members may have expired.
	c.applyFault(history.ActionStart, listOtherNodes(laggingNode)...)
	c.waitForStatus([]int{laggingNode}, func(status *client.NodeStatus) error {
		if status.State == client.NodeExpired {
			c.requireCommand(nil, "node", "readmit", "0", "1", "2", "3", "4", "5", "6")
		}
		if status.State != client.NodeCurrent || status.Leader < 0 {
			return fmt.Errorf("the state is %s and the leader is %d; waiting for %q", status.State, status.Leader, status.WaitingFor)
		}
		return nil
	})
	c.waitForRecovery()
	c.waitForEpochs(listKeyRecords(keys), allNodes...)

	for _, expected := range keys {
		// A repeated creation returns the confirmed record of the same key.
		sdk := c.sdk
		if expected.Namespace != "" {
			sdk = sdk.WithNamespace(expected.Namespace)
		}
		record, err := sdk.CreateKey(c.ctx, expected.Scheme, client.CreateOptions{RequestID: expected.RequestID, Label: expected.Label, Owner: expected.Owner})
		require.NoError(t, err)
		require.Equal(t, expected.ID, record.ID)
		require.Equal(t, expected.PublicKey, record.PublicKey)
		require.Equal(t, expected.State, record.State)
		require.Equal(t, expected.Owner, record.Owner)
		require.Equal(t, expected.Namespace, record.Namespace)
		require.Equal(t, expected.IsImported, record.IsImported)
		require.Equal(t, expected.Xpub, formatRootXpub(t, record))
		if recovery := expected.Recovery; recovery != nil {
			require.Equal(t, recovery.Owner, record.Recovery.Owner)
			// The time since the fixture was written is an outage, which postpones the end of the delay.
			set, err := client.DecodeOwnerSet(expected.Owner)
			require.NoError(t, err)
			require.WithinRange(t, record.Recovery.RecoverAt, recovery.RecoverAt, time.Now().Add(set.RecoveryDelay+auth.MaxLifetime))
		}
		switch {
		case expected.State == client.KeyDisabled:
			c.waitForSignError(expected.Key, client.CodeKeyDisabled)
			_, err = c.sdk.EnableKey(c.ctx, expected.ID)
			require.NoError(t, err)
		case len(expected.Owner) > 0:
			c.waitForSignError(expected.Key, client.CodePermissionDenied)
		}
	}
	c.checkFixtureSessions(keys)
	if fixture.Orders != nil {
		c.checkFixtureOrders(fixture.Orders, keys)
	}

	// The two sets of signers cover the shares of all 7 members.
	c.signWithFixtureKeys(keys, 3, 4, 5, laggingNode)
	c.signWithFixtureKeys(keys, 0, 1, 2, laggingNode)
	c.waitForRecovery()
	c.refreshFixtureKeys(keys, 1)
	// This needs more than the fixture's spare keys, so the group generates shards.
	created, err := c.sdk.CreateKeys(c.ctx, keyid.BIP340, 2*testShardSize, client.CreateOptions{})
	require.NoError(t, err)
	keys = append(keys, fixtureKey{Key: created[len(created)-1]})
	c.waitForEpochs(listKeyRecords(keys), allNodes...)
	c.signWithFixtureKeys(keys, 0, 2, 4, laggingNode)

	// A repair would hide a file that the binary cannot read.
	for _, node := range allNodes {
		status, err := c.sdk.GetNodeStatus(c.ctx, node)
		require.NoError(t, err)
		require.Zero(t, status.Counters.RepairedShards, "node %d", node)
		require.NotContains(t, c.readLog(node), "rejoin", "node %d", node)
	}
}

// extractFixture returns the cluster's directory, with free addresses and with
// certificates of a new authority, so that none has expired.
func extractFixture(t *testing.T, path string) (directory string, fixture *fixturetest.Fixture) {
	fixture = fixturetest.Extract(t, path)
	directory = fixture.Directory

	manifest, err := provision.LoadManifest(provision.GetManifestPath(directory))
	require.NoError(t, err)
	certificatePEM, keyPEM, err := pki.CreateAuthority(manifest.ClusterID)
	require.NoError(t, err)
	manifest.CACertificate = string(certificatePEM)
	writeJSONFile(t, provision.GetManifestPath(directory), manifest)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.key"), keyPEM, 0o600))

	operator, err := provision.OpenOperator(directory)
	require.NoError(t, err)
	defer operator.Close()
	placements, err := localcluster.AllocateAddresses(len(manifest.Nodes))
	require.NoError(t, err)
	for node, placement := range placements {
		require.NoError(t, operator.SetAddress(node, placement))
		// createCluster installs the certificates and moves the ports, but not the hosts.
		configPath := provision.Host{Directory: directory}.GetConfigPath(node)
		config, err := os.ReadFile(configPath)
		require.NoError(t, err)
		moved := strings.ReplaceAll(string(config), manifest.Nodes[node].Host+":", placement.Host+":")
		require.NoError(t, os.WriteFile(configPath, []byte(moved), 0o600))
	}
	return directory, fixture
}

// signWithFixtureKeys pauses all other members while the 4 signers sign with
// each key. It retries refusals, because the ECDSA setups may be incomplete.
func (c *cluster) signWithFixtureKeys(keys []fixtureKey, signers ...int) {
	c.t.Helper()
	c.applyFault(history.ActionPause, listOtherNodes(signers...)...)
	for _, key := range keys {
		options := client.SignOptions{Owner: c.parseOwnerKey(key)}
		c.waitUntil(func() error {
			signature, err := c.signWithOptions(c.sdk, key.Key, options)
			if err == nil {
				require.ElementsMatch(c.t, signers, signature.Signers)
			}
			return err
		})
	}
	c.applyFault(history.ActionResume, listOtherNodes(signers...)...)
}

// parseOwnerKey returns nil for a key without an owner.
func (c *cluster) parseOwnerKey(key fixtureKey) crypto.Signer {
	if len(key.OwnerKey) == 0 {
		return nil
	}
	owner, err := x509.ParsePKCS8PrivateKey(key.OwnerKey)
	require.NoError(c.t, err)
	return owner.(crypto.Signer)
}

func (c *cluster) waitForSignError(key client.Key, expected client.Code) {
	c.t.Helper()
	c.waitForSignErrorWithOwner(c.sdk, key, nil, expected)
}

func (c *cluster) waitForSignErrorWithOwner(sdk *client.Client, key client.Key, owner crypto.Signer, expected client.Code) {
	c.t.Helper()
	c.waitUntil(func() error {
		_, err := c.signWithOptions(sdk, key, client.SignOptions{Owner: owner})
		require.Error(c.t, err, "key %s signed, expected %s", key.ID, expected)
		if client.GetErrorCode(err) == expected {
			return nil
		}
		return err
	})
}

func (c *cluster) refreshFixtureKeys(keys []fixtureKey, epochCount int) {
	c.t.Helper()
	records := listKeyRecords(keys)
	c.refreshKeys(records, epochCount)
	for index, record := range records {
		keys[index].Key = record
	}
}

func listKeyRecords(keys []fixtureKey) (records []client.Key) {
	for _, key := range keys {
		records = append(records, key.Key)
	}
	return records
}

func formatRootXpub(t *testing.T, key *client.Key) string {
	if key.Scheme == keyid.Ed25519 {
		return ""
	}
	xpub, err := key.FormatXpub(nil)
	require.NoError(t, err)
	return xpub
}

func writeJSONFile(t *testing.T, path string, value any) {
	text, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, text, 0o600))
}
