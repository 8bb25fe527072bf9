package auth_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// BenchmarkCheckNamespace measures what each signer adds to a signature, for the last of 100 credentials and of 16 namespaces.
func BenchmarkCheckNamespace(b *testing.B) {
	var namespaces []string
	for i := range 16 {
		namespaces = append(namespaces, fmt.Sprintf("tenant-%02d", i))
	}
	current := &topology.Topology{}
	for i := range 100 {
		current.Credentials = append(current.Credentials, topology.Credential{ID: fmt.Sprintf("backend-%02d", i), Namespaces: namespaces})
	}
	request := &auth.Request{Operation: auth.Sign, CredentialID: "backend-99"}
	var err error
	for b.Loop() {
		err = request.CheckNamespace(current, "tenant-15")
	}
	require.NoError(b, err)
}
