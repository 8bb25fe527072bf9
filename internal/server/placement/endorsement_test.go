package placement_test

import (
	"cmp"
	"crypto/ed25519"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/control/proposal"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// signCreation returns the creation of one Ed25519 key with the names and other fields of request.
func signCreation(request auth.Request) *auth.Request {
	request.Operation, request.Scheme, request.Count = auth.CreateKey, keyid.Ed25519, cmp.Or(request.Count, 1)
	request.RequestID, request.ExpiresAtMS = cmp.Or(request.RequestID, auth.GeneratedIDPrefix+"1"), time.Now().Add(time.Minute).UnixMilli()
	request.Sign(apitest.ClusterID, apitest.CredentialID, apitest.DeriveKey(apitest.CredentialID))
	return &request
}

func (c *logCluster) openHTTPClient(node *apitest.Node) (*http.Client, string) {
	transport := &http.Transport{TLSClientConfig: pki.NewClientConfig(c.Roots, node.Number), ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}, "https://" + node.Address
}

func buildClaims(step *dilmunv1.DecideStepRequest) *dilmunv1.EndorseStepsRequest {
	return &dilmunv1.EndorseStepsRequest{Claims: []*dilmunv1.StepClaim{{Step: step}}}
}

// proposeAsCorruptMembers has seats 0 to 2 of the step's group endorse it, adds what the others sign on request, and proposes it.
// It returns the number of signatures.
func (c *logCluster) proposeAsCorruptMembers(step *auth.Request) int {
	route := step.GetRoute()
	log, endorsement := &c.logs[route.Group], new(roster.Signatures)
	digest := groupstate.DigestStep(roster.Scope{ClusterID: apitest.ClusterID, Group: route.Group}, step)
	for i, node := range c.Nodes[int(route.Group)*seat.Count:][:seat.Count] {
		if i < seat.Threshold-1 {
			endorsement[i] = log.Members[i].SignAsMember(digest)
			continue
		}
		response, _ := dilmunv1connect.NewPlacementServiceClient(c.openHTTPClient(node)).EndorseSteps(c.t.Context(), buildClaims(&dilmunv1.DecideStepRequest{
			Request: apiwire.EncodeCreateKeys(step), Options: codec.Marshal(step.StepOptions),
			Route: &dilmunv1.Route{Group: uint32(route.Group), Step: route.Step, NextGroup: uint32(route.NextGroup), BatchSize: route.BatchSize},
		}))
		endorsement[i] = response.GetAttestation().GetSignature()
	}
	endorsed := *step
	endorsed.Endorsement = endorsement
	log.proposeCommand(&groupstate.Command{Request: step})
	log.proposeCommand(&groupstate.Command{Request: &endorsed})
	return endorsement.GetSigners().GetSize()
}

// waitForShortcut waits because an answer does not wait long for the shortcut.
func (c *logCluster) waitForShortcut(name auth.Request) {
	c.t.Helper()
	request := signCreation(name)
	home := request.GetHomeGroup(c.Nodes[0].GetTopology().Topology)
	require.Eventually(c.t, func() bool {
		c.logs[home].Lock()
		defer c.logs[home].Unlock()
		return c.logs[home].State.FindDecision(request.WithRoute(auth.Route{Group: home, BatchSize: 1})).Flags.IsShortcut
	}, time.Minute, time.Millisecond)
}

// Corrupt members of one name's home claim that the route of the other name has led there.
func TestCorruptMemberCannotGiveAnUnusedLabelANewKey(t *testing.T) {
	c := startLogCluster(t)
	funded, labelled := c.findName("funded", 1), c.findName("labelled", 1)
	for _, test := range []struct {
		used, both   client.CreateOptions
		step, idStep uint32
	}{
		{client.CreateOptions{RequestID: funded}, client.CreateOptions{RequestID: funded, Label: c.findName("user", 0)}, 0, 1},
		{client.CreateOptions{Label: labelled}, client.CreateOptions{RequestID: c.findName("unused", 0), Label: labelled}, 1, 0},
	} {
		expected := c.requireKeyID(test.used)
		step := signCreation(auth.Request{RequestID: test.both.RequestID, Label: test.both.Label, StepOptions: auth.StepOptions{IDStep: test.idStep}})
		signatureCount := c.proposeAsCorruptMembers(step.WithRoute(auth.Route{Step: test.step, BatchSize: 1}))
		require.Equal(t, expected, c.requireKeyID(test.both))
		require.Equal(t, seat.Threshold-1, signatureCount)
	}
}

func TestCorruptMemberCannotGiveALabelTheKeyOfARejectedCreation(t *testing.T) {
	c := startLogCluster(t)
	label := c.findName("user", fullGroup)
	rejected := signCreation(auth.Request{Label: label, Owner: testOwner, OwnerType: auth.OwnerEd25519})
	require.Empty(t, c.logs[fullGroup].proposeCommand(&groupstate.Command{Request: rejected.WithRoute(auth.Route{Group: fullGroup, NextGroup: fullGroup, BatchSize: 1})}))
	c.proposeAsCorruptMembers(rejected.WithRoute(auth.Route{Group: 1, NextGroup: 1, Step: 1, BatchSize: 1}))
	c.requireKeyID(client.CreateOptions{Label: label, Group: new(1)})
}

func TestCorruptMemberCannotPointAHomeAtAnotherGroup(t *testing.T) {
	c := startLogCluster(t)
	options := client.CreateOptions{Label: c.findName("user", 0), Group: new(1)}
	expected := c.requireKeyID(options)
	shortcut := signCreation(auth.Request{Label: options.Label, StepOptions: auth.StepOptions{IsShortcut: true}})
	for nextGroup, signatureCount := range []int{seat.Threshold - 1, seat.Count} {
		require.Equal(t, signatureCount, c.proposeAsCorruptMembers(shortcut.WithRoute(auth.Route{NextGroup: uint16(nextGroup), BatchSize: 1})))
		require.Equal(t, expected, c.requireKeyID(client.CreateOptions{Label: options.Label}))
	}
	c.waitForShortcut(auth.Request{Label: options.Label})
}

func TestEachNameOfACreationGetsAShortcut(t *testing.T) {
	c := startLogCluster(t)
	options := client.CreateOptions{Label: c.findName("user", 0), RequestID: c.findName("signup", 1), Group: new(fullGroup)}
	c.requireRejection(client.CodeNoCapacity, options)
	options.Group = new(1)
	expected := c.requireKeyID(options)
	c.waitForShortcut(auth.Request{Label: options.Label})
	c.waitForShortcut(auth.Request{RequestID: options.RequestID})
	c.setGroupNetwork(fullGroup, apitest.Refusing)
	for _, repetition := range []client.CreateOptions{options, {Label: options.Label}, {RequestID: options.RequestID}} {
		require.Equal(t, expected, c.requireKeyID(repetition))
	}
}

// In format 4, a corrupt member of group 1 has recorded a pass at the highest steps before the route reached that group.
func TestLookupShortensARouteOfAnEarlierFormat(t *testing.T) {
	c := startLogCluster(t)
	label := c.findName("user", 0)
	creation := signCreation(auth.Request{Label: label})
	buildStep := func(group uint16, step uint32, nextGroup uint16) groupstate.Command {
		return groupstate.Command{Request: creation.WithRoute(auth.Route{Group: group, Step: step, NextGroup: nextGroup, BatchSize: 1})}
	}
	c.logs[1].AddShard(curve.Ed25519)
	exchangetest.ApplyEarlierEntry(t, c.logs[0].State, 4, buildStep(0, 0, fullGroup))
	exchangetest.ApplyEarlierEntry(t, c.logs[fullGroup].State, 4, buildStep(fullGroup, 1, 1))
	exchangetest.ApplyEarlierEntry(t, c.logs[1].State, 4, buildStep(1, auth.MaxFormat4RouteStep-1, fullGroup), buildStep(1, 1, fullGroup), buildStep(1, 2, 1))
	for range 2 {
		key, err := c.clients["read"].FindKey(t.Context(), client.Ed25519, label)
		require.NoError(t, err)
		require.Equal(t, c.logs[1].State.GetShardKeys(0).GetKey(0).ID.String(), key.ID)
		c.waitForShortcut(auth.Request{Label: label})
		c.setGroupNetwork(fullGroup, apitest.Refusing)
	}
}

func TestShortcutRevivesNoRejectedCreation(t *testing.T) {
	c := startLogCluster(t)
	label, requestID := c.findName("user", 0), c.findName("signup", 0)
	rejected := signCreation(auth.Request{Label: label, RequestID: requestID})
	require.Empty(t, c.logs[0].proposeCommand(&groupstate.Command{Request: rejected.WithRoute(auth.Route{NextGroup: fullGroup, BatchSize: 1})}))
	c.proposeAsCorruptMembers(rejected.WithStepOptions(auth.StepOptions{IDStep: 1}).WithRoute(auth.Route{Group: fullGroup, NextGroup: fullGroup, Step: 1, BatchSize: 1}))

	labelled := c.requireKeyID(client.CreateOptions{Label: label, Group: new(1)})
	c.waitForShortcut(auth.Request{Label: label})
	c.proposeAsCorruptMembers(rejected.WithStepOptions(auth.StepOptions{Names: auth.RequestIDOnly}).WithRoute(auth.Route{Group: fullGroup, NextGroup: 1, Step: 1, BatchSize: 1}))
	c.proposeAsCorruptMembers(rejected.WithStepOptions(auth.StepOptions{IDStep: 2}).WithRoute(auth.Route{Group: 1, NextGroup: 1, Step: auth.KeysStep, BatchSize: 1}))
	require.NotEqual(t, labelled, c.requireKeyID(client.CreateOptions{RequestID: requestID}))
}

func TestLargestStepAndNamePageFitTheLeadersQueue(t *testing.T) {
	var endorsement roster.Signatures
	for i := range endorsement {
		endorsement[i] = make([]byte, ed25519.SignatureSize)
	}
	const maxOwnerSize, maxAssertionSize, maxProofSize = 9 + 5*201, 1 << 10, 4 << 10
	identifier := strings.Repeat("x", auth.MaxIdentifierLength)
	step := signCreation(auth.Request{
		RequestID: identifier, Label: identifier, Group: topology.MaxGroupCount, AllowRedirect: true, BatchSize: auth.MaxCreateCount,
		Owner: make([]byte, maxOwnerSize), OwnerType: auth.OwnerTypeSet, OwnerSignature: make([]byte, maxAssertionSize),
		NewOwnerSignatures: slices.Repeat([][]byte{make([]byte, maxProofSize/5+1)}, 5), Endorsement: &endorsement, EndorsementPath: make([][32]byte, 6),
		StepOptions: auth.StepOptions{IDStep: auth.KeysStep, IsTentative: true, HasLegacyLabel: true, IsNextGroupFull: true},
	}).WithRoute(auth.Route{Group: topology.MaxGroupCount, Step: auth.KeysStep, BatchSize: auth.MaxCreateCount, NextGroup: topology.MaxGroupCount})
	step.CredentialID = identifier
	page := format1.Page{IDs: make([]auth.IDHash, format1.PageSize)}
	require.True(t, proposal.FitsQueue(&groupstate.Command{NamePage: &format1.EndorsedPage{Page: page, Endorsement: endorsement}}))
	// FetchAttested returns 4 signatures.
	clear(endorsement[seat.Threshold:])
	require.True(t, proposal.FitsQueue(&groupstate.Command{Request: step}))
}
