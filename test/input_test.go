package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// openRawClient returns a client of one node without the SDK's own validation, and the credential's private key.
func (c *cluster) openRawClient(node int) (dilmunv1connect.KeyServiceClient, ed25519.PrivateKey) {
	c.t.Helper()
	block, _ := pem.Decode(c.readFile(c.loadProfile().CredentialKeyFile))
	require.NotNil(c.t, block)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	require.NoError(c.t, err)
	return dilmunv1connect.NewKeyServiceClient(c.openHTTPClient(node)), key.(ed25519.PrivateKey)
}

func (c *cluster) openHTTPClient(node int) (httpClient *http.Client, baseURL string) {
	roots, err := pki.ParseRoots(c.readFile(c.loadProfile().CACertificateFile))
	require.NoError(c.t, err)
	transport := &http.Transport{TLSClientConfig: pki.NewClientConfig(roots, node), ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}, "https://" + c.GetAddresses(node).API
}

// mistypeKeyID changes one character.
func mistypeKeyID(keyID string) string {
	replacement := "a"
	if keyID[20] == 'a' {
		replacement = "b"
	}
	return keyID[:20] + replacement + keyID[21:]
}

func TestServerRefusesBadInputWithSpecificError(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	c.waitForEpochs(keys, allNodes...)
	ed25519ID, bip340ID := c.parseKeyID(keys[0]), c.parseKeyID(keys[1])
	service, credentialKey := c.openRawClient(2)
	clusterID, credentialID := c.loadTopology().ClusterID, c.loadProfile().CredentialID
	_, otherKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)

	type signRequest = dilmunv1.SignRequest
	for name, test := range map[string]struct {
		expected apierror.Code
		// prepare changes the request before it is signed, and alter afterwards.
		prepare func(*auth.Request)
		alter   func(*auth.Request, *signRequest)
	}{
		"valid request":      {},
		"message of 64 KiB":  {prepare: func(r *auth.Request) { r.Message = make([]byte, 64<<10) }},
		"message over limit": {expected: apierror.InvalidArgument, prepare: func(r *auth.Request) { r.Message = make([]byte, 64<<10+1) }},
		"short digest":       {expected: apierror.InvalidArgument, prepare: func(r *auth.Request) { r.KeyID, r.Message = bip340ID, r.Message[:31] }},
		"Taproot on Ed25519": {expected: apierror.InvalidArgument, prepare: func(r *auth.Request) { r.Taproot = true }},
		"hardened path":      {expected: apierror.InvalidArgument, prepare: func(r *auth.Request) { r.KeyID, r.Path = bip340ID, []uint32{1 << 31} }},
		"unassigned slot":    {expected: apierror.KeyNotFound, prepare: func(r *auth.Request) { r.KeyID.Slot = testShardSize - 1 }},
		"slot out of range":  {expected: apierror.KeyNotFound, prepare: func(r *auth.Request) { r.KeyID.Slot = 60000 }},
		"unknown shard":      {expected: apierror.KeyNotFound, prepare: func(r *auth.Request) { r.KeyID.Shard = 1 << 30 }},
		"unknown group":      {expected: apierror.KeyNotFound, prepare: func(r *auth.Request) { r.KeyID.Group = 5 }},
		"other public key":   {expected: apierror.KeyNotFound, prepare: func(r *auth.Request) { r.KeyID.Binding[0] ^= 1 }},
		"wrong scheme":       {expected: apierror.KeyNotFound, prepare: func(r *auth.Request) { r.KeyID.Scheme = keyid.BIP340 }},
		"expired request":    {expected: apierror.RequestExpired, prepare: func(r *auth.Request) { r.ExpiresAtMS = time.Now().Add(-time.Hour).UnixMilli() }},
		"mistyped key ID":    {expected: apierror.InvalidArgument, alter: func(_ *auth.Request, m *signRequest) { m.KeyId = mistypeKeyID(m.KeyId) }},
		"no authorization":   {expected: apierror.Unauthenticated, alter: func(_ *auth.Request, m *signRequest) { m.Authorization = nil }},
		"unknown credential": {expected: apierror.Unauthenticated, alter: func(_ *auth.Request, m *signRequest) { m.Authorization.CredentialId = "other" }},
		"changed message":    {expected: apierror.Unauthenticated, alter: func(_ *auth.Request, m *signRequest) { m.Message = bytes.Repeat([]byte{1}, 32) }},
		"changed key":        {expected: apierror.Unauthenticated, alter: func(_ *auth.Request, m *signRequest) { m.KeyId = bip340ID.String() }},
		"changed expiry":     {expected: apierror.Unauthenticated, alter: func(_ *auth.Request, m *signRequest) { m.Authorization.ExpiresAtMs++ }},
		"other cluster": {expected: apierror.Unauthenticated, alter: func(r *auth.Request, m *signRequest) {
			r.Sign("other", credentialID, credentialKey)
			m.Authorization = apiwire.EncodeAuthorization(r)
		}},
		"other private key": {expected: apierror.Unauthenticated, alter: func(r *auth.Request, m *signRequest) {
			r.Sign(clusterID, credentialID, otherKey)
			m.Authorization = apiwire.EncodeAuthorization(r)
		}},
	} {
		request := &auth.Request{Operation: auth.Sign, KeyID: ed25519ID, Message: make([]byte, 32),
			RequestID: rand.Text(), ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli()}
		if test.prepare != nil {
			test.prepare(request)
		}
		request.Sign(clusterID, credentialID, credentialKey)
		message := &signRequest{Authorization: apiwire.EncodeAuthorization(request), KeyId: request.KeyID.String(),
			Message: request.Message, Taproot: request.Taproot, Path: request.Path}
		if test.alter != nil {
			test.alter(request, message)
		}
		startTime := time.Now()
		response, err := service.Sign(c.ctx, message)
		assert.LessOrEqual(t, time.Since(startTime), answerLimit, name)
		if test.expected == "" {
			require.NoError(t, err, name)
			assert.NoError(t, history.VerifySignature(keyid.Ed25519, keys[0].PublicKey, request.Message, response.GetSignature(), 0), name)
		} else if assert.Error(t, err, name) {
			assert.Equal(t, test.expected, apiwire.DecodeError(err).Code, "%s: %v", name, err)
		}
	}

	// A client without the SDK's timeout gets the refusal in time as well.
	c.applyFault(history.ActionPause, 3, 4, 5, 6)
	request := &auth.Request{Operation: auth.Sign, KeyID: ed25519ID, Message: []byte{1}, RequestID: rand.Text(), ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli()}
	request.Sign(clusterID, credentialID, credentialKey)
	startTime := time.Now()
	_, err = apiwire.SendSign(c.ctx, service, request)
	require.LessOrEqual(t, time.Since(startTime), answerLimit)
	require.Error(t, err)
	require.Equal(t, apierror.NoQuorum, apiwire.DecodeError(err).Code, err)
}

