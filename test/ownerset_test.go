package test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func generateOwner(t *testing.T) (*ecdsa.PrivateKey, []byte) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	owner, err := client.EncodeOwner(key.Public())
	require.NoError(t, err)
	return key, owner
}

func TestAnyOwnerSignsAndCancelsARecovery(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	phoneKey, phone := generateOwner(t)
	laptopKey, laptop := generateOwner(t)
	backupKey, backup := generateOwner(t)
	tabletKey, tablet := generateOwner(t)
	set := client.OwnerSet{Owners: [][]byte{phone, laptop}, RecoveryOwner: backup, RecoveryDelay: time.Hour}
	owner, err := set.Encode()
	require.NoError(t, err)
	key, err := c.sdk.CreateKey(c.ctx, client.ECDSA, client.CreateOptions{Owner: owner})
	require.NoError(t, err)
	requireSigners := func(expected ...*ecdsa.PrivateKey) {
		t.Helper()
		for _, signer := range []*ecdsa.PrivateKey{phoneKey, laptopKey, backupKey, tabletKey} {
			if _, err := c.signWithOptions(c.sdk, *key, client.SignOptions{Owner: signer}); slices.Contains(expected, signer) {
				require.NoError(t, err)
			} else {
				require.Equal(t, apierror.PermissionDenied, apierror.GetCode(err), err)
			}
		}
	}

	_, err = c.sdk.StartRecovery(c.ctx, key.ID, tabletKey, tabletKey)
	require.True(t, client.IsRejected(err), err)
	startedAt := time.Now()
	_, err = c.sdk.StartRecovery(c.ctx, key.ID, backupKey, tabletKey)
	require.NoError(t, err)
	requireSigners(phoneKey, laptopKey)
	c.waitForRecovery()
	c.applyFault(history.ActionKill, allNodes...)
	c.startAll()
	c.waitForRecovery()
	pending, err := c.sdk.GetKey(c.ctx, key.ID)
	require.NoError(t, err)
	require.True(t, pending.IsConfirmed)
	require.Equal(t, owner, pending.Owner)
	require.WithinRange(t, pending.Recovery.RecoverAt, startedAt.Add(time.Hour), time.Now().Add(time.Hour+auth.MaxLifetime))
	pendingSet, err := client.DecodeOwnerSet(pending.Recovery.Owner)
	require.NoError(t, err)
	require.Equal(t, client.OwnerSet{Owners: [][]byte{tablet}, RecoveryOwner: backup, RecoveryDelay: time.Hour}, pendingSet)

	jsonSDK, err := c.OpenClient(c.ctx, client.Options{Protocol: client.ProtocolJSON})
	require.NoError(t, err)
	defer jsonSDK.Close()
	overJSON, err := jsonSDK.GetKey(c.ctx, key.ID)
	require.NoError(t, err)
	require.Equal(t, pending.Recovery, overJSON.Recovery)
	_, err = jsonSDK.CancelRecovery(c.ctx, key.ID, backupKey)
	require.Equal(t, apierror.PermissionDenied, apierror.GetCode(err), err)
	require.False(t, client.IsRejected(err), err)
	cancelled, err := jsonSDK.CancelRecovery(c.ctx, key.ID, laptopKey)
	require.NoError(t, err)
	require.Nil(t, cancelled.Recovery)
	fields := []string{"key_id", "pending_owner"}
	c.waitForAuditLines(0, "event", "cancel_recovery", fields, key.ID)
	c.waitForAuditLines(0, "event", "start_recovery", fields, fmt.Sprintf("%s %x", key.ID, pending.Recovery.Owner))

	set.Owners = [][]byte{laptop, tablet}
	_, err = c.sdk.SetOwners(c.ctx, key.ID, set, laptopKey)
	require.ErrorContains(t, err, "new_owner_signatures")
	_, err = c.sdk.SetOwners(c.ctx, key.ID, set, laptopKey, tabletKey)
	require.NoError(t, err)
	requireSigners(laptopKey, tabletKey)
}

func TestSetOwnerRemovesARecoveryOwnerOnlyOnRequest(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	phoneKey, phone := generateOwner(t)
	_, backup := generateOwner(t)
	tabletKey, tablet := generateOwner(t)
	owner, err := client.OwnerSet{Owners: [][]byte{phone}, RecoveryOwner: backup, RecoveryDelay: time.Hour}.Encode()
	require.NoError(t, err)
	key, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Owner: owner})
	require.NoError(t, err)

	_, err = c.sdk.SetOwner(c.ctx, key.ID, tabletKey, phoneKey)
	require.ErrorContains(t, err, fmt.Sprintf("has the recovery owner %x", backup))
	require.True(t, client.IsRejected(err), err)
	changed, err := c.sdk.SetOwners(c.ctx, key.ID, client.OwnerSet{Owners: [][]byte{tablet}, RemoveRecoveryOwner: true}, phoneKey, tabletKey)
	require.NoError(t, err)
	require.Equal(t, tablet, changed.Owner)
}

