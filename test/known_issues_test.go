package test

import (
	"crypto/ed25519"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

// The client holds one operator's revocation, which has the version of the approved order that adds group 1.
func TestRevocationHidesNoApprovedOrderFromAReleasedSDK(t *testing.T) {
	c := apitest.StartCluster(t, 2)
	key, err := c.NewClient(client.Options{Timeout: time.Minute}).CreateKey(t.Context(), client.Ed25519, client.CreateOptions{Group: new(1)})
	require.NoError(t, err)
	approveOrder := func(base *topology.Signed, change func(*topology.Topology), names ...string) *topology.Signed {
		var keys []ed25519.PrivateKey
		for _, name := range names {
			keys = append(keys, apitest.DeriveKey(name))
		}
		return ordertest.ApproveChange(t, base, change, keys...)
	}
	groups := c.Nodes[0].GetTopology().Groups
	base := approveOrder(c.SignTopology(func(next *topology.Topology) { next.Groups = next.Groups[:1] }), func(next *topology.Topology) {
		next.Credentials = append(next.Credentials, topology.Credential{ID: "unused", PublicKey: roster.GetPublicKey(apitest.DeriveKey("unused")), Roles: topology.AllRoles})
		operators := topology.OperatorSet{Threshold: 2}
		for _, name := range []string{"alice", "bob", "carol"} {
			operators.Members = append(operators.Members, topology.Operator{Name: name, PublicKey: roster.GetPublicKey(apitest.DeriveKey(name))})
		}
		next.Operators = operators.BindToCluster(next.ClusterID)
	}, "operator", "alice", "bob")
	revoked, err := base.RevokeCredential("unused", apitest.DeriveKey("carol"))
	require.NoError(t, err)
	approved := approveOrder(base, func(next *topology.Topology) { next.Groups = groups }, "alice", "bob")
	for _, node := range c.Nodes {
		require.NoError(t, node.AdoptTopology(t.Context(), approved.Document))
	}
	release := buildRelease(t, "9fe3d9d")
	readKey := func(held *topology.Signed) ([]byte, error) {
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(c.ProfilePath), "topology.json"), held.Document, 0o600))
		return exec.CommandContext(t.Context(), release, "--profile", c.ProfilePath, "key", "get", key.ID).CombinedOutput()
	}
	output, err := readKey(revoked)
	require.NoError(t, err, "%s", output)
	output, err = readKey(base)
	require.NoError(t, err, "%s", output)
}
