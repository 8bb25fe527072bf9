package placement_test

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func (c *logCluster) requireKeyID(options client.CreateOptions) string {
	c.t.Helper()
	key, err := c.sdk.CreateKey(c.t.Context(), client.Ed25519, options)
	require.NoError(c.t, err)
	return key.ID
}

func (c *logCluster) requireRejection(code client.Code, options client.CreateOptions) {
	c.t.Helper()
	_, err := c.sdk.CreateKey(c.t.Context(), client.Ed25519, options)
	require.Equal(c.t, code, client.GetErrorCode(err), err)
	require.True(c.t, client.IsRejected(err), err)
}

func TestRejectedCreationsLeaveTheLabelForAnExistingKey(t *testing.T) {
	c := startLogCluster(t)
	label, funded, other := c.findName("user", 0), c.findName("funded", 0), c.findName("other", 1)
	expected, otherKeyID := c.requireKeyID(client.CreateOptions{RequestID: funded}), c.requireKeyID(client.CreateOptions{RequestID: other})
	c.requireRejection(client.CodeConflict, client.CreateOptions{RequestID: other, Label: label, Owner: testOwner, OwnerType: client.OwnerEd25519})
	c.requireRejection(client.CodeConflict, client.CreateOptions{RequestID: other, Label: label, Group: new(fullGroup)})
	c.requireRejection(client.CodeNoCapacity, client.CreateOptions{Label: label, Group: new(fullGroup), Owner: testOwner, OwnerType: client.OwnerEd25519})
	_, err := c.sdk.ScheduleDeletion(t.Context(), otherKeyID, time.Hour, nil)
	require.NoError(t, err)
	// The route grows beyond the steps of log format 3.
	for range auth.MaxRouteStep/2 + 2 {
		c.requireRejection(client.CodeKeyDisabled, client.CreateOptions{RequestID: other, Label: label})
		c.requireRejection(client.CodeNoCapacity, client.CreateOptions{Label: label, Group: new(fullGroup)})
	}
	require.Equal(t, expected, c.requireKeyID(client.CreateOptions{RequestID: funded, Label: label}))
	require.Equal(t, expected, c.requireKeyID(client.CreateOptions{Label: label}))
}

// applyEarlierStep has group 0, whose log must have no later format, record the first step of a creation.
func (c *logCluster) applyEarlierStep(format int, request auth.Request, nextGroup uint16) {
	home := &c.logs[0]
	request.Operation, request.Scheme, request.Count = auth.CreateKey, cmp.Or(request.Scheme, keyid.Ed25519), 1
	request.ExpiresAtMS, request.Route = time.Now().UnixMilli(), &auth.Route{BatchSize: 1, NextGroup: nextGroup}
	if request.Owner != nil {
		request.OwnerType = auth.OwnerEd25519
	}
	request.Sign(apitest.ClusterID, apitest.CredentialID, apitest.DeriveKey(apitest.CredentialID))
	placementCount := len(exchangetest.ListPlacements(home.State))
	exchangetest.ApplyEarlierEntry(c.t, home.State, format, groupstate.Command{Request: &request})
	require.Greater(c.t, len(exchangetest.ListPlacements(home.State)), placementCount)
}

func TestRequestIDKeepsTheLabelsAndSchemesOfEarlierFormats(t *testing.T) {
	for _, format := range []int{2, 3} {
		c := startLogCluster(t)
		home := &c.logs[0]
		home.AddShard(curve.Ed25519)
		home.AddShard(curve.Secp256k1)
		user, second := c.findName("user", 0), c.findName("second", 0)
		c.applyEarlierStep(format, auth.Request{RequestID: user, Label: user}, 0)
		c.applyEarlierStep(format, auth.Request{RequestID: user, Label: second}, 0)
		c.applyEarlierStep(format, auth.Request{RequestID: user, Label: user, Scheme: keyid.BIP340}, 0)
		home.State.ApplyEntry(groupstate.EncodeEntry(nil, nil), [32]byte{})
		keys := home.State.ListKeys(&groupstate.Outcome{Slots: []groupstate.SlotRange{{Count: 2}, {Shard: 1, Count: 1}}})
		for range 2 {
			for index, label := range []string{user, second, user} {
				key, err := c.sdk.CreateKey(t.Context(), keys[index].ID.Scheme, client.CreateOptions{RequestID: user, Label: label})
				require.NoError(t, err, "format %d", format)
				require.Equal(t, keys[index].ID.String(), key.ID)
			}
			require.Equal(t, keys[0].ID.String(), c.requireKeyID(client.CreateOptions{RequestID: user}))
		}
		c.requireRejection(client.CodeConflict, client.CreateOptions{RequestID: user, Label: "unused"})
	}
}

