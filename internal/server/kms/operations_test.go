package kms

import (
	"context"
	"encoding/json/v2"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// labelVault has Ed25519 keys by their labels, all in one state.
type labelVault struct {
	keyIDs       map[string]string
	state        client.KeyState
	namespaceErr error
}

func (v *labelVault) addKey(label string) string {
	v.keyIDs[label] = keyid.ID{Scheme: keyid.Ed25519, Slot: uint16(len(v.keyIDs))}.String()
	return v.keyIDs[label]
}

func (v *labelVault) ResolveNamespace(context.Context) (string, error) { return "", v.namespaceErr }

func (v *labelVault) FindKey(_ context.Context, scheme client.Scheme, label string) (*client.Key, error) {
	if len(label) > auth.MaxIdentifierLength {
		return nil, apierror.New(apierror.InvalidArgument, "the label is too long")
	} else if scheme != client.Ed25519 || v.keyIDs[label] == "" {
		return nil, apierror.New(apierror.KeyNotFound, "no key has the label %q", label)
	}
	return &client.Key{ID: v.keyIDs[label]}, nil
}

func (v *labelVault) GetKey(_ context.Context, keyID string) (*client.Key, error) {
	return &client.Key{ID: keyID, State: v.state, IsConfirmed: true}, nil
}

func (v *labelVault) Sign(context.Context, string, []byte, client.SignOptions) (*client.Signature, error) {
	if v.state != client.KeyEnabled {
		return nil, apierror.New(apierror.KeyDisabled, "the key does not sign")
	}
	return &client.Signature{}, nil
}

// newSigner returns a vault, and a function that returns the ID of the key that signs for a name, or the exception's type.
func newSigner(t *testing.T) (*labelVault, func(name string) string) {
	vault := &labelVault{keyIDs: map[string]string{}, state: client.KeyEnabled}
	h := &handler{Config: Config{Vault: vault}}
	return vault, func(name string) string {
		response, err := h.signMessage(t.Context(), &request{KeyID: name, Message: []byte{1}, SigningAlgorithm: "ED25519_SHA_512", region: "eu-west-1"})
		if err == nil {
			_, keyID, _ := strings.Cut(response.(map[string]any)["KeyId"].(string), "key/")
			return keyID
		}
		recorder, failure := httptest.NewRecorder(), exception{}
		WriteError(recorder, err)
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &failure))
		return failure.Type
	}
}

func TestAliasThatNamesTwoKeysIsRefused(t *testing.T) {
	vault, signWithName := newSigner(t)
	alice := vault.addKey("alice")
	require.Equal(t, alice, signWithName("alias/ed25519/alice"))
	other := vault.addKey("ed25519/alice")
	require.Equal(t, "ValidationException", signWithName("alias/ed25519/alice"), "the cache must not hide the new label")
	require.Equal(t, alice, signWithName("alias/alice"))
	require.Equal(t, other, signWithName("alias/ed25519/ed25519/alice"))

	require.Equal(t, vault.addKey("ed25519/bob"), signWithName("alias/ed25519/bob"))
	longest := strings.Repeat("x", auth.MaxIdentifierLength)
	require.Equal(t, vault.addKey(longest), signWithName("alias/ed25519/"+longest))
}

func TestCachedAliasIsRefusedWithItsNamespace(t *testing.T) {
	vault, signWithName := newSigner(t)
	require.Equal(t, vault.addKey("alice"), signWithName("alias/alice"))
	vault.namespaceErr = apierror.New(apierror.InvalidArgument, "the default namespace is ambiguous")
	require.Equal(t, "ValidationException", signWithName("alias/alice"))
}

func TestARNMustBeOfKMSInTheRequestsRegion(t *testing.T) {
	vault, signWithName := newSigner(t)
	require.Equal(t, vault.addKey("alice"), signWithName("arn:aws:kms:eu-west-1:111122223333:alias/alice"))
	for _, name := range []string{"arn:aws:s3:eu-west-1::alias/alice", "arn:aws:kms:us-east-1:111122223333:alias/alice"} {
		require.Equal(t, "NotFoundException", signWithName(name), name)
	}
}

func TestSignReportsTheKeyStateAsKMSDoes(t *testing.T) {
	vault, signWithName := newSigner(t)
	keyID := vault.addKey("alice")
	for state, expected := range map[client.KeyState]string{client.KeyDisabled: "DisabledException", client.KeyPendingDeletion: "KMSInvalidStateException"} {
		vault.state = state
		require.Equal(t, expected, signWithName(keyID))
	}
}

func TestCredentialsFileHasNoContinuationLines(t *testing.T) {
	parsed, err := ParseCredentials([]byte("[default]\ncache = D:\\cache\\\naws_access_key_id = A\naws_secret_access_key = b\\\nregion = x\n"))
	require.NoError(t, err)
	require.Equal(t, Credentials{"A": `b\`}, parsed)
}

func TestSignedHeaderMayHaveConsecutiveSpaces(t *testing.T) {
	request := buildSignedRequest(t, func(input *sigv4.SignRequestInput, _ *v4.SignerOptions) {
		input.Request.Header.Set("X-Amz-Note", "a b")
	})
	require.Contains(t, request.Header.Get("Authorization"), "x-amz-note")
	request.Header.Set("X-Amz-Note", "a   b")
	_, failure := testCredentials.verifyRequest(request, testBody, testTime)
	require.Nil(t, failure)
}
