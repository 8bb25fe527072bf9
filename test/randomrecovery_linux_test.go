package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

// recoverRepeatedly gives group 2 or 3 recovery orders. No member that an order abandons returns before the next power cut.
func (o *orderTest) recoverRepeatedly(group int) {
	isSigningHeld := o.selectOption("all logs are lost")
	if isSigningHeld {
		// The checkpoint waits for a signed snapshot with the rotated member keys, which has every earlier change.
		o.refreshGroupKey(group)
		o.confirmOrder("cluster", "fleet checkpoint", func() {})
	}
	if o.selectOption("the other group is stopped") {
		o.applyFault(history.ActionKill, o.shuffleMembers(1-group)...)
	}
	for index := range 2 + o.random.IntN(2) {
		members := o.shuffleMembers(group)
		running, commandLine := members[:seat.Threshold+o.random.IntN(3)], "fleet recover"
		o.rebootMachines(members...)
		if isSigningHeld && index == 0 {
			running, commandLine = members, "fleet recover --from-snapshots"
			for _, node := range members {
				o.removeLogCopy(node)
				require.NoError(o.t, os.Remove(filepath.Join(o.GetDataDirectory(node), nodestore.LogName)))
			}
		}
		o.t.Logf("running nodes after the power cut: %v", slices.Sorted(slices.Values(running)))
		o.applyFault(history.ActionStart, running...)
		for _, node := range running {
			o.waitForRemedy(node, "`dilmun "+commandLine+"`")
		}
		source := o.selectSource()
		o.waitUntil(func() error {
			// The order can take effect although its publication fails.
			o.giveOrder(source, commandLine, func() {})
			source = "cluster"
			return o.checkSigningHold(group, isSigningHeld)
		})
		o.waitForState(client.NodeCurrent, running...)
		if isSigningHeld && o.selectOption("resume signing") {
			o.confirmOrder(o.selectSource(), fmt.Sprint("fleet resume-signing --group ", group), func() {})
			isSigningHeld = false
		}
		o.checkRevocations()
	}
	if isSigningHeld {
		o.followRemedies()
		o.waitUntil(func() error { return o.checkSigningHold(group, true) })
		o.confirmOrder(o.selectSource(), fmt.Sprint("fleet resume-signing --group ", group), func() {})
	}
}

// checkSigningHold fails the test if group signs during a hold. It returns an error unless the group gives the expected answer.
func (o *orderTest) checkSigningHold(group int, isHeld bool) error {
	_, err := o.signAndVerify(o.sdk, o.groupKeys[group])
	require.False(o.t, isHeld && err == nil, "group %d signs before `fleet resume-signing`", group)
	if isHeld && client.GetErrorCode(err) == client.CodeKeyDisabled {
		return nil
	}
	return err
}
