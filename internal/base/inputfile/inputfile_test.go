package inputfile

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func writeInput(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func encodePEM(blockType string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der}))
}

// listForms returns a file with der in each form that OpenSSL and editors write.
func listForms(t *testing.T, blockType string, der []byte) map[string]string {
	text := encodePEM(blockType, der)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	forms := map[string]string{
		"pem": text, "der": string(der), "utf-16": utf16, "byte order mark": "\ufeff" + text,
		"crlf":          strings.ReplaceAll(text, "\n", "\r\n"),
		"indentation":   "  " + strings.ReplaceAll(text, "\n", " \n  "),
		"leading text":  "Bag Attributes\n    friendlyName: wallet\n" + text,
		"ec parameters": encodePEM("EC PARAMETERS", []byte{6, 8, 42, 134, 72, 206, 61, 3, 1, 7}) + text,
	}
	for name, content := range forms {
		forms[name] = writeInput(t, content)
	}
	return forms
}

func TestKeysAndCertificatesLoadInEveryForm(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	requireDER := func(der []byte, err error) []byte {
		require.NoError(t, err)
		return der
	}
	for blockType, der := range map[string][]byte{
		"PRIVATE KEY": requireDER(x509.MarshalPKCS8PrivateKey(key)), "EC PRIVATE KEY": requireDER(x509.MarshalECPrivateKey(key)),
	} {
		for name, path := range listForms(t, blockType, der) {
			loaded, err := LoadPrivateKey(path)
			require.NoError(t, err, name)
			require.True(t, key.Equal(loaded), name)
		}
	}
	for name, path := range listForms(t, "PUBLIC KEY", requireDER(x509.MarshalPKIXPublicKey(key.Public()))) {
		loaded, err := LoadPublicKey(path)
		require.NoError(t, err, name)
		require.True(t, key.PublicKey.Equal(loaded), name)
	}
	certificate := requireDER(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key))
	for name, path := range listForms(t, "CERTIFICATE", certificate) {
		loaded, err := LoadCertificates(path)
		require.NoError(t, err, name)
		require.Equal(t, certificate, loaded[0].Raw, name)
	}
}

func TestLoadPrivateKeyNamesTheCause(t *testing.T) {
	encrypted, err := asn1.Marshal(struct {
		Algorithm pkix.AlgorithmIdentifier
		Data      []byte
	}{pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 5, 13}}, []byte{1}})
	require.NoError(t, err)
	legacy := pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Headers: map[string]string{"Proc-Type": "4,ENCRYPTED"}, Bytes: []byte{1, 2, 3}})
	for content, expected := range map[string]string{
		encodePEM("ENCRYPTED PRIVATE KEY", encrypted): "is encrypted",
		string(encrypted): "is encrypted",
		string(legacy):    "is encrypted",
		encodePEM("OPENSSH PRIVATE KEY", []byte{1}):            "OpenSSH",
		encodePEM("PUBLIC KEY", []byte{1}):                     `type "PUBLIC KEY", expected "PRIVATE KEY"`,
		encodePEM("PRIVATE KEY", []byte{1}):                    "does not hold",
		strings.Repeat(encodePEM("PRIVATE KEY", []byte{1}), 2): "has 2 private keys",
		"": "does not hold",
	} {
		_, err := LoadPrivateKey(writeInput(t, content))
		require.ErrorContains(t, err, expected, content)
	}
}

func TestReadBytesRefusesLargeFilesAndDevices(t *testing.T) {
	largePath := writeInput(t, "")
	require.NoError(t, os.Truncate(largePath, 8<<30))
	for path, expected := range map[string]string{largePath: "more than 1048576 bytes", "/dev/zero": "is a device", t.TempDir(): "is a directory"} {
		_, err := ReadBytes(path, MaxSize)
		require.ErrorContains(t, err, expected)
	}
}

func TestReadBytesAcceptsPipes(t *testing.T) {
	unusedPath := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(unusedPath, 0o600))
	data, err := ReadBytes(unusedPath, MaxSize)
	require.NoError(t, err)
	require.Empty(t, data)

	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	expected := strings.Repeat("x", MaxSize)
	go func() {
		defer writer.Close()
		fmt.Fprint(writer, expected)
	}()
	data, err = ReadBytes(fmt.Sprint("/dev/fd/", reader.Fd()), MaxSize)
	require.NoError(t, err)
	require.Equal(t, expected, string(data))
}
