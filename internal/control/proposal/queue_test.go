package proposal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

func TestQueueTakesKeepsOrDropsARotation(t *testing.T) {
	for name, test := range map[string]struct {
		change                      func(*View, *groupstate.Rotation)
		expectedTaken, expectedKept int
	}{
		"an old key":                   {change: func(*View, *groupstate.Rotation) {}, expectedTaken: 1},
		"a young key":                  {change: func(v *View, _ *groupstate.Rotation) { v.OldKeys = 0 }},
		"a young key, after a request": {change: func(v *View, _ *groupstate.Rotation) { v.OldKeys, v.State.RefreshRequestIndex = 0, 1 }, expectedTaken: 1},
		"during an exchange":           {change: func(v *View, _ *groupstate.Rotation) { v.IsExchangeRunning = true }, expectedKept: 1},
		"no longer repeated":           {change: func(v *View, _ *groupstate.Rotation) { v.Now = queueTimeout }},
		"an invalid signature":         {change: func(_ *View, r *groupstate.Rotation) { r.Signature[0]++ }},
	} {
		t.Run(name, func(t *testing.T) {
			g := exchangetest.NewGroup(t, roster.Scope{ClusterID: "cluster"})
			rotation := &groupstate.Rotation{Seat: 1, NewKey: roster.GetPublicKey(exchangetest.DeriveKey("next"))}
			rotation.Signature = g.Members[1].SignAsMember(rotation.ComputeDigest(g.State.Scope, g.State.KeyAnchors[1]))
			view := &View{State: g.State, Scheduler: refresh.NewScheduler(0, 0), Live: seat.Full, OldKeys: seat.Full, MaxEntrySize: grouplog.MaxEntrySize}
			test.change(view, rotation)
			var q Queue
			require.True(t, q.AddCommand(1, &groupstate.Command{Rotation: rotation}, 0))
			require.False(t, q.AddCommand(2, &groupstate.Command{Rotation: rotation}, 0))
			require.Len(t, q.TakeCommands(nil, view), test.expectedTaken)
			require.Len(t, q.items, test.expectedKept)
			require.Equal(t, test.expectedKept, q.counts[1])
		})
	}
}

func TestQueueBoundsEachMembersCommands(t *testing.T) {
	var q Queue
	addCommand := func(from seat.Index, number, size int) bool {
		return q.AddCommand(from, &groupstate.Command{KeyOrigin: &groupstate.KeyOrigin{Index: uint64(number), Signature: make([]byte, size)}}, 0)
	}
	require.False(t, addCommand(1, 0, maxCommandSize))
	for number := range maxQueuedPerMember {
		require.True(t, addCommand(1, number, 0))
	}
	require.False(t, addCommand(1, maxQueuedPerMember, 0))
	require.True(t, addCommand(2, maxQueuedPerMember, 0))
}
