package topology_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

func TestInvalidNamespaceGetsItsCause(t *testing.T) {
	for name, cause := range map[string]string{"Acme": "capital letter", "a b": "position 2", "": "0 bytes", strings.Repeat("a", 65): "65 bytes"} {
		require.ErrorContains(t, topology.ValidateNamespace(name), cause)
	}
}
