package kms

import (
	"context"
	"encoding/json/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

func FuzzParseCredentials(f *testing.F) {
	f.Add([]byte("[default]\naws_access_key_id = ID\naws_secret_access_key = secret # comment\n[other]\nregion = \"x\"\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		credentials, err := ParseCredentials(text)
		require.Equal(t, err == nil, len(credentials) > 0)
		for id, secret := range credentials {
			require.NotEmpty(t, id)
			require.NotEmpty(t, secret)
		}
	})
}

// recordingVault has one key, and records the arguments of Sign.
type recordingVault struct {
	Vault
	keyID       keyid.ID
	signedKeyID string
	message     []byte
}

func (v *recordingVault) ResolveNamespace(context.Context) (string, error) { return "", nil }

func (v *recordingVault) FindKey(_ context.Context, scheme client.Scheme, label string) (*client.Key, error) {
	if scheme != v.keyID.Scheme || label != "wallet" {
		return nil, apierror.New(apierror.KeyNotFound, "no key has the label %q", label)
	}
	return &client.Key{ID: v.keyID.String()}, nil
}

func (v *recordingVault) Sign(_ context.Context, keyID string, message []byte, _ client.SignOptions) (*client.Signature, error) {
	v.signedKeyID, v.message = keyID, message
	return nil, apierror.New(apierror.NoQuorum, "the test has no signers")
}

func FuzzSignRequest(f *testing.F) {
	id := keyid.ID{Scheme: keyid.Ed25519}
	for _, name := range []string{id.String(), "alias/wallet", "arn:aws:kms:r:0:alias/ed25519/wallet"} {
		f.Add([]byte(`{"KeyId": "` + name + `", "Message": "AQID", "MessageType": "RAW", "SigningAlgorithm": "ED25519_SHA_512", "DryRun": false}`))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		vault, input := &recordingVault{keyID: id}, &request{}
		if json.Unmarshal(body, input, json.RejectUnknownMembers(true)) != nil {
			return
		}
		_, err := (&handler{Config: Config{Vault: vault}}).signMessage(t.Context(), input)
		if vault.signedKeyID == "" {
			require.Contains(t, []apierror.Code{apierror.InvalidArgument, apierror.KeyNotFound}, apierror.GetCode(err))
			return
		}
		signedID, err := keyid.Parse(vault.signedKeyID)
		require.NoError(t, err)
		require.Equal(t, input.SigningAlgorithm, keySpecs[signedID.Scheme].algorithm)
		require.False(t, input.DryRun)
		if signedID.Scheme == keyid.Ed25519 {
			require.Equal(t, input.Message, vault.message)
		}
	})
}
