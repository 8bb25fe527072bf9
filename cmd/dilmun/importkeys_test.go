package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// The branches part after index 20, which seats 0 to 2 have not passed on the discarded one.
func TestSharedIndexIsNotPastTheForkAfterASecondRecoveryOrder(t *testing.T) {
	discarded := &groupstate.State{Index: 50}
	for i, settledIndex := range []uint64{18, 20, 20, 45, 45, 45, 45} {
		discarded.Seats[i].SettledIndex = settledIndex
	}
	for orderIndex, expected := range map[uint64]uint64{0: 0, 10: 10, 20: 18, 40: 18, 60: 0} {
		var group topology.Group
		group.Members[4].AbandonLog(orderIndex)
		require.Equal(t, expected, (&nodeImportKeysCommand{}).findSharedIndex(&group, discarded), "order index %d", orderIndex)
	}
}
