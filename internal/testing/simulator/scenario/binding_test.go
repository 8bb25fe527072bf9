package scenario

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

type ownedKey struct {
	keyring.Key
	ownerKey ed25519.PrivateKey
}

func (c *cluster) signAsOwner(node *simulator.Node, id keyid.ID, ownerKey ed25519.PrivateKey) *simulator.Call {
	digest := sha256.Sum256([]byte("transaction"))
	request := c.AuthorizeRequest(auth.Request{Operation: auth.Sign, KeyID: id, Message: digest[:]})
	require.NoError(c.t, request.SignAsOwner(simulator.ClusterID, ownerKey))
	return node.RunCall(request)
}

// requireSeparateKeys requires that own signs for its owner alone, and that this owner gets no signature for other.
func (c *cluster) requireSeparateKeys(node *simulator.Node, own, other ownedKey) {
	call, scheme := c.signAsOwner(node, own.ID, own.ownerKey), own.ID.Scheme
	require.NoError(c.t, call.Err)
	verifySignature := func(key ownedKey) error {
		return history.VerifySignature(scheme, scheme.FormatPublicKey(key.PublicKey), call.Request.Message, call.Result.Signature, call.Result.RecoveryID)
	}
	require.NoError(c.t, verifySignature(own))
	require.Error(c.t, verifySignature(other), "the signature is valid for the other request's key")
	require.Equal(c.t, apierror.PermissionDenied, apierror.GetCode(c.signAsOwner(node, own.ID, other.ownerKey).Err))
	require.Contains(c.t, []apierror.Code{apierror.KeyNotFound, apierror.PermissionDenied}, apierror.GetCode(c.signAsOwner(node, other.ID, own.ownerKey).Err))
}

// Three corrupt members certify one branch with each pair of honest members, and return to their earlier state in between.
// Both creations have one request ID, so only their owners differ.
func TestSlotThatAForkAssignsTwiceGivesTwoKeys(t *testing.T) {
	for _, scheme := range keyid.Schemes {
		t.Run(scheme.String(), func(t *testing.T) {
			c := startCluster(t, onDemandSettings)
			// The checker permits one history only.
			c.DisableChecker()
			var resets []func()
			for _, corrupt := range c.Nodes[:3] {
				resets = append(resets, corrupt.SaveMachine())
			}
			var keys [2]ownedKey
			var honest [2]*simulator.Node
			for branch := range keys {
				killNodes(c.Nodes[:]...)
				for _, reset := range resets {
					reset()
				}
				running := append(c.Nodes[:3:3], c.Nodes[3+2*branch:][:2]...)
				startNodes(running...)
				c.waitForLeader(running...)
				honest[branch], keys[branch].ownerKey = running[3], exchangetest.DeriveKey("owner", branch)
				owner := auth.Owner(keys[branch].ownerKey.Public().(ed25519.PublicKey))
				creation := auth.Request{Operation: auth.CreateKey, RequestID: "wallet", Scheme: scheme, Count: 1, Owner: owner, OwnerType: owner.GetType()}
				keys[branch].Key = honest[branch].RequireCall(c.AuthorizeRequest(creation)).Keys[0]
			}
			require.Equal(t, [2]any{keys[0].ID.Shard, keys[0].ID.Slot}, [2]any{keys[1].ID.Shard, keys[1].ID.Slot})
			c.requireSeparateKeys(honest[1], keys[1], keys[0])
			require.NotEqual(t, keys[0].GetChainCode(), keys[1].GetChainCode())

			// The procedure for a forked log keeps both keys.
			c.restoreKeys(honest[0], honest[1], keys[0].ID)
			honest[1].RefreshKey(keys[0].ID)
			c.requireSeparateKeys(honest[1], keys[0], keys[1])
			c.requireSeparateKeys(honest[1], keys[1], keys[0])
		})
	}
}
