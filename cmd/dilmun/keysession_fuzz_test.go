package main

import (
	"crypto"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// FuzzLoadSessionFile requires that a file gives a signer only with a whole certificate for the session key, which then precedes each signature.
func FuzzLoadSessionFile(f *testing.F) {
	sessionKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey := []byte(sessionKey.Public().(ed25519.PublicKey))
	certificate := auth.SessionCertificate{ExpiresAtMS: 1, Generation: make([]byte, auth.SessionGenerationSize), PublicKey: publicKey}
	require.NoError(f, certificate.SignAsOwner("cluster", keyid.ID{}, sessionKey))
	validText, err := json.Marshal(sessionFile{KeyID: "key", SessionPublicKey: publicKey, Certificate: certificate.Encode()})
	require.NoError(f, err)
	for _, text := range []string{string(validText), "\ufeff" + string(validText), `{"certificate":"0x00"}`, `{"certificate":null}`, "null", ""} {
		f.Add(text)
	}
	path := filepath.Join(f.TempDir(), "session.json")
	f.Fuzz(func(t *testing.T, text string) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		signer, signerErr := signerFlags{SessionKey: privateKeyFlag{signer: sessionKey}, SessionCertificate: path}.loadSigner()
		require.True(t, signerErr == nil || text != string(validText), "the valid file is refused: %v", signerErr)
		file, err := loadSessionFile(path)
		if err != nil {
			require.ErrorContains(t, err, path)
			require.Error(t, signerErr)
			return
		}
		require.NotEmpty(t, file.Certificate, "--out would replace a file without a certificate")
		if signerErr != nil {
			return
		}
		signature, err := crypto.SignMessage(signer, nil, []byte("statement"), crypto.Hash(0))
		require.NoError(t, err)
		decoded, rest, isFound := auth.CutSessionCertificate(signature)
		require.True(t, isFound)
		require.EqualValues(t, file.Certificate, decoded.Encode())
		require.True(t, ed25519.Verify([]byte(decoded.PublicKey), []byte("statement"), rest))
	})
}
