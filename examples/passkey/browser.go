package main

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"

	"github.com/dilmun-keyvault/dilmun/client"
)

// browser is the user's side of one operation. It holds every private key.
type browser struct {
	backend  *backend
	response http.ResponseWriter
	ctx      context.Context
}

func (b browser) sendLine(value any) error {
	if err := json.NewEncoder(b.response).Encode(value); err != nil {
		return err
	}
	return http.NewResponseController(b.response).Flush()
}

// requestSignature has the signer of that name in wallet.js sign a statement.
func (b browser) requestSignature(signerName string, statement []byte) ([]byte, error) {
	id, signatures := rand.Text(), make(chan []byte, 1)
	b.backend.signatureChannels.Store(id, signatures)
	defer b.backend.signatureChannels.Delete(id)
	if err := b.sendLine(map[string]string{"id": id, "signer": signerName, "statement": string(statement)}); err != nil {
		return nil, err
	}
	select {
	case signature := <-signatures:
		return signature, nil
	case <-b.ctx.Done():
		return nil, b.ctx.Err()
	}
}

func (b *backend) handleSignature(w http.ResponseWriter, r *http.Request) {
	signature, err := io.ReadAll(r.Body)
	signatures, isExpected := b.signatureChannels.LoadAndDelete(r.PathValue("id"))
	if err != nil || !isExpected {
		http.Error(w, "the body is too long, or no statement has this ID", http.StatusBadRequest)
		return
	}
	signatures.(chan []byte) <- signature
}

func (b browser) newPasskeySigner(signerName string, passkey client.Passkey) client.PasskeySigner {
	return client.PasskeySigner{Passkey: passkey, GetAssertion: func(statement []byte) ([]byte, error) {
		return b.requestSignature(signerName, statement)
	}}
}

// recoverySigner is a crypto.Signer whose private key is the user's recovery code.
type recoverySigner struct {
	browser   browser
	publicKey ed25519.PublicKey
}

// Public implements crypto.Signer.
func (s recoverySigner) Public() crypto.PublicKey { return s.publicKey }

// Sign implements crypto.Signer. Ed25519 signs the whole statement.
func (s recoverySigner) Sign(_ io.Reader, statement []byte, _ crypto.SignerOpts) ([]byte, error) {
	return s.browser.requestSignature("recoveryCode", statement)
}
