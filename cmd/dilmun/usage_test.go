package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsageErrorsNameTheCauseAndTheRemedy(t *testing.T) {
	s := newShell(t)
	require.NoError(t, os.WriteFile(s.getPath("long"), make([]byte, 64<<10+1), 0o600))
	require.NoError(t, os.WriteFile(s.getPath("topology.json"), []byte(`{"format": 1}`), 0o600))
	for commandLine, expected := range map[string]string{
		"status --profile topology.json": "topology.json has no operator_public_key",
		"keys":                           "dilmun --help",
		"key crate":                      `did you mean "create"`,
		"status":                         "set DILMUN_PROFILE",
		"status --profile .":             "is a directory",
		"status --profile absent.json":   "no such file or directory; check --profile",
		"key create --scheme rsa":        "expected one of [ed25519 bip340 ecdsa-secp256k1]",
		"key create --scheme ed25519 --owner 0102": "owner has 2 bytes",
		"sign K":                                   "--message-hex H or --message-file FILE",
		"sign K --message-file absent":             "--message-file: open absent",
		"sign K --message-hex abc":                 "even number of hex digits",
		"sign K --message-file long":               "more than 65536 bytes",
		"sign K --message-hex 00 --path 44'/0":     "hardened",
		"sign K --message-hex 00 --owner-key long": "does not hold an Ed25519 or P-256 private key",
		"cluster up --dir c --nodes 8":             "multiple of 7",
		"cluster up --dir c --nodes 0":             "multiple of 7",
		"cluster up --dir c --refresh-interval 0s": "at least 1s",
		"cluster up --dir c --shard-size 2000":     "expected 1 to 1024",
		"cluster down --dir c":                     "dilmun cluster up --dir D",
		"node readmit 1 --profile long":            "not an operator directory",
		"node run --config absent.toml":            "cannot read the node configuration",
		"node install --manifest long":             "long is not valid",
		"fleet init --hosts long":                  "--dir is missing",
	} {
		s.requireFailure(expected, "%s", commandLine)
	}
	require.NoDirExists(t, s.getPath("c"))
}

func TestVersion(t *testing.T) {
	require.NotEmpty(t, runJSON[object](newShell(t), "version")[0]["version"])
}

func TestHelpAndVersionAliases(t *testing.T) {
	s := newShell(t)
	for alias, commandLine := range map[string]string{"": "--help", "help": "--help", "help key create": "key create --help", "--version": "version"} {
		require.Equal(t, s.runCommand("%s", commandLine), s.runCommand("%s", alias))
	}
}