func TestRequestIDKeepsTheOwnersOfItsLabelsOfFormat2(t *testing.T) {
	c := startLogCluster(t)
	home, user := &c.logs[0], c.findName("user", 0)
	home.AddShard(curve.Ed25519)
	home.AddShard(curve.Secp256k1)
	c.applyEarlierStep(2, auth.Request{RequestID: user, Label: user}, 0)
	c.applyEarlierStep(2, auth.Request{RequestID: user, Label: user, Scheme: keyid.BIP340, Owner: testOwner}, 0)
	home.State.ApplyEntry(groupstate.EncodeEntry(nil, nil), [32]byte{})
	keys := home.State.ListKeys(&groupstate.Outcome{Slots: []groupstate.SlotRange{{Count: 1}, {Shard: 1, Count: 1}}})
	creations := []client.CreateOptions{{RequestID: user, Label: user}, {RequestID: user, Label: user, Owner: testOwner, OwnerType: client.OwnerEd25519}}
	for _, index := range []int{0, 1, 0, 1} {
		key, err := c.sdk.CreateKey(t.Context(), keys[index].ID.Scheme, creations[index])
		require.NoError(t, err)
		require.Equal(t, keys[index].ID.String(), key.ID)
	}
	c.requireRejection(client.CodeConflict, creations[1])
}

func TestNamesOfLogFormat3KeepTheirKeys(t *testing.T) {
	c := startLogCluster(t)
	home := &c.logs[0]
	for range 2 {
		home.AddShard(curve.Ed25519)
	}
	applyStep := func(requestID, label string, nextGroup uint16, owner []byte) {
		c.applyEarlierStep(3, auth.Request{RequestID: requestID, Label: label, Owner: owner}, nextGroup)
	}
	split, shared, second, passed, reserved := c.findName("split", 0), c.findName("shared", 0), c.findName("second", 0), c.findName("passed", 0), c.findName("reserved", 0)
	applyStep(split, "", 0, nil)
	applyStep(auth.GeneratedIDPrefix+"1", split, 0, nil)
	applyStep(shared, shared, 0, nil)
	applyStep(shared, second, 0, nil)
	applyStep(c.findName("failed", 1), passed, 0, nil)
	applyStep(auth.GeneratedIDPrefix+"2", reserved, fullGroup, testOwner)
	home.State.ApplyEntry(groupstate.EncodeEntry(nil, nil), [32]byte{})
	keys := home.State.ListKeys(&groupstate.Outcome{Slots: []groupstate.SlotRange{{Count: 3}, {Shard: 1, Count: 1}}})

	for index, options := range []client.CreateOptions{{RequestID: split}, {Label: split}, {RequestID: shared, Label: shared}, {RequestID: shared, Label: second}} {
		require.Equal(t, keys[index].ID.String(), c.requireKeyID(options))
	}
	c.requireRejection(client.CodeConflict, client.CreateOptions{RequestID: split, Label: split})
	require.Equal(t, keys[0].ID.String(), c.requireKeyID(client.CreateOptions{RequestID: split, Label: passed}))
	c.requireKeyID(client.CreateOptions{RequestID: reserved, Label: reserved})
	c.requireRejection(client.CodeConflict, client.CreateOptions{RequestID: reserved, Label: second})
}

