package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

func TestExampleSignsWithBothKeys(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runExample(t.Context(), apitest.StartCluster(t, 1).ProfilePath, &output))
	require.Regexp(t, `^solana \w{32,44} valid=true\nethereum 0x[[:xdigit:]]{40} valid=true\n$`, output.String())
}