func TestCommandsNameCauseOfBadInput(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(1)
	unknownID := c.parseKeyID(keys[0])
	unknownID.Slot++
	unknownID.Binding[0] ^= 1
	emptyPath := filepath.Join(t.TempDir(), "empty")
	require.NoError(t, os.WriteFile(emptyPath, nil, 0o600))
	requireFailure := func(expected, arguments string) {
		stdout, stderr, err := c.runCommand(strings.Fields(arguments)...)
		assert.Error(t, err, arguments)
		assert.Empty(t, stdout, arguments)
		assert.Contains(t, stderr, expected, arguments)
	}
	for arguments, expected := range map[string]string{
		"sign " + mistypeKeyID(keys[0].ID) + " --message-hex 00": "typing error",
		"sign " + unknownID.String() + " --message-hex 00":       string(client.CodeKeyNotFound),
		"key get " + unknownID.String():                          string(client.CodeKeyNotFound),
		"key refresh " + unknownID.String():                      string(client.CodeKeyNotFound),
		"sign " + keys[0].ID + " --message-hex 0":                "hex digits",
		"sign " + keys[1].ID + " --message-hex 00":               "32",
		"key create --scheme rsa":                                "ed25519",
		"bench --kill 7":                                         "expected 0 to 6",
		"bench --rate=-1":                                        "the rate",
		"bench --schedule 5":                                     "TIME:RATE",
		"bench --start-at 1":                                     "later --start-at",
		"bench --trace " + os.DevNull:                            "is a device",
		"bench --trace " + emptyPath:                             "header",
	} {
		requireFailure(expected, arguments)
	}
	c.applyFault(history.ActionKill, 0, 1, 2, 3)
	for _, arguments := range []string{"sign " + keys[0].ID + " --message-hex 00", "key refresh " + keys[0].ID, "key create --scheme bip340"} {
		requireFailure(string(client.CodeNoQuorum), arguments)
	}
	c.requireCommand(nil, "status")
}
