package main

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEmptyValueIsAUsageError(t *testing.T) {
	s := newShell(t)
	for _, commandLine := range []string{
		"key create --scheme ed25519 --label", "key create --scheme ed25519 --request-id", "key derive K --path", "key derive K --merkle-root",
		"credential revoke backend --operator-key", "node replace 1 --host", "status --profile",
	} {
		name := commandLine[strings.LastIndex(commandLine, " ")+1:]
		s.requireFailure(fmt.Sprintf("exit status %d: dilmun: error: %s is empty", usageExitCode, name), "%s=", commandLine)
		command := s.newCommand("%s", commandLine)
		command.Args = append(command.Args, "")
		output, _ := command.CombinedOutput()
		require.Contains(t, string(output), name+" is empty")
	}
	s.requireFailure("no profile is set", "sign K --message-hex=")
}

// requireEndsOnInterrupt sends SIGINT once the command has printed prompt. Its standard input stays open.
func (s shell) requireEndsOnInterrupt(prompt, input, commandLine string, args ...any) {
	s.t.Helper()
	command := s.newCommand(commandLine, args...)
	stdin, err := command.StdinPipe()
	require.NoError(s.t, err)
	stderr, err := command.StderrPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, command.Start())
	defer time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() }).Stop()
	_, err = fmt.Fprint(stdin, input)
	require.NoError(s.t, err)
	for reader, text := bufio.NewReader(stderr), ""; !strings.Contains(text, prompt); {
		text, err = reader.ReadString(':')
		require.NoError(s.t, err)
	}
	require.NoError(s.t, command.Process.Signal(os.Interrupt))
	require.EqualError(s.t, command.Wait(), "exit status 1", commandLine)
}

func TestInterruptEndsEveryReadOfStandardInput(t *testing.T) {
	s, _ := startLocalCluster(t, "")
	const passkey = `{"rpId": "example.com", "origin": "https://example.com", "publicKey":
		"MFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAEaxfR8uEsQkf4vOblY6RA8ncDfYEt6zOg9KE5RdiYwpZP40Li_hp_m47n60p8D54WK84zV2sxXs7LtkBoN79R9Q"}`
	require.NoError(t, os.WriteFile(s.getPath("passkey.json"), []byte(passkey), 0o600))
	key := s.createKey("ed25519")
	s.requireEndsOnInterrupt("for this challenge:", "", "sign %s --message-hex 00 --owner-key passkey:passkey.json", key.KeyID)

	s.proposeOrder("fleet set-operators %s", s.createOperators("alice", "bob", "carol"))
	s.requireEndsOnInterrupt("Type yes to approve:", "ye", "operator approve cluster/proposal.json --key alice.key --out alice.json")
	require.NoFileExists(t, s.getPath("alice.json"))
}

func TestNoFlagValueIsDroppedOrMisread(t *testing.T) {
	s := newShell(t)
	for commandLine, expected := range map[string]string{
		"key derive K --path 0 --path 5":                  "--path is given more than once",
		"key create --scheme ed25519 --label a --label b": "--label is given more than once",
		"sign K --message-hex 00 --message-hex 01":        "--message-hex is given more than once",
		"key derive K --taproot --merkle-root 0x":         "--merkle-root: the value is empty",
	} {
		s.requireFailure(fmt.Sprintf("exit status %d: dilmun: error: %s", usageExitCode, expected), "%s", commandLine)
	}
	s, _ = startLocalCluster(t, "")
	output, err := s.newCommand("key create --scheme ed25519 --count 010").Output()
	require.NoError(t, err)
	require.Equal(t, 10, strings.Count(string(output), "\n"))
}
