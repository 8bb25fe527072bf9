package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// logRecoveryOrders applies one entry with all orders.
func (f *fixture) logRecoveryOrders(recoveries ...topology.Recovery) {
	var orders []topology.Order
	for _, recovery := range recoveries {
		orders = append(orders, topology.Order{Kind: topology.OrderRecovery, Serial: recovery.Serial, Recovery: recovery})
	}
	logged := f.State.GetLoggedTopology()
	signedOrders, err := logged.SignOrders(orders, f.OperatorKey)
	require.NoError(f.t, err)
	next, err := logged.AddOrders(signedOrders...)
	require.NoError(f.t, err)
	f.requireCommands(groupstate.Command{Topology: next.Document})
}

func TestRepeatedRecoveryOrderOnlySuspendsADeletion(t *testing.T) {
	first, last := topology.Recovery{Serial: 1, Abandoned: seat.NewSet(4, 5, 6)}, topology.Recovery{Serial: 3, Abandoned: seat.NewSet(3, 5, 6)}
	second := topology.Recovery{Serial: 2, Abandoned: first.Abandoned}
	for name, test := range map[string]struct {
		skipped []topology.Recovery
		isLoss  bool
	}{
		"all orders":         {[]topology.Recovery{first, second}, false},
		"a missing order":    {[]topology.Recovery{first}, true},
		"a lost log":         {[]topology.Recovery{first, {Serial: 2, LostLogs: seat.NewSet(0)}}, true},
		"a repeated serial":  {[]topology.Recovery{first, {Serial: 1, SharedIndex: 1}}, true},
		"a concurrent order": {[]topology.Recovery{first, second, {Serial: 2, SharedIndex: 1}}, true},
	} {
		runInBothFormats(t, func(f *fixture, hasLatestRules bool) {
			f.requireCommands(f.buildRequest(auth.Request{Operation: auth.ScheduleDeletion, KeyID: f.keyID, DeletionDelayMS: day.Milliseconds() * 7}))
			require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
			f.logRecoveryOrders(append(test.skipped, last)...)
			require.Equal(t, hasLatestRules && !test.isLoss, f.getKey().State == keyring.KeyPendingDeletion, name)
			require.Equal(t, last.Abandoned, f.State.Abandonment.Awaited, name)
		})
	}
}
