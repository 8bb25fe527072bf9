package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func TestReversalAfterACheckpointEnrollsTheLastMemberKey(t *testing.T) {
	const newMachine = 7
	f := startFleet(t)
	// A refresh after the replacement would outdate the former machine's shares.
	f.runOrder("fleet configure --refresh-interval 4h")
	key := f.backend.createKey("ed25519")
	sdk := f.openClient()
	fetchKey := func() roster.Key {
		members, _ := sdk.FetchRoster(t.Context(), 0) // After an error the key is zero.
		return members.Keys[3]
	}
	f.initHost(newMachine, "--replace 3 --out replacement")
	f.proposeOrder("node replace 3 --request replacement/request-3.json --host %s", f.getHost(newMachine))
	proposedKey := fetchKey()
	require.NotZero(t, proposedKey)
	require.Eventually(t, func() bool {
		// A requested refresh rotates the key of each live member.
		_, err := f.backend.tryCommand("key refresh %s", key.KeyID)
		present := fetchKey()
		return err == nil && present != proposedKey && present != roster.Key{}
	}, waitTimeout, pollInterval, "the former machine rotates its key while the order awaits its approvals")
	f.runCommand("fleet wait --all")
	f.submitProposal("alice", "bob")
	f.killNodes(3)
	f.runOrder("fleet checkpoint")
	f.removeShardFiles("shard-*.sealed", 4, 5, 6)

	f.requireFailure("but the group proves the key", "node replace 3 --withdraw --member-key %x", proposedKey[:])
	f.runOrder("node replace 3 --withdraw")
	f.runOrder("node readmit 3")
	f.restartNodes(3)
	f.backend.retryCommand(fmt.Sprintf("sign %s --message-hex %s", key.KeyID, testDigest))
	f.backend.signAndVerify(key, key.PublicKey, "")
}
