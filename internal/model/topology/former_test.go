package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPresentOperatorsSignatureReplacesAFormerOne(t *testing.T) {
	base := applyChange(t, buildMigrated(t), addCredential, "a", "b")
	handover := applyChange(t, base, setOperators("b", "c", "d"), "b", "c")
	held := revokeCredential(t, mergeSuccessor(t, revokeCredential(t, base, "client", "a"), handover), "added", "b")
	require.Equal(t, []string{"client"}, held.ListFormerRevocations(handover.Authority))

	repeated := revokeCredential(t, handover, "client", "b")
	merged := mergeSuccessor(t, held, repeated)
	require.Equal(t, held.ID, merged.ID)
	require.Empty(t, merged.ListFormerRevocations(handover.Authority))
	require.Empty(t, mergeSuccessor(t, repeated, held).ListFormerRevocations(handover.Authority))
	require.Same(t, merged, mergeSuccessor(t, merged, held))
}
