package node

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readExampleConfig returns the example in the manual.
func readExampleConfig(t *testing.T) string {
	manual, err := os.ReadFile("../../docs/configuration.md")
	require.NoError(t, err)
	return string(regexp.MustCompile("(?s)```toml\n(.*?)```").FindSubmatch(manual)[1])
}

func loadConfigText(t *testing.T, text string) (Config, error) {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadConfig(path)
}

func TestExampleConfigLoadsAndRoundTrips(t *testing.T) {
	config, err := loadConfigText(t, "\ufeff"+strings.ReplaceAll(readExampleConfig(t), "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, 12, config.Node)
	require.True(t, filepath.IsAbs(config.TopologyFile))
	require.Equal(t, filepath.Join(filepath.Dir(config.TopologyFile), "node.key"), config.TLS.KeyFile)

	config.Audit = AuditConfig{MaxFileCount: 3}
	text, err := config.Marshal()
	require.NoError(t, err)
	reloaded, err := loadConfigText(t, string(text))
	require.NoError(t, err)
	config.fileDirectory = reloaded.fileDirectory
	require.Equal(t, config, reloaded)
}

func TestInvalidConfigNamesTheKey(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"node = 12", "", "node is missing"},
		{"node = 12", "node = 7168", "expected 0 to 7167"},
		{"node = 12", `node = "12"`, "line 1"},
		{"api_listen", "api_lisen", `line 3: unknown key "api_lisen"`},
		{"node = 12", "new_key = 1\nformat = 2", "has format 2, expected 1"},
		{"ca_file", "ca", `unknown key "tls.ca"`},
		{"10.0.5.2:7400", "7400", "peer_listen"},
		{`admin_listen = "127.0.0.1:7402"`, "enable_pprof = true", "admin_listen"},
		{"dilmun/keystore", "dilmun/data/keystore", "inside data_directory"},
		{"[tls]", "rescue_directory = '/var/lib/dilmun/data/rescue'\n[tls]", "rescue_directory is inside"},
		{"d75a98", "", "64 hex digits"},
		{"operator_public_key", "#", "operator_public_key is missing"},
		{"topology_file", "#", "topology_file is missing"},
		{"[tls]", "log_level = 'verbose'\n[tls]", "log_level"},
		{"[tls]", "source_address = '10.0.0.1:1'\n[tls]", "source_address"},
		{"[tls]", "[audit]\nmax_file_count = 1\n[tls]", "audit.max_file_count"},
		{"[tls]", "[audit]\nmax_change_file_count = 1\n[tls]", "audit.max_change_file_count"},
	} {
		_, err := loadConfigText(t, strings.Replace(readExampleConfig(t), test.original, test.replacement, 1))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestSourceAddressDefaultsToPeerListener(t *testing.T) {
	for expected, config := range map[string]Config{
		"127.0.0.5:0": {PeerListen: "127.0.0.5:1"},
		"127.0.0.6:0": {PeerListen: "127.0.0.5:1", SourceAddress: "127.0.0.6"},
	} {
		dialer, err := config.newDialer()
		require.NoError(t, err)
		require.Equal(t, expected, dialer.LocalAddr.String())
	}
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "localhost:1"} {
		dialer, err := Config{PeerListen: address}.newDialer()
		require.NoError(t, err)
		require.Nil(t, dialer.LocalAddr)
	}
}
