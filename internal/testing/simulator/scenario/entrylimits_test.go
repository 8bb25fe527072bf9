package scenario

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// addFiller adds a credential whose shortest possible namespaces take about size bytes.
func addFiller(size int) func(*topology.Topology) {
	return func(next *topology.Topology) {
		credential := topology.Credential{ID: fmt.Sprint("filler-", next.Version), Roles: []topology.Role{topology.RoleRead}, AddedVersion: next.Version}
		credential.PublicKey = roster.GetPublicKey(exchangetest.DeriveKey(credential.ID))
		for remaining := size; remaining > 0; {
			namespace := strconv.FormatInt(int64(len(credential.Namespaces)), 36)
			credential.Namespaces, remaining = append(credential.Namespaces, namespace), remaining-len(namespace)-len(`"",`)
		}
		next.Credentials = append(slices.Clone(next.Credentials), credential)
	}
}

func TestFullTopologyBlocksNoOrder(t *testing.T) {
	c := startUncheckedCluster(t)
	c.certifyTopology(seat.Full, addFiller(1))
	c.certifyTopology(seat.Full, addFiller(topology.MaxSize-len(c.Topology.Document)-500))
	require.InDelta(t, topology.MaxSize-350, len(c.Topology.Document), 100)

	// Without its certificate, this version is within the limit.
	refused := c.ProposeTopology(seat.Full, addFiller(500))
	require.Less(t, len(refused.Document), topology.MaxSize)
	require.ErrorContains(t, c.GetCertifiedState().CheckCandidate(refused), "revoke the credentials")
	c.AdvanceTime(3 * time.Second)

	c.certifyTopology(seat.Full, func(next *topology.Topology) { next.GetMember(0).APIAddress = strings.Repeat("a", 1000) + ":1" })
	require.Greater(t, len(c.Topology.Document), topology.MaxSize)
	replaced := c.listFollowers()[0].Seat
	c.ReplaceMachine(replaced).Kill()
	c.PushTopology(seat.Full)
	c.Nodes[replaced].Start()
	c.waitForState(c.Nodes[replaced], member.StateCurrent)
}

// startCommaBurst submits requests that fill one entry, and whose owners' signatures look like JSON.
func (c *cluster) startCommaBurst(node *simulator.Node) {
	commas := bytes.Repeat([]byte{','}, 1024)
	for range 300 {
		request := c.AuthorizeRequest(auth.Request{Operation: auth.SetOwner, KeyID: c.keyID, Owner: auth.Owner(c.Topology.Credentials[0].PublicKey[:])})
		request.OwnerSignature, request.NewOwnerSignatures = commas, slices.Repeat([][]byte{commas}, auth.MaxOwnerCount)
		request.SignWithOwnerSignatures(c.Topology.ClusterID, c.CredentialKey)
		node.StartCall(request)
	}
}

func TestCommasInSignaturesHaltNoLog(t *testing.T) {
	c := startUncheckedCluster(t)
	leader, followers := c.GetLeader(), c.listFollowers()
	killNodes(followers[3:]...)
	c.AdvanceTime(3 * time.Second)
	term := leader.GetStatus().Term
	c.startCommaBurst(leader)
	followers[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: c.keyID}))
	require.Equal(t, term, leader.GetStatus().Term)
}

// Release 82e9f125 leaves such a group behind: only the leader has the entry, and all 4 restart.
func TestGroupResumesFromAnUncertifiedEntryOfCommas(t *testing.T) {
	c := startUncheckedCluster(t)
	leader, followers := c.GetLeader(), c.listFollowers()
	killNodes(followers[3:]...)
	c.AdvanceTime(3 * time.Second)
	c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool { return len(listEntries(message)) == 0 })
	retainedBytes := leader.GetStatus().RetainedBytes
	c.startCommaBurst(leader)
	c.AdvanceTime(time.Second)
	require.Greater(t, leader.GetStatus().RetainedBytes, retainedBytes+1<<20)
	running := append(followers[:3:3], leader)
	killNodes(running...)
	c.Intercept = nil
	startNodes(running...)
	c.waitForLeader(running...)
	followers[0].RequireCall(c.AuthorizeRequest(auth.Request{Operation: auth.DisableKey, KeyID: c.keyID}))
}
