package test

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/fixturetest"
)

// This file writes and checks what the fixtures hold from format 5 on: imports, namespaces, session generations and orders.

var fixtureSessionKey = exchangetest.DeriveKey("session", 0)

// importFixtureKeys imports each scheme twice. The second key has an owner, a namespace and, on secp256k1, a given chain code.
func (c *cluster) importFixtureKeys() (keys []fixtureKey) {
	ownerKey, owner := generateOwner(c.t)
	for index := range 2 * len(keyid.Schemes) {
		input, publicKey := deriveImport(index)
		input.Label = fmt.Sprint("imported-", index)
		key := fixtureKey{Label: input.Label}
		var err error
		if index >= len(keyid.Schemes) {
			input.Namespace, input.Owner, input.OwnerType = fixtureNamespace, owner, auth.Owner(owner).GetType()
			key.OwnerKey, err = x509.MarshalPKCS8PrivateKey(ownerKey)
			require.NoError(c.t, err)
			if input.Scheme != keyid.Ed25519 {
				input.ChainCode = bytes.Repeat([]byte{byte(index)}, 32)
			}
		}
		imported, err := c.sdk.ImportKey(c.ctx, input)
		require.NoError(c.t, err)
		require.Equal(c.t, publicKey, imported.PublicKey)
		key.Key, key.Xpub = *imported, formatRootXpub(c.t, imported)
		keys = append(keys, key)
	}
	return keys
}

// createNamedFixtureKey creates a key with both names. The default namespace has another key with its label.
func (c *cluster) createNamedFixtureKey(namespace string) fixtureKey {
	key := fixtureKey{RequestID: rand.Text(), Label: "user-1"}
	created, err := c.sdk.WithNamespace(namespace).CreateKey(c.ctx, keyid.Ed25519, client.CreateOptions{RequestID: key.RequestID, Label: key.Label})
	require.NoError(c.t, err)
	key.Key = *created
	return key
}

func (c *cluster) createKeyWithRevokedSessions() fixtureKey {
	ownerKey, _ := generateOwner(c.t)
	key := c.createFixtureKey(keyid.Ed25519, ownerKey)
	_, err := c.sdk.RevokeSessions(c.ctx, key.ID, ownerKey)
	require.NoError(c.t, err)
	key.SessionGeneration, key.SessionReadAt = c.delegateFixtureKey(key).Generation, time.Now()
	require.NotEmpty(c.t, key.SessionGeneration)
	return key
}

// delegateFixtureKey returns a new certificate, because a stored one would expire within 30 days.
func (c *cluster) delegateFixtureKey(key fixtureKey) auth.SessionCertificate {
	encoded, err := c.sdk.Delegate(c.ctx, key.ID, c.parseOwnerKey(key), fixtureSessionKey[ed25519.SeedSize:], time.Now().Add(time.Hour))
	require.NoError(c.t, err)
	certificate, _, isFound := auth.CutSessionCertificate(encoded)
	require.True(c.t, isFound)
	return certificate
}

// checkFixtureSessions requires that a session of the stored generation signs, and that one from before the revocation does not.
func (c *cluster) checkFixtureSessions(keys []fixtureKey) {
	for _, key := range keys {
		if len(key.SessionGeneration) == 0 {
			continue
		}
		certificate := c.delegateFixtureKey(key)
		newSigner := func() crypto.Signer {
			require.NoError(c.t, certificate.SignAsOwner(c.loadTopology().ClusterID, c.parseKeyID(key.Key), c.parseOwnerKey(key)))
			signer, err := client.NewSessionSigner(certificate.Encode(), fixtureSessionKey)
			require.NoError(c.t, err)
			return signer
		}
		c.waitForSignature(c.sdk, key.Key, newSigner())
		certificate.Generation = key.SessionGeneration
		c.waitUntil(func() error {
			_, err := c.signWithOptions(c.sdk, key.Key, client.SignOptions{Owner: newSigner()})
			// Signers give this reason only for a generation that they know.
			if isOld := !key.SessionReadAt.IsZero() && time.Since(key.SessionReadAt) > 29*24*time.Hour; isOld && err != nil && strings.Contains(err.Error(), "had its session_generation") {
				return nil
			}
			return err
		})
		certificate.Generation = nil
		c.waitForSignErrorWithOwner(c.sdk, key.Key, newSigner(), client.CodePermissionDenied)
	}
}

func (c *cluster) addFixtureCredential(id string) fixturetest.Credential {
	_, profilePath := c.openClientInNamespaces(id, fixtureNamespace)
	profile, err := client.LoadProfile(profilePath)
	require.NoError(c.t, err)
	privateKey, err := inputfile.LoadEd25519Key(profile.CredentialKeyFile)
	require.NoError(c.t, err)
	return fixturetest.Credential{ID: id, Namespace: fixtureNamespace, PrivateKey: privateKey}
}

// checkFixtureOrders requires that every node has the orders for the seats, and that the credentials have their stored rights.
func (c *cluster) checkFixtureOrders(orders *fixturetest.Orders, keys []fixtureKey) {
	for _, node := range allNodes {
		served, err := c.sdk.FetchNodeTopology(c.ctx, node)
		require.NoError(c.t, err)
		signed, err := topology.Parse(served.Document, c.loadTopology().GetRootKey())
		require.NoError(c.t, err)
		for index, expected := range orders.Members {
			require.Equal(c.t, expected.Replacement, signed.GetMember(index).Replacement, "node %d, seat %d", node, index)
			// The test may have readmitted the members.
			require.GreaterOrEqual(c.t, signed.GetMember(index).ReadmitSerial, expected.ReadmitSerial, "node %d, seat %d", node, index)
		}
	}
	for _, credential := range orders.Credentials {
		profile := c.loadProfile()
		profile.CredentialID, profile.CredentialKey = credential.ID, credential.PrivateKey
		sdk, err := client.New(c.ctx, profile, client.Options{SkipSignatureVerification: true})
		require.NoError(c.t, err)
		c.t.Cleanup(sdk.Close)
		own := keys[slices.IndexFunc(keys, func(key fixtureKey) bool { return key.Namespace == credential.Namespace && len(key.Owner) == 0 })]
		if credential.IsRevoked {
			c.waitForSignErrorWithOwner(sdk, own.Key, nil, client.CodeUnauthenticated)
			continue
		}
		c.waitForSignature(sdk, own.Key, nil)
		c.waitForSignErrorWithOwner(sdk, keys[0].Key, nil, client.CodePermissionDenied)
	}
}

func (c *cluster) waitForSignature(sdk *client.Client, key client.Key, owner crypto.Signer) {
	c.t.Helper()
	c.waitUntil(func() error { return getError(c.signWithOptions(sdk, key, client.SignOptions{Owner: owner})) })
}
