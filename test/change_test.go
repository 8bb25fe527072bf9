package test

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// signChange signs a request as the given credential.
func (c *cluster) signChange(request auth.Request, credentialID string, key ed25519.PrivateKey) *auth.Request {
	request.RequestID, request.ExpiresAtMS = rand.Text(), time.Now().Add(auth.MaxLifetime/2).UnixMilli()
	request.Sign(c.loadTopology().ClusterID, credentialID, key)
	return &request
}

// sendChange sends a signed lifecycle request to one node, and returns its error or nil.
func (c *cluster) sendChange(node int, request *auth.Request) *apierror.Error {
	service, _ := c.openRawClient(node)
	if _, err := apiwire.SendUpdateKey(c.ctx, service, request); err != nil {
		return apiwire.DecodeError(err)
	}
	return nil
}

// requireRejection sends the same signed bytes to every node.
func (c *cluster) requireRejection(code apierror.Code, request *auth.Request) {
	c.t.Helper()
	for _, node := range allNodes {
		failure := c.sendChange(node, request)
		require.NotNil(c.t, failure, "node %d applied %v", node, request.Operation)
		require.Equal(c.t, code, failure.Code, failure)
		require.Equal(c.t, apierror.OutcomeRejected, failure.Outcome, failure)
	}
}

func (c *cluster) requireKeyState(expected client.KeyState, keyID string) {
	c.t.Helper()
	key, err := c.sdk.GetKey(c.ctx, keyID)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, key.State)
}

// addCredential authorizes a private key under a credential ID.
func (c *cluster) addCredential(id, roles string, key ed25519.PrivateKey) {
	publicKey := hex.EncodeToString(key.Public().(ed25519.PublicKey))
	c.requireCommand(nil, "credential", "add", id, "--role", roles, "--public-key", publicKey, "--out", filepath.Join(c.t.TempDir(), id))
	c.waitForStatus(allNodes, func(status *client.NodeStatus) error {
		if expected := c.loadTopology().Version; status.TopologyVersion < expected {
			return fmt.Errorf("the topology version is %d, expected %d", status.TopologyVersion, expected)
		}
		return nil
	})
}

func TestChangeWithAFinalErrorNeverTakesEffect(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	key := c.createKeys(1)[0]
	id, credentialID := c.parseKeyID(key), c.loadProfile().CredentialID
	_, credentialKey := c.openRawClient(0)
	scheduleDeletion := func() {
		_, err := c.sdk.ScheduleDeletion(c.ctx, key.ID, time.Hour, nil)
		require.NoError(t, err)
	}
	cancelDeletion := func() {
		_, err := c.sdk.CancelDeletion(c.ctx, key.ID)
		require.NoError(t, err)
	}

	cancellation := c.signChange(auth.Request{Operation: auth.CancelDeletion, KeyID: id}, credentialID, credentialKey)
	c.requireRejection(apierror.Conflict, cancellation)
	scheduleDeletion()
	c.requireRejection(apierror.Conflict, cancellation)

	// A paused member holds a copy of the request while another rejects it.
	nodes := c.listNodesFromLeader()
	enabling := c.signChange(auth.Request{Operation: auth.EnableKey, KeyID: id}, credentialID, credentialKey)
	pausedService, _ := c.openRawClient(nodes[6])
	_, err := apiwire.SendGetKey(c.ctx, pausedService, c.signChange(auth.Request{Operation: auth.GetKey, KeyID: id}, credentialID, credentialKey))
	require.NoError(t, err)
	c.applyFault(history.ActionPause, nodes[6])
	lateErrs := make(chan error, 1)
	go func() {
		_, err := apiwire.SendUpdateKey(c.ctx, pausedService, enabling)
		lateErrs <- err
	}()
	require.Equal(t, apierror.Conflict, c.sendChange(nodes[1], enabling).Code)
	_, err = c.sdk.EnableKey(c.ctx, key.ID)
	require.Equal(t, client.CodeConflict, client.GetErrorCode(err), err)
	require.True(t, client.IsRejected(err), err)
	cancelDeletion()
	c.applyFault(history.ActionResume, nodes[6])
	require.Error(t, <-lateErrs)
	c.waitForRecovery()
	c.requireKeyState(client.KeyDisabled, key.ID)

	// A missing role is granted, and then the whole group restarts.
	_, readerKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	c.addCredential("reader", "read", readerKey)
	denied := c.signChange(auth.Request{Operation: auth.EnableKey, KeyID: id}, "reader", readerKey)
	c.requireRejection(apierror.PermissionDenied, denied)
	c.requireCommand(nil, "credential", "revoke", "reader")
	var failure *apierror.Error
	c.waitUntil(func() error {
		if failure = c.sendChange(0, denied); failure.Code != apierror.Unauthenticated {
			return failure
		}
		return nil
	})
	require.Equal(t, apierror.OutcomeUnknown, failure.Outcome, "the log cannot decide an unauthenticated request")
	require.Contains(t, failure.Message, "the outcome is unknown")
	c.addCredential("reader", "operate", readerKey)
	c.applyFault(history.ActionKill, allNodes...)
	c.startAll()
	c.waitForRecovery()
	c.requireRejection(apierror.PermissionDenied, denied)
	c.requireRejection(apierror.Conflict, enabling)
	c.requireKeyState(client.KeyDisabled, key.ID)
	require.Nil(t, c.sendChange(0, c.signChange(auth.Request{Operation: auth.EnableKey, KeyID: id}, "reader", readerKey)))

	_, err = c.sdk.ScheduleDeletion(c.ctx, key.ID, 5*time.Minute-time.Millisecond, nil)
	require.ErrorContains(t, err, "5 minutes")
	c.requireRejection(apierror.InvalidArgument, c.signChange(auth.Request{Operation: auth.ScheduleDeletion, KeyID: id, DeletionDelayMS: 1000}, credentialID, credentialKey))
}

func TestRequestWithAnUnknownFieldIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	roots, err := pki.ParseRoots(c.readFile(c.loadProfile().CACertificateFile))
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: pki.NewClientConfig(roots, 0)}
	defer transport.CloseIdleConnections()
	for _, test := range []struct{ method, body, field string }{
		{"KeyService/CreateKeys", `{"scheme": "ed25519", "count": 1, "ownerPublicKey": "AA=="}`, "ownerPublicKey"},
		{"KeyService/Sign", `{"authorization": {"ownerSig": "AA=="}}`, "ownerSig"},
		{"KeyService/SignBatch", `{"requests": [{}, {"tapRoot": true}]}`, "tapRoot"},
		{"ClusterService/Probe", `{"keyID": ""}`, "keyID"},
	} {
		for _, contentType := range []string{"application/json", "application/json; charset=utf-8"} {
			response, err := (&http.Client{Transport: transport}).Post("https://"+c.GetAddresses(0).API+"/dilmun.v1."+test.method, contentType, strings.NewReader(test.body))
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusBadRequest, response.StatusCode, "%s", body)
			require.Contains(t, string(body), `unknown field \"`+test.field)
		}
	}

	service, _ := c.openRawClient(0)
	authorization := &dilmunv1.Authorization{}
	authorization.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	_, err = service.SignBatch(c.ctx, &dilmunv1.SignBatchRequest{Requests: []*dilmunv1.SignRequest{{}, {Authorization: authorization}}})
	require.ErrorContains(t, err, "dilmun.v1.Authorization has the unknown field 99")
	require.Equal(t, apierror.InvalidArgument, apiwire.DecodeError(err).Code)
}
