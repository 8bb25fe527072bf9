package main

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBinariesImportNoTestCode(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../...").Output()
	require.NoError(t, err)
	packages := strings.Fields(string(output))
	require.Contains(t, packages, "github.com/dilmun-keyvault/dilmun/internal/node")
	for _, path := range packages {
		require.NotRegexp(t, `^testing$|/dilmun/internal/testing/`, path)
	}
}
