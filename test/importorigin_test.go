package test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestImportedAccountKeepsItsXpub(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	sdk := c.openClientWithRoles("importer", "import,read")
	secret, chainCode := sha256.Sum256([]byte("account")), sha256.Sum256([]byte("chain code"))
	buildAccount := func(depth uint8, fingerprint []byte, index uint32) *hdkeychain.ExtendedKey {
		return hdkeychain.NewExtendedKey(chaincfg.MainNetParams.HDPrivateKeyID[:], secret[:], chainCode[:], fingerprint, depth, index, true)
	}
	account := buildAccount(3, []byte{1, 2, 3, 4}, hdkeychain.HardenedKeyStart)
	importKey := func(label string, xprv *hdkeychain.ExtendedKey) (*client.Key, error) {
		return sdk.ImportKey(c.ctx, client.ImportInput{Scheme: client.ECDSA, Label: label, PrivateKey: xprv.String()})
	}
	requireXpub := func(label string, xprv, expected *hdkeychain.ExtendedKey) string {
		key, err := importKey(label, xprv)
		require.NoError(t, err)
		xpub, err := key.FormatXpub(nil)
		require.NoError(t, err)
		expected, err = expected.Neuter()
		require.NoError(t, err)
		require.Equal(t, expected.String(), xpub)
		require.Equal(t, expected.Depth() != xprv.Depth(), key.LacksOrigin)
		return key.ID
	}
	require.Equal(t, requireXpub("new", account, account), requireXpub("new", account, account))
	_, err := importKey("new", buildAccount(3, []byte{1, 2, 3, 5}, hdkeychain.HardenedKeyStart))
	require.Equal(t, client.CodeConflict, client.GetErrorCode(err), err)

	// Release 82e9f125 sends this request for the account, because it states no origin.
	master := buildAccount(0, make([]byte, 4), 0)
	require.Equal(t, requireXpub("earlier", master, master), requireXpub("earlier", account, master))
}

func TestBulkImportStaysWithinTheLimitsOfRequests(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 14, Settings: topology.Settings{ShardSize: 256}})
	importKeys := func(t *testing.T, sdk *client.Client, count int, change func(*client.ImportInput)) {
		imports := make([]*client.Import, count)
		for index := range imports {
			input, _ := deriveImport(index)
			input.Scheme = client.Ed25519
			change(&input)
			var err error
			imports[index], err = client.ParseImport(input)
			require.NoError(t, err)
		}
		results, err := sdk.ImportKeys(c.ctx, imports, client.ImportOptions{StallTimeout: 5 * time.Minute})
		require.NoError(t, err)
		require.Len(t, results, count)
		for _, result := range results {
			require.NoError(t, result.Err)
		}
	}
	profile, err := client.LoadProfile(c.GetProfilePath())
	require.NoError(t, err)
	openClient := func(t *testing.T, options client.Options) *client.Client {
		sdk, err := client.New(c.ctx, profile, options)
		require.NoError(t, err)
		t.Cleanup(func() { sdk.Close() })
		return sdk
	}

	t.Run("one group gets more keys than a reservation has", func(t *testing.T) {
		if testenv.HasRaceDetector() {
			t.Skip("with the race detector, 2,048 imports take more than 1,600 s of CPU time")
		}
		importKeys(t, openClient(t, client.Options{}), 2*auth.MaxCreateCount, func(*client.ImportInput) {})
	})
	t.Run("large owners in JSON", func(t *testing.T) {
		var passkeys [][]byte
		for range auth.MaxOwnerCount + 1 {
			passkeys = append(passkeys, exchangetest.NewPasskey(t, strings.Repeat("a", 60)+".wallet.example").Owner)
		}
		owner, err := client.OwnerSet{Owners: passkeys[1:], RecoveryOwner: passkeys[0], RecoveryDelay: time.Hour}.Encode()
		require.NoError(t, err)
		importKeys(t, openClient(t, client.Options{Protocol: client.ProtocolJSON}), 160, func(input *client.ImportInput) {
			input.Owner, input.Label = owner, fmt.Sprintf("%s%08s", strings.Repeat(`"`, 120), input.Label)
		})
	})
}
