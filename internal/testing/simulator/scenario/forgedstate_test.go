package scenario

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// Members that adopted the forged state would sign without the owner.
func TestRemedyNamesNoStateThatAnotherSurvivorContradicts(t *testing.T) {
	c := startCluster(t, onDemandSettings)
	owner := auth.Owner(exchangetest.DeriveKey("owner", 0).Public().(ed25519.PublicKey))
	key := c.Nodes[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, Owner: owner, OwnerType: owner.GetType()})).Keys[0]
	c.WaitForConvergence(recoveryTimeout)
	lost, corrupt := c.Nodes[:4], c.Nodes[4]
	c.deleteLogs(lost...)
	state, err := groupstate.DecodeSnapshot(c.GetCertifiedState().EncodeSnapshot(), roster.GetPublicKey(c.OperatorKey))
	require.NoError(t, err)
	state.Shards[key.ID.Shard].Slots[key.Index].Owner = nil
	forged := state.EncodeSnapshot()
	c.interceptMessages(func(p *simulator.Packet, message *member.Message) bool {
		var summary rejoin.Summary
		if response := message.TransferResponse; response != nil && p.From == corrupt && codec.Unmarshal(response.Data, &summary) == nil {
			summary.Size, summary.Hash = uint64(len(forged)), sha256.Sum256(forged)
			response.Data = codec.Marshal(summary)
		}
		return true
	})
	c.AdvanceTime(2 * time.Second)
	for _, node := range lost {
		require.NotRegexp(t, adoptionOrderPattern, node.GetStatus().Remedy)
		require.Contains(t, node.GetStatus().Remedy, "nodes [5 6] have")
	}
	corrupt.Kill()
	c.AdvanceTime(2 * time.Second)
	c.orderAdoption(c.requireAdoptionRemedy(lost...), lost...)
	c.Intercept = nil
	corrupt.Start()
	c.WaitForConvergence(recoveryTimeout)
	call := lost[0].RunCall(c.AuthorizeRequest(auth.Request{Operation: auth.Sign, KeyID: key.ID, Message: []byte("transaction")}))
	require.Equal(t, apierror.PermissionDenied, apierror.GetCode(call.Err))
}
