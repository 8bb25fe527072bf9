package test

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestSessionKeyOnlySignsUntilItsEnd(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	owner, recoveryOwner, sessionKey := exchangetest.DeriveKey("owner", 0), exchangetest.DeriveKey("owner", 1), exchangetest.DeriveKey("session", 0)
	sessionPublicKey := []byte(sessionKey[ed25519.SeedSize:])
	set := client.OwnerSet{Owners: [][]byte{owner[ed25519.SeedSize:]}, RecoveryOwner: recoveryOwner[ed25519.SeedSize:], RecoveryDelay: time.Hour}
	encoded, err := set.Encode()
	require.NoError(t, err)
	key, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Owner: encoded})
	require.NoError(t, err)
	startSession := func(lifetime time.Duration) crypto.Signer {
		certificate, err := c.sdk.Delegate(c.ctx, key.ID, owner, sessionPublicKey, time.Now().Add(lifetime))
		require.NoError(t, err)
		signer, err := client.NewSessionSigner(certificate, sessionKey)
		require.NoError(t, err)
		return signer
	}
	// The SDK coordinates, and then a member.
	requireSigning := func(signer crypto.Signer, expectedCause string) {
		t.Helper()
		for _, sdk := range []*client.Client{c.sdk, c.sdk.WithNode(3)} {
			if _, err := c.signWithOptions(sdk, *key, client.SignOptions{Owner: signer}); expectedCause == "" {
				require.NoError(t, err)
			} else {
				require.Equal(t, client.CodePermissionDenied, client.GetErrorCode(err), err)
				require.ErrorContains(t, err, expectedCause)
			}
		}
	}
	_, err = c.sdk.Delegate(c.ctx, key.ID, recoveryOwner, sessionPublicKey, time.Now().Add(time.Hour))
	require.ErrorContains(t, err, "no current owner")

	session := startSession(time.Hour)
	_, err = c.sdk.StartRecovery(c.ctx, key.ID, recoveryOwner, exchangetest.DeriveKey("owner", 2))
	require.NoError(t, err)
	for name, change := range map[string]func() (*client.Key, error){
		"SetOwner":         func() (*client.Key, error) { return c.sdk.SetOwner(c.ctx, key.ID, sessionKey, session) },
		"ScheduleDeletion": func() (*client.Key, error) { return c.sdk.ScheduleDeletion(c.ctx, key.ID, time.Hour, session) },
		"StartRecovery":    func() (*client.Key, error) { return c.sdk.StartRecovery(c.ctx, key.ID, session, sessionKey) },
		"CancelRecovery":   func() (*client.Key, error) { return c.sdk.CancelRecovery(c.ctx, key.ID, session) },
		"RevokeSessions":   func() (*client.Key, error) { return c.sdk.RevokeSessions(c.ctx, key.ID, session) },
	} {
		_, err := change()
		require.Equal(t, client.CodePermissionDenied, client.GetErrorCode(err), "%s: %v", name, err)
	}
	requireSigning(session, "")
	revoked, err := c.sdk.RevokeSessions(c.ctx, key.ID, owner)
	require.NoError(t, err)
	require.NotNil(t, revoked.Recovery)
	requireSigning(session, "have ended")

	session = startSession(time.Hour)
	requireSigning(session, "")
	_, err = c.sdk.SetOwners(c.ctx, key.ID, set, owner)
	require.NoError(t, err)
	requireSigning(session, "have ended")

	session = startSession(time.Second)
	time.Sleep(time.Second)
	requireSigning(session, "expired")

	t.Run("agent", func(t *testing.T) {
		agent, message := c.sdk.NewAgent(1), &dilmunv1.DelegateRequest{KeyId: key.ID, SessionPublicKey: sessionPublicKey, ExpiresAtMs: time.Now().Add(time.Hour).UnixMilli()}
		draft, err := agent.Delegate(c.ctx, message)
		require.NoError(t, err)
		message.OwnerSignature = ed25519.Sign(owner, []byte(draft.GetStatement()))
		delegated, err := agent.Delegate(c.ctx, message)
		require.NoError(t, err)
		request := &dilmunv1.SignRequest{KeyId: key.ID, Message: []byte(rand.Text())}
		prepared, err := agent.BuildStatement(c.ctx, &dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_Sign{Sign: request}})
		require.NoError(t, err)
		request.Authorization = prepared.GetAuthorization()
		request.Authorization.OwnerSignature = slices.Concat(delegated.GetCertificate(), ed25519.Sign(sessionKey, []byte(prepared.GetStatement())))
		signed, err := agent.Sign(c.ctx, request)
		require.NoError(t, err)
		require.True(t, ed25519.Verify(key.PublicKey, request.Message, signed.GetSignature()))
	})

	t.Run("command", func(t *testing.T) {
		writeKey := func(privateKey ed25519.PrivateKey) string {
			path := filepath.Join(t.TempDir(), "private.key")
			encoding, err := x509.MarshalPKCS8PrivateKey(privateKey)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoding}), 0o600))
			return path
		}
		ownerPath, sessionPath, certificatePath := writeKey(owner), writeKey(sessionKey), filepath.Join(t.TempDir(), "session.json")
		delegation := []string{"key", "delegate", key.ID, "--owner-key", ownerPath, "--session-public-key", hex.EncodeToString(sessionPublicKey), "--expires-in", "720h", "--out"}
		_, stderr, _ := c.runCommand(append(delegation, ownerPath)...)
		require.Contains(t, stderr, "replaces only an earlier certificate")
		c.requireCommand(nil, append(delegation, certificatePath)...)
		signing := []string{"sign", key.ID, "--message-hex", "00", "--session-key", sessionPath, "--session-certificate", certificatePath}
		c.requireCommand(nil, signing...)
		c.requireCommand(nil, "key", "revoke-sessions", key.ID, "--owner-key", ownerPath)
		_, stderr, _ = c.runCommand(signing...)
		require.Contains(t, stderr, "have ended")
	})
}
