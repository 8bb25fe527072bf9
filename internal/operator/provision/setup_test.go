package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/node"
)

func loadNodeConfig(t *testing.T, host Host, number int) node.Config {
	config, err := node.LoadConfig(host.GetConfigPath(number))
	require.NoError(t, err)
	return config
}

func readFileText(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

// replaceOnHost runs the steps of a replacement on the node's own machine.
func replaceOnHost(t *testing.T, operator *Operator, host Host, number int, options InitOptions) {
	request, err := host.StageReplacement(operator.Manifest, number, options)
	require.NoError(t, err)
	require.NoError(t, operator.ReplaceNode(request, operator.Manifest.Nodes[number].Placement, false, false, roster.Roster{}))
	confirmReplacements(t, operator)
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
}

// A replacement is no remedy once 4 nodes have lost the file.
func TestNodeGetsANewTLSKeyAndKeepsItsShares(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	require.NoError(t, os.Remove(loadNodeConfig(t, host, 0).TLS.KeyFile))
	request, err := host.InitNode(operator.Manifest, 0, InitOptions{})
	require.NoError(t, err)
	require.NoError(t, operator.EnrollNodes([]Request{request}))
	require.NoError(t, operator.RenewCertificates(time.Hour))
	_, err = host.InstallManifest(operator.Manifest)
	require.NoError(t, err)
}

func TestReplacementOnTheSameHostKeepsTheConfiguration(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	replaceOnHost(t, operator, host, 3, InitOptions{KeystoreRoot: t.TempDir()})
	expected := loadNodeConfig(t, host, 3)
	expected.Audit.MaxFileCount = 500
	require.NoError(t, host.saveConfig(expected, ""))
	auditPath := filepath.Join(host.GetDataDirectory(3), auditName, "audit.jsonl")
	require.NoError(t, os.Mkdir(filepath.Dir(auditPath), 0o700))
	require.NoError(t, os.WriteFile(auditPath, nil, 0o600))
	replaceOnHost(t, operator, host, 3, InitOptions{})
	require.FileExists(t, auditPath)
	actual := loadNodeConfig(t, host, 3)
	require.Equal(t, expected.KeystoreDirectory, actual.KeystoreDirectory)
	require.Equal(t, 500, actual.Audit.MaxFileCount)
}

func TestInstallKeepsAValidCertificateInPlaceOfAnExpiredOne(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	path := loadNodeConfig(t, host, 0).TLS.CertificateFile
	valid := readFileText(t, path)
	// A certificate's times are whole seconds, so this one has expired when it is issued.
	require.NoError(t, operator.RenewCertificates(time.Nanosecond))
	_, err := host.InstallManifest(loadSavedManifest(t, operator))
	isKept := readFileText(t, path) == valid
	require.True(t, isKept, "the error is %v", err)
}

func TestInstallWritesTheConfiguredTrustFiles(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	config := loadNodeConfig(t, host, 6)
	for _, path := range []*string{&config.TopologyFile, &config.TLS.CAFile} {
		text := readFileText(t, *path)
		*path = filepath.Join(host.GetNodeDirectory(6), filepath.Base(*path))
		require.NoError(t, os.WriteFile(*path, []byte(text), 0o600))
	}
	require.NoError(t, host.saveConfig(config, ""))
	require.NoError(t, operator.ReplaceAuthority())
	_, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Contains(t, readFileText(t, loadNodeConfig(t, host, 0).TLS.CAFile), operator.GetIssuerCertificate())
	hasAuthority := strings.Contains(readFileText(t, config.TLS.CAFile), operator.GetIssuerCertificate())
	require.True(t, hasAuthority, "the node's ca_file lacks the issuer of its new certificate")
}

func TestUnenrolledNodeBlocksNoRenewalOnItsHost(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	require.NoError(t, operator.AddNodes(func(manifest *Manifest) ([]Placement, error) {
		return manifest.ComputePlacements(listHosts("host", 1), DefaultPort)
	}))
	_, err := host.InitNode(operator.Manifest, 7, InitOptions{})
	require.NoError(t, err)
	require.NoError(t, operator.RenewCertificates(time.Hour))
	_, err = host.InstallManifest(loadSavedManifest(t, operator))
	isRenewed := readFileText(t, loadNodeConfig(t, host, 0).TLS.CertificateFile) == operator.Manifest.Nodes[0].Certificate
	require.True(t, isRenewed, "the error is %v", err)
}

func TestHostOfAnEnrolledNodeStaysInItsZone(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	entries := listHosts("other", 1)
	entries[1].Host = "host0"
	_, planErr := operator.Manifest.ComputePlacements(entries, DefaultPort)
	require.Error(t, planErr, "add-groups")

	require.NoError(t, operator.AddNodes(func(manifest *Manifest) ([]Placement, error) {
		return manifest.ComputePlacements(listHosts("other", 1), DefaultPort)
	}))
	request, err := host.StageReplacement(operator.Manifest, 3, InitOptions{})
	require.NoError(t, err)
	err = operator.ReplaceNode(request, Placement{Host: "other4", Zone: "zone3", Port: DefaultPort + 30}, false, false, roster.Roster{})
	require.Error(t, err, "node replace")
}

func TestHostListIsReadAsWritten(t *testing.T) {
	table := "host\tzone\tnodes\track\n"
	for zone := range 7 {
		table += fmt.Sprintf("host%d\tzone%[1]d\t\t4\n", zone)
	}
	entries, err := loadHostsText(t, table)
	if err == nil {
		require.Equal(t, 1, entries[0].NodeCount, "the column rack is read as nodes")
	}

	for _, spellings := range [][2]string{{"a.example", "a.example."}, {"192.0.2.1", "::ffff:192.0.2.1"}} {
		text := fmt.Sprintf("%s,zone0\n%s,zone1\n", spellings[0], spellings[1])
		for zone := 2; zone < 7; zone++ {
			text += fmt.Sprintf("host%d,zone%[1]d\n", zone)
		}
		if entries, err = loadHostsText(t, text); err == nil {
			_, err = (&Manifest{}).ComputePlacements(entries, DefaultPort)
		}
		require.Error(t, err, "%v get two seats of one group", spellings)
	}
}

func TestUnwritableTopologyFileBlocksNoRenewal(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	config := loadNodeConfig(t, host, 0)
	// No user can write below a regular file.
	config.TopologyFile = filepath.Join(config.TLS.KeyFile, topologyName)
	require.NoError(t, host.saveConfig(config, ""))
	require.NoError(t, operator.RenewCertificates(time.Hour))
	installations, err := host.InstallManifest(loadSavedManifest(t, operator))
	require.NoError(t, err)
	require.Equal(t, operator.Manifest.Nodes[0].Certificate, readFileText(t, config.TLS.CertificateFile))
	require.Contains(t, installations[0].Warning, config.TopologyFile)
}

func TestEnrollCertifiesNoReplacedTLSKey(t *testing.T) {
	operator, host := createEnrolledCluster(t)
	for range 2 {
		oldRequest := operator.Manifest.Nodes[0].Request
		require.NoError(t, os.Remove(loadNodeConfig(t, host, 0).TLS.KeyFile))
		request, err := host.InitNode(operator.Manifest, 0, InitOptions{})
		require.NoError(t, err)
		require.NoError(t, operator.EnrollNodes([]Request{request}))
		require.ErrorContains(t, operator.EnrollNodes([]Request{oldRequest}), "replaced TLS key")
		_, err = host.InstallManifest(loadSavedManifest(t, operator))
		require.NoError(t, err)
	}
}
