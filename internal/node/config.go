package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// configFormat is the version of the configuration file.
const configFormat = 1

// Config is a node's TOML file; docs/configuration.md describes each key.
// Relative paths in a file are relative to its directory.
type Config struct {
	// Format is the file's version. It defaults to configFormat, which Marshal always writes.
	Format int `toml:"format"`
	// Node is the node's number in the topology.
	Node int `toml:"node"`

	// PeerListen and APIListen are host:port.
	PeerListen string `toml:"peer_listen"`
	APIListen  string `toml:"api_listen"`
	// AdminListen is the optional host:port of /metrics, /healthz and /readyz, in plain HTTP.
	AdminListen string `toml:"admin_listen,omitempty"`
	// EnablePprof adds /debug/pprof to the admin listener. It is off by default
	// because anyone who reaches that listener can then use CPU time on
	// profiles; turn it on to investigate performance.
	EnablePprof bool `toml:"enable_pprof,omitempty"`
	// SourceAddress is the local IP address of outgoing connections. It defaults
	// to the address in PeerListen, if that is one specific IP address.
	SourceAddress string `toml:"source_address,omitempty"`

	DataDirectory     string `toml:"data_directory"`
	KeystoreDirectory string `toml:"keystore_directory"`
	// RescueDirectory receives a copy of files that go missing while the node runs. See getRescueDirectory for its default.
	RescueDirectory string `toml:"rescue_directory,omitempty"`
	// WitnessDirectory is on tmpfs. It defaults to startup.GetDefaultWitnessDirectory.
	WitnessDirectory string `toml:"witness_directory,omitempty"`
	// AllowCopyOnWrite accepts a keystore on a file system that keeps overwritten
	// blocks or is in memory, and a machine that can hibernate. Turn it on only for test clusters.
	AllowCopyOnWrite bool `toml:"allow_copy_on_write,omitempty"`

	// OperatorPublicKey verifies every topology.
	OperatorPublicKey roster.Key `toml:"operator_public_key"`
	// TopologyFile is a signed topology. The node uses the newest one that it
	// has seen, and notices when this file changes.
	TopologyFile string `toml:"topology_file"`

	// LogLevel is debug, info (the default), warn or error.
	LogLevel string `toml:"log_level,omitempty"`

	TLS   pki.Files   `toml:"tls"`
	Audit AuditConfig `toml:"audit,omitempty"`

	// fileDirectory is the directory of the file that LoadConfig has read.
	fileDirectory string
}

// AuditConfig configures the record of the signing requests that this node took part in.
type AuditConfig struct {
	Disabled bool `toml:"disabled,omitempty"`
	// Directory defaults to the subdirectory "audit" of the data directory.
	Directory string `toml:"directory,omitempty"`
	// MaxFileMiB and the counts of files bound the disk space; 0 selects the default.
	MaxFileMiB         int `toml:"max_file_mib,omitempty"`
	MaxFileCount       int `toml:"max_file_count,omitempty"`
	MaxChangeFileCount int `toml:"max_change_file_count,omitempty"`
}

// LoadConfig reads and validates a configuration file, and makes its paths absolute.
func LoadConfig(path string) (Config, error) {
	data, err := inputfile.ReadText(path, inputfile.MaxSize)
	if err != nil {
		return Config{}, fmt.Errorf("cannot read the node configuration: %w", err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Config{}, err
	}
	// An absent node key must not select node 0.
	config := Config{Format: configFormat, Node: -1, fileDirectory: directory}
	err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&config)
	// Another format explains any unknown key.
	if config.Format != configFormat {
		return Config{}, fmt.Errorf("%s has format %d, expected %d; run the release that wrote it", path, config.Format, configFormat)
	} else if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, describeDecodeError(err))
	}
	for _, field := range []*string{
		&config.DataDirectory, &config.KeystoreDirectory, &config.RescueDirectory, &config.WitnessDirectory, &config.TopologyFile, &config.Audit.Directory,
		&config.TLS.CAFile, &config.TLS.CertificateFile, &config.TLS.KeyFile,
	} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(directory, *field)
		}
	}
	if err := config.Validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

func describeDecodeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q; docs/configuration.md lists the keys", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// Marshal returns the TOML text that LoadConfig reads.
func (c Config) Marshal() ([]byte, error) {
	c.Format = configFormat
	return toml.Marshal(c)
}

// Validate checks the fields without opening any file.
func (c Config) Validate() error {
	if maxNodeCount := topology.MaxGroupCount * seat.Count; c.Node < 0 || c.Node >= maxNodeCount {
		return fmt.Errorf("node is missing or out of range, expected 0 to %d", maxNodeCount-1)
	}
	type field struct{ key, value string }
	addresses := []field{{"peer_listen", c.PeerListen}, {"api_listen", c.APIListen}}
	if c.AdminListen != "" || c.EnablePprof {
		addresses = append(addresses, field{"admin_listen", c.AdminListen})
	}
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address.value); err != nil {
			return fmt.Errorf("%s is %q, expected host:port", address.key, address.value)
		}
	}
	for _, path := range []field{
		{"data_directory", c.DataDirectory}, {"keystore_directory", c.KeystoreDirectory}, {"topology_file", c.TopologyFile},
		{"tls.ca_file", c.TLS.CAFile}, {"tls.certificate_file", c.TLS.CertificateFile}, {"tls.key_file", c.TLS.KeyFile},
	} {
		if path.value == "" {
			return fmt.Errorf("%s is missing", path.key)
		}
	}
	if isInside(c.KeystoreDirectory, c.DataDirectory) {
		return errors.New("keystore_directory is inside data_directory; move it out, so that a restored data directory does not restore the keystore")
	}
	if isInside(c.RescueDirectory, c.DataDirectory) || isInside(c.RescueDirectory, c.KeystoreDirectory) {
		return errors.New("rescue_directory is inside data_directory or keystore_directory; move it out, so that it stays when those are moved or removed")
	}
	if c.OperatorPublicKey == (roster.Key{}) {
		return errors.New("operator_public_key is missing")
	}
	if c.Audit.MaxFileMiB < 0 || c.Audit.MaxFileCount < 0 || c.Audit.MaxFileCount == 1 {
		return fmt.Errorf("audit.max_file_mib is %d and audit.max_file_count is %d, expected at least 1 and 2", c.Audit.MaxFileMiB, c.Audit.MaxFileCount)
	}
	if c.Audit.MaxChangeFileCount < 0 || c.Audit.MaxChangeFileCount == 1 {
		return fmt.Errorf("audit.max_change_file_count is %d, expected at least 2", c.Audit.MaxChangeFileCount)
	}
	if _, err := c.newDialer(); err != nil {
		return err
	}
	_, err := c.parseLogLevel()
	return err
}

func isInside(path, directory string) bool {
	relative, err := filepath.Rel(directory, path)
	return path != "" && err == nil && filepath.IsLocal(relative)
}

// getRescueDirectory defaults to the directory that systemd's StateDirectory= has made, and else to one beside the configuration file.
func (c Config) getRescueDirectory() string {
	stateDirectory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	return cmp.Or(c.RescueDirectory, stateDirectory, filepath.Join(c.fileDirectory, "rescue"))
}

func (c Config) parseLogLevel() (slog.Level, error) {
	var level slog.Level
	if c.LogLevel != "" && level.UnmarshalText([]byte(c.LogLevel)) != nil {
		return 0, fmt.Errorf("log_level is %q, expected debug, info, warn or error", c.LogLevel)
	}
	return level, nil
}

// newDialer returns the dialer of all outgoing connections.
func (c Config) newDialer() (*net.Dialer, error) {
	listenAddress, _ := netip.ParseAddrPort(c.PeerListen)
	address := listenAddress.Addr()
	if c.SourceAddress != "" {
		var err error
		if address, err = netip.ParseAddr(c.SourceAddress); err != nil {
			return nil, fmt.Errorf("source_address is %q, expected an IP address without a port", c.SourceAddress)
		}
	}
	if !address.IsValid() || address.IsUnspecified() {
		return &net.Dialer{}, nil
	}
	return &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(address, 0))}, nil
}
