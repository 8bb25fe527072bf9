package inputfile

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"strings"

	"filippo.io/nistec"
)

// p256Identifier is secp256r1 of RFC 5480.
var p256Identifier = asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 7}

// readBlocks returns the content of each PEM block whose type ends in
// typeSuffix. A file without PEM blocks counts as one block in DER.
func readBlocks(path, typeSuffix string) ([][]byte, error) {
	data, err := ReadText(path, MaxSize)
	if err != nil {
		return nil, err
	}
	lines := bytes.FieldsFunc(data, func(r rune) bool { return r == '\r' || r == '\n' })
	for index := range lines {
		lines[index] = bytes.TrimSpace(lines[index])
	}
	text := bytes.Join(lines, []byte("\n"))
	defer clear(text)
	block, rest := pem.Decode(text)
	if block == nil {
		return [][]byte{data}, nil
	}
	clear(data)
	var contents [][]byte
	firstType := block.Type
	for ; block != nil; block, rest = pem.Decode(rest) {
		switch {
		case !strings.HasSuffix(block.Type, typeSuffix):
			clear(block.Bytes)
		case strings.Contains(block.Headers["Proc-Type"], "ENCRYPTED"):
			return nil, newEncryptedError(path)
		case block.Type == "OPENSSH PRIVATE KEY":
			return nil, fmt.Errorf("%s is in the format of OpenSSH, expected a key that `openssl genpkey` wrote", path)
		default:
			contents = append(contents, block.Bytes)
		}
	}
	if len(contents) == 0 {
		return nil, fmt.Errorf("%s has a PEM block of type %q, expected %q", path, firstType, typeSuffix)
	}
	return contents, nil
}

func newEncryptedError(path string) error {
	return fmt.Errorf("%s is encrypted; decrypt it with `openssl pkey -in FILE`, whose output may be passed as a pipe", path)
}

// isEncrypted reports whether der is an EncryptedPrivateKeyInfo of RFC 5958.
func isEncrypted(der []byte) bool {
	var info struct {
		Algorithm pkix.AlgorithmIdentifier
		Data      []byte
	}
	_, err := asn1.Unmarshal(der, &info)
	return err == nil
}

// LoadPrivateKey reads an unencrypted private key in PKCS #8 or SEC 1, as PEM or DER.
func LoadPrivateKey(path string) (crypto.Signer, error) {
	blocks, err := readBlocks(path, "PRIVATE KEY")
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		defer clear(block)
	}
	if len(blocks) > 1 {
		return nil, fmt.Errorf("%s has %d private keys, expected 1", path, len(blocks))
	}
	if isEncrypted(blocks[0]) {
		return nil, newEncryptedError(path)
	}
	if key, err := x509.ParseECPrivateKey(blocks[0]); err == nil {
		return key, nil
	}
	// The parser's error is omitted, because it may quote the key.
	key, err := x509.ParsePKCS8PrivateKey(blocks[0])
	if signer, isSigner := key.(crypto.Signer); isSigner && err == nil {
		return signer, nil
	}
	return nil, fmt.Errorf("%s does not hold an Ed25519 or P-256 private key in PKCS #8 or SEC 1, as PEM or DER", path)
}

// LoadEd25519Key is LoadPrivateKey for an Ed25519 key.
func LoadEd25519Key(path string) (ed25519.PrivateKey, error) {
	signer, err := LoadPrivateKey(path)
	key, isEd25519 := signer.(ed25519.PrivateKey)
	if err == nil && !isEd25519 {
		err = fmt.Errorf("%s is not an Ed25519 private key; `openssl genpkey -algorithm ed25519` makes one", path)
	}
	return key, err
}

// LoadPublicKey reads a SubjectPublicKeyInfo, as PEM or DER.
func LoadPublicKey(path string) (crypto.PublicKey, error) {
	blocks, err := readBlocks(path, "PUBLIC KEY")
	if err != nil {
		return nil, err
	}
	if len(blocks) > 1 {
		return nil, fmt.Errorf("%s has %d public keys, expected 1", path, len(blocks))
	}
	key, err := x509.ParsePKIXPublicKey(decompressPublicKey(blocks[0]))
	if err != nil {
		return nil, fmt.Errorf("%s does not hold an Ed25519 or P-256 public key, as PEM or DER", path)
	}
	return key, nil
}

// decompressPublicKey expands a compressed P-256 point in a SubjectPublicKeyInfo, which x509 refuses. It returns other input unchanged.
func decompressPublicKey(der []byte) []byte {
	var info struct {
		Algorithm pkix.AlgorithmIdentifier
		PublicKey asn1.BitString
	}
	var curve asn1.ObjectIdentifier
	if rest, err := asn1.Unmarshal(der, &info); err != nil || len(rest) > 0 {
		return der
	}
	if _, err := asn1.Unmarshal(info.Algorithm.Parameters.FullBytes, &curve); err != nil || !curve.Equal(p256Identifier) {
		return der
	}
	point, err := nistec.NewP256Point().SetBytes(info.PublicKey.RightAlign())
	if err != nil {
		return der
	}
	info.PublicKey = asn1.BitString{Bytes: point.Bytes(), BitLength: 8 * len(point.Bytes())}
	expanded, _ := asn1.Marshal(info) // After an error the result is empty, which x509 refuses.
	return expanded
}

// LoadCertificates reads one or more X.509 certificates, as PEM or DER.
func LoadCertificates(path string) ([]*x509.Certificate, error) {
	blocks, err := readBlocks(path, "CERTIFICATE")
	if err != nil {
		return nil, err
	}
	certificates, err := x509.ParseCertificates(bytes.Join(blocks, nil))
	if err != nil || len(certificates) == 0 {
		return nil, fmt.Errorf("%s does not hold an X.509 certificate, as PEM or DER", path)
	}
	return certificates, nil
}