func TestNodesRefuseAPasskeyForWhichNoBrowserSigns(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	_, point := generateOwner(t)
	_, err := c.sdk.CreateKey(c.ctx, client.Ed25519, client.CreateOptions{Owner: slices.Concat([]byte{1}, point, []byte("com https://example.com"))})
	require.ErrorContains(t, err, "public suffix")
}

func TestLogDecidesTheLargestOwnerChange(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	var passkeys [][]byte
	for range auth.MaxOwnerCount + 1 {
		key, _ := generateOwner(t)
		passkey, err := client.EncodeOwner(client.Passkey{PublicKey: &key.PublicKey, RelyingPartyID: "b.c", Origin: "https://" + strings.Repeat("a", 150) + ".b.c"})
		require.NoError(t, err)
		require.Len(t, passkey, 200)
		passkeys = append(passkeys, passkey)
	}
	owner, err := client.OwnerSet{Owners: passkeys[1:], RecoveryOwner: passkeys[0], RecoveryDelay: time.Hour}.Encode()
	require.NoError(t, err)
	credentialID := strings.Repeat("c", auth.MaxIdentifierLength)
	_, credentialKey := c.openRawClient(0)
	c.addCredential(credentialID, "sign", credentialKey)
	request := c.signChange(auth.Request{Operation: auth.SetOwner, KeyID: c.parseKeyID(c.createKeys(1)[0]), Owner: owner, OwnerType: auth.OwnerTypeSet}, credentialID, credentialKey)
	request.RequestID = strings.Repeat("r", auth.MaxIdentifierLength)
	request.Sign(c.loadTopology().ClusterID, credentialID, credentialKey)
	request.OwnerSignature = make([]byte, 1024)
	request.NewOwnerSignatures = append(slices.Repeat([][]byte{make([]byte, 819)}, 4), make([]byte, 820))
	c.requireRejection(apierror.PermissionDenied, request)
	request.NewOwnerSignatures[4] = make([]byte, 821)
	require.Equal(t, apierror.InvalidArgument, c.sendChange(0, request).Code)
}

func TestAgentStartsAndCancelsARecovery(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	agent := c.startAgent()
	phoneKey, phone := generateOwner(t)
	backupKey, backup := generateOwner(t)
	tabletKey, tablet := generateOwner(t)
	owner, err := client.OwnerSet{Owners: [][]byte{phone}, RecoveryOwner: backup, RecoveryDelay: time.Hour}.Encode()
	require.NoError(t, err)
	created, err := agent.CreateKeys(c.ctx, &dilmunv1.CreateKeysRequest{Scheme: "ed25519", Count: 1, Owner: owner})
	require.NoError(t, err)
	signStatement := func(key *ecdsa.PrivateKey, statement string) []byte {
		signature, err := crypto.SignMessage(key, rand.Reader, []byte(statement), crypto.SHA256)
		require.NoError(t, err)
		return signature
	}

	start := &dilmunv1.UpdateKeyRequest{KeyId: created.Keys[0].KeyId, Owner: tablet}
	prepared, err := agent.BuildStatement(c.ctx, &dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_StartRecovery{StartRecovery: start}})
	require.NoError(t, err)
	start.Authorization = prepared.Authorization
	start.Authorization.OwnerSignature = signStatement(backupKey, prepared.Statement)
	start.Authorization.NewOwnerSignatures = [][]byte{signStatement(tabletKey, prepared.Statement)}
	pending, err := agent.StartRecovery(c.ctx, start)
	require.NoError(t, err)
	require.Equal(t, start.Authorization.ExpiresAtMs+time.Hour.Milliseconds(), pending.Key.RecoverAtMs)

	cancellation := &dilmunv1.UpdateKeyRequest{KeyId: start.KeyId}
	prepared, err = agent.BuildStatement(c.ctx, &dilmunv1.BuildStatementRequest{Request: &dilmunv1.BuildStatementRequest_CancelRecovery{CancelRecovery: cancellation}})
	require.NoError(t, err)
	cancellation.Authorization = prepared.Authorization
	cancellation.Authorization.OwnerSignature = signStatement(phoneKey, prepared.Statement)
	_, err = agent.CancelRecovery(c.ctx, cancellation)
	require.NoError(t, err)

	repeated, err := agent.StartRecovery(c.ctx, start)
	require.NoError(t, err)
	require.Empty(t, repeated.Key.PendingOwner, "a copy of the cancelled request started the recovery again")
}
