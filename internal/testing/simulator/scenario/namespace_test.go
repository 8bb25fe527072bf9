package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// A simulated node passes each request on as a corrupt one does, without the API's check of its namespace.
func TestSignersAndTheLogCheckTheNamespace(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	creation := auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Label: "main", Namespace: "treasury"}
	treasury := c.Nodes[0].RequireCall(c.AuthorizeRequest(creation)).Keys[0]
	enabling := c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.EnableKey, KeyID: treasury.ID})).Request
	c.UpdateTopology(func(next *topology.Topology) {
		next.FindCredential(simulator.CredentialID).Namespaces = []string{"fees"}
	})
	c.PushTopology(seat.Full)
	c.WaitForConvergence(recoveryTimeout)

	lookup, unused := creation, creation
	lookup.FindOnly, unused.Label = true, "other"
	for name, request := range map[string]*auth.Request{
		"signature": c.NewSignRequest(treasury.ID), "signature in the default namespace": c.NewSignRequest(c.keyID), "repetition": enabling,
		"change": c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: treasury.ID}), "lookup": c.AuthorizeRequest(lookup), "creation": c.AuthorizeRequest(unused),
	} {
		require.Equal(t, apierror.PermissionDenied, apierror.GetCode(c.Nodes[1].RunCall(request).Err), name)
	}
	require.Equal(t, treasury.State, c.GetCertifiedState().GetShardKeys(treasury.ID.Shard).GetKey(treasury.Index).State)

	creation.Namespace = "fees"
	own := c.Nodes[0].RequireCall(c.AuthorizeRequest(creation)).Keys[0]
	require.NotEqual(t, treasury.ID, own.ID)
	c.Nodes[6].Kill()
	c.Nodes[6].WipeDataDirectory()
	c.Nodes[6].Start()
	c.WaitForConvergence(recoveryTimeout)
	rejoined, err := c.Nodes[6].Ring.FindKey(treasury.ID)
	require.NoError(t, err)
	require.Equal(t, "treasury", rejoined.Namespace)
	c.Nodes[6].RequireSignature(own.ID)
}
