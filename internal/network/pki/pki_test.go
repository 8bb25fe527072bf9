package pki

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type fixture struct {
	authority  *Authority
	files      Files
	requestPEM []byte
}

func newFixture(t *testing.T) *fixture {
	caPEM, caKeyPEM, err := CreateAuthority("test")
	require.NoError(t, err)
	authority, err := ParseAuthority(caPEM, caKeyPEM)
	require.NoError(t, err)
	keyPEM, requestPEM, err := GenerateKey()
	require.NoError(t, err)
	directory := t.TempDir()
	files := Files{filepath.Join(directory, "ca"), filepath.Join(directory, "certificate"), filepath.Join(directory, "key")}
	require.NoError(t, os.WriteFile(files.CAFile, caPEM, 0o600))
	require.NoError(t, os.WriteFile(files.KeyFile, keyPEM, 0o600))
	return &fixture{authority, files, requestPEM}
}

func (f *fixture) installCertificate(t *testing.T, node int, validity time.Duration, hosts ...string) {
	certificatePEM, err := f.authority.IssueCertificate(f.requestPEM, node, hosts, validity)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.files.CertificateFile, certificatePEM, 0o600))
}

func getServedCertificate(t *testing.T, config *tls.Config) *x509.Certificate {
	keyPair, err := config.GetCertificate(nil)
	require.NoError(t, err)
	return keyPair.Leaf
}

func TestCertificateNamesNodeAndHosts(t *testing.T) {
	f := newFixture(t)
	f.installCertificate(t, 12, time.Hour, "127.0.0.1", "signer.example", "signer.example")
	identity, err := LoadIdentity(f.files, 12)
	require.NoError(t, err)
	certificate := getServedCertificate(t, identity.NewAPIServerConfig())

	node, err := GetNodeNumber(certificate)
	require.NoError(t, err)
	require.Equal(t, 12, node)
	for _, name := range []string{"node-12.dilmun", "127.0.0.1", "signer.example"} {
		require.NoError(t, certificate.VerifyHostname(name))
	}
	_, err = LoadIdentity(f.files, 1)
	require.ErrorContains(t, err, "not valid for node 1")
}

func TestIssueRefusesInvalidInput(t *testing.T) {
	f := newFixture(t)
	for _, host := range []string{"", "node-2.dilmun", "NODE-2.Dilmun.", "*.dilmun"} {
		_, err := f.authority.IssueCertificate(f.requestPEM, 1, []string{host}, time.Hour)
		require.ErrorContains(t, err, "reserved", host)
	}
	_, err := f.authority.IssueCertificate([]byte("text"), 1, nil, time.Hour)
	require.ErrorContains(t, err, "PEM")
	_, err = f.authority.IssueCertificate(f.requestPEM, -1, nil, time.Hour)
	require.ErrorContains(t, err, "node is -1")
}

func TestGetNodeNumberRequiresCanonicalName(t *testing.T) {
	for _, name := range []string{"7", "node-07.dilmun", "node--7.dilmun", "node-+7.dilmun", "node-7", "node-7.dilmun.example"} {
		_, err := GetNodeNumber(&x509.Certificate{DNSNames: []string{name}})
		require.Error(t, err, name)
	}
}

func TestReloadServesRenewedCertificateAndIgnoresInvalidOne(t *testing.T) {
	f := newFixture(t)
	f.installCertificate(t, 3, time.Hour)
	identity, err := LoadIdentity(f.files, 3)
	require.NoError(t, err)
	config, firstExpiry := identity.NewPeerServerConfig(), identity.GetExpiry()

	hasChanged, err := identity.ReloadCertificate()
	require.NoError(t, err)
	require.False(t, hasChanged)

	f.installCertificate(t, 3, 2*time.Hour)
	hasChanged, err = identity.ReloadCertificate()
	require.NoError(t, err)
	require.True(t, hasChanged)
	renewedExpiry := getServedCertificate(t, config).NotAfter
	require.True(t, renewedExpiry.After(firstExpiry))

	f.authority = newFixture(t).authority
	f.installCertificate(t, 3, 3*time.Hour)
	_, err = identity.ReloadCertificate()
	require.ErrorContains(t, err, "unknown authority")
	require.Equal(t, renewedExpiry, getServedCertificate(t, config).NotAfter)
}
