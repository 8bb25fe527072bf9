package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachCommandAndFlagOfTheRunbookExists(t *testing.T) {
	s := newShell(t)
	commands := findCaptures("`(?:dilmun )?((?:status|fleet|node|key|credential|audit) .*?)`", readRepositoryFile(t, "docs/runbook.md"))
	require.NotEmpty(t, commands)
	helpTexts := map[string]string{}
	for _, command := range commands {
		// The arguments are placeholders in upper case.
		name := findCaptures(`^([a-z]+(?: [a-z][a-z-]*)?)`, command)[0]
		if helpTexts[name] == "" {
			helpTexts[name] = s.runCommand("%s --help", name)
		}
		require.Contains(t, helpTexts[name], "Usage: dilmun "+name+" ")
		for _, flag := range slices.DeleteFunc(strings.Fields(command), func(word string) bool { return !strings.HasPrefix(word, "--") }) {
			require.Regexp(t, " "+flag+`[\s=]`, helpTexts[name], command)
		}
	}
}
