package topology

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptionShowsARepeatedKeyRestore(t *testing.T) {
	restoreKeys := func(next *Topology) { next.Groups[0].KeyRestore = &KeyRestore{KeyCount: 1, Data: []byte{1}} }
	base := applyOrders(t, buildMigrated(t), restoreKeys, "a", "b")
	require.Contains(t, strings.Join(proposeOrders(t, base, restoreKeys).DescribeChanges(), "\n"), "RESTORE keys")
	require.Contains(t, strings.Join(proposeChange(t, base, restoreKeys).DescribeChanges(), "\n"), "key_restore")
}

func TestDescriptionWarnsOfASecondRecovery(t *testing.T) {
	recoverGroup := func(next *Topology) {
		order := &next.Groups[0].Recovery
		order.Serial, order.BootIDs[2], order.LostLogs, order.Abandoned = order.Serial+1, BootID(next.Version), 1<<2, 1<<6
		order.State = StateID{Index: next.Version, Digest: strings.Repeat("a", 64)}
	}
	base := applyOrders(t, buildMigrated(t), recoverGroup, "a", "b")
	changes := proposeOrders(t, base, recoverGroup).DescribeChanges()
	require.Len(t, changes, 1)
	require.Contains(t, changes[0], "Changes that only nodes [6] hold are undone. Changes that only the lost logs of nodes [2] held are undone")
}

func TestDescriptionClaimsNoReadmissionOfALostNode(t *testing.T) {
	base := applyChange(t, buildMigrated(t), func(next *Topology) { next.GetMember(6).Lost = true }, "a", "b")
	changes := proposeChange(t, base, func(next *Topology) { next.GetMember(6).ReadmitSerial++ }).DescribeChanges()
	require.Equal(t, []string{"Set the readmission serial of node 6 to 1. The node STAYS declared lost until `dilmun node readmit 6`."}, changes)
}
