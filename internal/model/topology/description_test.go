package topology

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptionShowsARepeatedKeyImport(t *testing.T) {
	importKeys := func(next *Topology) { next.Groups[0].KeyImport = &KeyImport{Index: 9, KeyCount: 1, Data: []byte{1}} }
	base := applyChange(t, buildMigrated(t), importKeys, "a", "b")
	require.Contains(t, strings.Join(proposeChange(t, base, importKeys).DescribeChanges(), "\n"), "IMPORT keys")
}

func TestDescriptionWarnsOfASecondAdoption(t *testing.T) {
	adoptState := func(next *Topology) {
		next.GetMember(2).Adoption = Adoption{BootID: BootID(next.Version), State: StateID{Index: next.Version, Digest: strings.Repeat("a", 64)}}
	}
	base := applyChange(t, buildMigrated(t), adoptState, "a", "b")
	changes := proposeChange(t, base, adoptState).DescribeChanges()
	require.Len(t, changes, 1)
	require.Contains(t, changes[0], "Changes that only the lost logs held are undone")
}

func TestDescriptionClaimsNoReadmissionOfALostNode(t *testing.T) {
	base := applyChange(t, buildMigrated(t), func(next *Topology) { next.GetMember(6).Lost = true }, "a", "b")
	changes := proposeChange(t, base, func(next *Topology) { next.GetMember(6).ReadmitSerial++ }).DescribeChanges()
	require.Equal(t, []string{"Set the readmission serial of node 6 to 1. The node STAYS declared lost until `dilmun node readmit 6`."}, changes)
}
