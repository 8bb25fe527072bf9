package topology

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDifferencesNameNodesAndCredentials(t *testing.T) {
	previous := &Topology{Version: 1, Groups: make([]Group, 2), Credentials: []Credential{{ID: "a"}, {ID: "b", Roles: []Role{RoleRead}}}}
	next := previous.Clone()
	next.Version, next.Credentials = 2, next.Credentials[1:]
	require.Len(t, ListDifferences(previous, next), 1)
	next.Credentials[0].Roles, next.GetMember(9).Lost = []Role{RoleSign}, true

	differences := ListDifferences(previous, next)
	require.Equal(t, "credentials.a", differences[0].Field)
	require.Nil(t, differences[0].New)
	data, err := json.Marshal(differences[1:])
	require.NoError(t, err)
	require.JSONEq(t, `[{"field":"credentials.b.roles","old":["read"],"new":["sign"]},{"field":"nodes.9.lost","old":null,"new":true}]`, string(data))
}
