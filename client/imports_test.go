package client

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientImportsNoSignerOTWebAuthnOrPrometheusCode(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	require.NoError(t, err)
	const internal = "github.com/dilmun-keyvault/dilmun/internal/"
	packages := strings.Fields(string(output))
	require.Contains(t, packages, internal+"signing/coordinator")
	for _, path := range packages {
		require.NotRegexp(t, `prometheus|webauthn|/internal/(signing(/signer.*)?|signing/direct/server|model/keyring|control/.*|storage/.*|crypto/(sharing|upke)|crypto/dkls(/(baseot|softspoken|vole))?)$`, path)
	}
}