func TestLabelNeedsOnlyItsHomeAndTheGroupOfItsKey(t *testing.T) {
	c := startLogCluster(t)
	direct, passed := c.findName("direct", 0), c.findName("passed", 0)
	expected := c.requireKeyID(client.CreateOptions{RequestID: c.findName("signup", fullGroup), Label: direct, Group: new(0)})
	c.requireRejection(client.CodeNoCapacity, client.CreateOptions{Label: passed, Group: new(fullGroup)})
	c.requireKeyID(client.CreateOptions{Label: passed})
	c.waitForShortcut(auth.Request{Label: passed})
	c.setGroupNetwork(fullGroup, apitest.Refusing)
	require.Equal(t, expected, c.requireKeyID(client.CreateOptions{Label: direct}))
	_, err := c.NewClient(client.Options{}).FindKey(t.Context(), client.Ed25519, passed)
	require.NoError(t, err)
}

func TestCreationAvoidsAGroupWhoseMembersCannotReachEachOther(t *testing.T) {
	cluster := apitest.StartCluster(t, 1)
	cluster.AddGroups(1)
	cluster.PublishTopology(func(*topology.Topology) {})
	for _, node := range cluster.Nodes[seat.Count:] {
		node.SetFaults(apitest.Faults{AlterStatus: func(status *member.Status) {
			for i := range seat.Full.Without(seat.Index(node.Number % seat.Count)).All() {
				status.Seats[i].State = member.StateUnreachable
			}
		}})
	}
	sdk := cluster.NewClient(longTimeout).WithNode(0)
	for i := range 8 {
		_, err := sdk.CreateKey(t.Context(), client.Ed25519, client.CreateOptions{RequestID: fmt.Sprint("user-", i)})
		require.NoError(t, err)
	}
	require.Zero(t, cluster.Groups[1].CountKeys())
}

func TestRequestIDOfAChangeConflictsInEveryGroup(t *testing.T) {
	c := startLogCluster(t)
	var errs []error
	for group := range 2 {
		id, err := keyid.Parse(c.requireKeyID(client.CreateOptions{Group: &group}))
		require.NoError(t, err)
		errs = append(errs, c.sendChange(signChange(auth.Request{Operation: auth.DisableKey, KeyID: id})))
	}
	require.NoError(t, errs[0])
	testenv.ExpectLimit(t, "The request ID of a change holds in one group", func(t require.TestingT) { require.Error(t, errs[1]) })
}

func signChange(request auth.Request) *auth.Request {
	request.RequestID, request.ExpiresAtMS = "change", time.Now().Add(time.Minute).UnixMilli()
	request.Sign(apitest.ClusterID, apitest.CredentialID, apitest.DeriveKey(apitest.CredentialID))
	return &request
}

func (c *logCluster) sendChange(request *auth.Request) error {
	node := c.Nodes[int(request.GetGroup())*seat.Count]
	transport := &http.Transport{TLSClientConfig: pki.NewClientConfig(c.Roots, node.Number), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	_, err := apiwire.SendUpdateKey(c.t.Context(), dilmunv1connect.NewKeyServiceClient(&http.Client{Transport: transport}, "https://"+node.Address), request)
	return err
}

func TestOnlyADefectOfTheStatementIsRejectedWithoutTheLog(t *testing.T) {
	c := startLogCluster(t)
	id, err := keyid.Parse(c.requireKeyID(client.CreateOptions{}))
	require.NoError(t, err)
	require.True(t, client.IsRejected(apiwire.DecodeError(c.sendChange(signChange(auth.Request{Operation: auth.ScheduleDeletion, KeyID: id, DeletionDelayMS: 1})))))
	request := signChange(auth.Request{Operation: auth.DisableKey, KeyID: id})
	malformed := *request
	malformed.OwnerSignature = make([]byte, 2000)
	failure := apiwire.DecodeError(c.sendChange(&malformed))
	require.Equal(t, client.CodeInvalidArgument, failure.Code)
	require.False(t, client.IsRejected(failure))
	require.NoError(t, c.sendChange(request))
}
