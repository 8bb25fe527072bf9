package main

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
)

// The owner types of docs/api.md.
const (
	ownerEd25519 = "ed25519"
	ownerP256    = "p256"
	ownerPasskey = "passkey"
	ownerTypeSet = "set"
)

const (
	relyingPartyID = "wallet.example"
	passkeyOrigin  = "https://wallet.example"
)

// The labels of probes whose passkey assertion has a valid signature and one wrong field.
const (
	probeOtherOrigin       = "assertion for another origin"
	probeOtherRelyingParty = "assertion for another relying party"
	probeOtherChallenge    = "assertion for another challenge"
	probeCrossOrigin       = "assertion from a cross-origin frame"
	probeUnverifiedUser    = "assertion without user verification"
)

// ownerSet is the decoded value of a key's owner. A single owner is a set of one, and no owner an empty set.
type ownerSet struct {
	owners        [][]byte
	recoveryOwner []byte
	recoveryDelay time.Duration
}

func getOwnerType(value []byte) string {
	switch {
	case len(value) == 0:
		return ""
	case len(value) <= 32:
		return ownerEd25519
	case len(value) == 33:
		return ownerP256
	case value[0] == 1:
		return ownerPasskey
	}
	return ownerTypeSet
}

func decodeOwner(value []byte) (set ownerSet) {
	if getOwnerType(value) != ownerTypeSet {
		if len(value) > 0 {
			set.owners = [][]byte{value}
		}
		return set
	}
	var elements [][]byte
	for rest := value[9:]; len(rest) > 0 && len(rest) > int(rest[0]); rest = rest[1+int(rest[0]):] {
		elements = append(elements, rest[1:][:rest[0]])
	}
	if len(elements) > 0 {
		set = ownerSet{elements[1:], elements[0], time.Duration(binary.BigEndian.Uint64(value[1:])) * time.Millisecond}
	}
	return set
}

// encodeValue returns a single owner without a recovery owner as itself.
func (s ownerSet) encodeValue() []byte {
	if len(s.owners) == 1 && !s.hasRecoveryOwner() {
		return s.owners[0]
	}
	value := binary.BigEndian.AppendUint64([]byte{2}, uint64(s.recoveryDelay.Milliseconds()))
	for _, element := range slices.Concat([][]byte{s.recoveryOwner}, s.owners) {
		value = append(append(value, byte(len(element))), element...)
	}
	return value
}

func (s ownerSet) hasRecoveryOwner() bool { return len(s.recoveryOwner) > 0 }

func (s ownerSet) hasOwner(owner []byte) bool {
	return slices.ContainsFunc(s.owners, func(element []byte) bool { return bytes.Equal(element, owner) })
}

// listElements returns the owners and the recovery owner.
func (s ownerSet) listElements() [][]byte {
	if s.hasRecoveryOwner() {
		return append(slices.Clone(s.owners), s.recoveryOwner)
	}
	return s.owners
}

// ownerKey is one owner's private key. path and path+".pub" are its PEM files for the CLI.
type ownerKey struct {
	privateKey crypto.Signer
	publicKey  []byte // in the encoding of an owner
	path       string
	// certificate makes the key a session key.
	certificate []byte
}

func newOwnerKey(directory string, index int, ownerType string) (*ownerKey, error) {
	publicKey, privateKey, _ := ed25519.GenerateKey(rand.Reader) // rand.Reader never fails
	owner := &ownerKey{privateKey, publicKey, filepath.Join(directory, fmt.Sprintf("owner-%d.key", index)), nil}
	if ownerType != ownerEd25519 {
		p256Key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		point, err := p256Key.PublicKey.Bytes()
		if err != nil {
			return nil, err
		}
		owner.privateKey, owner.publicKey = p256Key, append([]byte{2 + point[64]&1}, point[1:33]...)
	}
	if ownerType == ownerPasskey {
		owner.publicKey = slices.Concat([]byte{1}, owner.publicKey, []byte(relyingPartyID+" "+passkeyOrigin))
	}
	privateDER, privateError := x509.MarshalPKCS8PrivateKey(owner.privateKey)
	publicDER, publicError := x509.MarshalPKIXPublicKey(owner.privateKey.Public())
	return owner, errors.Join(privateError, publicError,
		os.WriteFile(owner.path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: privateDER}), 0o600),
		os.WriteFile(owner.path+".pub", pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicDER}), 0o600))
}

// signStatement makes an invalid assertion if probe names one.
func (o *ownerKey) signStatement(statement []byte, probe string) []byte {
	switch getOwnerType(o.publicKey) {
	case ownerEd25519:
		signature, _ := o.privateKey.Sign(nil, statement, crypto.Hash(0))
		return slices.Concat(o.certificate, signature)
	case ownerP256:
		return slices.Concat(o.certificate, o.signP256(statement))
	}
	return o.buildAssertion(statement, probe)
}

func (o *ownerKey) signP256(message []byte) []byte {
	digest := sha256.Sum256(message)
	signature, _ := o.privateKey.Sign(rand.Reader, digest[:], crypto.SHA256)
	return signature
}

// buildAssertion returns the JSON of a WebAuthn assertion response, as a browser and an authenticator make it.
func (o *ownerKey) buildAssertion(statement []byte, probe string) []byte {
	const userPresent, userVerified = 1, 4
	origin, party, flags := passkeyOrigin, relyingPartyID, byte(userPresent|userVerified)
	switch probe {
	case probeOtherOrigin:
		origin = "https://other." + relyingPartyID
	case probeOtherRelyingParty:
		party = "other.example"
	case probeOtherChallenge:
		statement = slices.Concat(statement, []byte("\n"))
	case probeUnverifiedUser:
		flags = userPresent
	}
	encode := base64.RawURLEncoding.EncodeToString
	challenge, partyHash := sha256.Sum256(statement), sha256.Sum256([]byte(party))
	clientData := fmt.Appendf(nil, `{"type":"webauthn.get","challenge":%q,"origin":%q,"crossOrigin":%t}`, encode(challenge[:]), origin, probe == probeCrossOrigin)
	authenticatorData, clientDataHash := append(partyHash[:], flags, 0, 0, 0, 0), sha256.Sum256(clientData)
	assertion, _ := json.Marshal(map[string]string{"clientDataJSON": encode(clientData), "authenticatorData": encode(authenticatorData),
		"signature": encode(o.signP256(slices.Concat(authenticatorData, clientDataHash[:])))})
	return assertion
}

// getSigner returns the owner as the SDK takes it. o may be nil.
func (o *ownerKey) getSigner() crypto.Signer {
	if o == nil {
		return nil
	}
	if o.certificate != nil {
		signer, _ := client.NewSessionSigner(o.certificate, o.privateKey) // without it the request is refused, which is a finding
		return signer
	}
	if getOwnerType(o.publicKey) != ownerPasskey {
		return o.privateKey
	}
	return client.PasskeySigner{
		Passkey:      client.Passkey{PublicKey: o.privateKey.Public().(*ecdsa.PublicKey), RelyingPartyID: relyingPartyID, Origin: passkeyOrigin},
		GetAssertion: func(statement []byte) ([]byte, error) { return o.signStatement(statement, ""), nil },
	}
}
