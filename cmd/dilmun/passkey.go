package main

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
)

// passkeyPrefix marks the value of an owner's flag as the name of a passkey file.
const passkeyPrefix = "passkey:"

// assertionLines serves all passkeys of a command, because it reads ahead.
var assertionLines = bufio.NewScanner(os.Stdin)

func readAssertion() ([]byte, error) {
	if !assertionLines.Scan() {
		return nil, fmt.Errorf("read the assertion from standard input: %w", cmp.Or(assertionLines.Err(), io.EOF))
	}
	return bytes.Clone(assertionLines.Bytes()), nil
}

// loadPasskey returns a signer that prints each challenge and reads its assertion from standard input.
func loadPasskey(path string) (signer client.PasskeySigner, err error) {
	text, err := inputfile.ReadText(path, inputfile.MaxSize)
	if err != nil {
		return signer, err
	}
	var file struct{ RPID, Origin, PublicKey string }
	if err := json.Unmarshal(text, &file); err != nil {
		return signer, fmt.Errorf("%s is not a JSON object with rpId, origin and publicKey: %w", path, err)
	}
	encoded, decodeErr := base64.RawURLEncoding.DecodeString(file.PublicKey)
	parsed, parseErr := x509.ParsePKIXPublicKey(encoded)
	if cmp.Or(decodeErr, parseErr) != nil {
		return signer, fmt.Errorf("publicKey in %s is not a SubjectPublicKeyInfo in base64url, as credential.toJSON().response.publicKey is", path)
	}
	// EncodeOwner refuses the nil that another algorithm gives.
	publicKey, _ := parsed.(*ecdsa.PublicKey)
	signer.Passkey = client.Passkey{PublicKey: publicKey, RelyingPartyID: file.RPID, Origin: file.Origin}
	signer.GetAssertion = func(statement []byte) ([]byte, error) {
		challenge := sha256.Sum256(statement)
		fmt.Fprintf(os.Stderr, "%s\nEnter the assertion of %s as one line of JSON, for this challenge:\n%s\n", statement, path, base64.RawURLEncoding.EncodeToString(challenge[:]))
		return readUntilSignal(readAssertion)
	}
	return signer, nil
}
