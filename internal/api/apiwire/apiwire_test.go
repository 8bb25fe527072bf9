package apiwire_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/keyrecord"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

func encodeSampleKey(scheme keyid.Scheme) *dilmunv1.Key {
	publicKey := append([]byte{apiwire.OddYPrefix}, make([]byte, scheme.GetCurve().GetPointSize()-1)...)
	return keyrecord.EncodeKeys(keyring.Key{ID: keyid.New(1, 2, 3, scheme, publicKey), PublicKey: publicKey})[0]
}

func TestErrorCodesSurviveEncoding(t *testing.T) {
	for code := range apiwire.ConnectCodes {
		expected := apierror.New(code, "cause")
		require.Equal(t, expected, apiwire.DecodeError(apiwire.EncodeError(expected)))
	}
	require.Equal(t, apierror.Unavailable, apiwire.DecodeError(errors.New("connection refused")).Code)
}

func TestEachKeyFieldIsAttestedOrBound(t *testing.T) {
	statement := []byte("statement")
	expected := apiwire.DigestKeys(statement, []*dilmunv1.Key{encodeSampleKey(keyid.BIP340)})
	require.NotEqual(t, expected, apiwire.DigestKeys([]byte("other"), []*dilmunv1.Key{encodeSampleKey(keyid.BIP340)}))
	for field, change := range map[string]func(*dilmunv1.Key){
		"key_id":        func(key *dilmunv1.Key) { key.KeyId = encodeSampleKey(keyid.ECDSA).KeyId },
		"public_key":    func(key *dilmunv1.Key) { key.PublicKey[5] ^= 1 },
		"has_odd_y":     func(key *dilmunv1.Key) { key.HasOddY = false },
		"chain_code":    func(key *dilmunv1.Key) { key.ChainCode[0] ^= 1 },
		"pending owner": func(key *dilmunv1.Key) { key.PendingOwner = []byte{1} },
		"recovery time": func(key *dilmunv1.Key) { key.RecoverAtMs = 1 },
		"owner":         func(key *dilmunv1.Key) { key.Owner = []byte{1} },
		"state":         func(key *dilmunv1.Key) { key.State = "disabled" },
		"delete_at_ms":  func(key *dilmunv1.Key) { key.DeleteAtMs = 1 },
	} {
		key := encodeSampleKey(keyid.BIP340)
		change(key)
		_, _, err := apiwire.DecodePublicKey(key)
		require.True(t, err != nil || apiwire.DigestKeys(statement, []*dilmunv1.Key{key}) != expected, field)
	}
}

func FuzzDecodePublicKey(f *testing.F) {
	for _, scheme := range keyid.Schemes {
		data, err := proto.Marshal(encodeSampleKey(scheme))
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var key dilmunv1.Key
		if proto.Unmarshal(data, &key) != nil {
			return
		}
		if id, _, err := apiwire.DecodePublicKey(&key); err == nil {
			require.Equal(t, encodeSampleKey(id.Scheme).PublicKey, key.PublicKey)
		}
	})
}

func FuzzDecodeRequest(f *testing.F) {
	data, err := proto.Marshal(&dilmunv1.SignRequest{
		Authorization: &dilmunv1.Authorization{CredentialId: "c", RequestId: "r"}, KeyId: encodeSampleKey(keyid.Ed25519).KeyId, Message: []byte{1},
	})
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		for operation, message := range map[auth.Operation]interface {
			proto.Message
			apiwire.AuthorizedMessage
		}{
			auth.CreateKey: &dilmunv1.CreateKeysRequest{}, auth.ListKeys: &dilmunv1.ListKeysRequest{},
			auth.Sign: &dilmunv1.SignRequest{}, auth.SetOwner: &dilmunv1.UpdateKeyRequest{},
		} {
			if proto.Unmarshal(data, message) != nil {
				continue
			}
			request, err := apiwire.DecodeRequest(operation, message)
			if err == nil {
				err = request.Validate()
			}
			require.Contains(t, []apierror.Code{"", apierror.InvalidArgument, apierror.Unauthenticated}, apierror.GetCode(err))
		}
	})
}
