package test

import (
	"fmt"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
)

// reverseReplacement replaces a node while 3 others lose their shard files, so that the former machine has the fourth share.
func (o *orderTest) reverseReplacement(group int) {
	members := o.shuffleMembers(group)
	node, damagedNodes := members[0], members[1:seat.Threshold]
	var requestPath string
	var restoreMachine func()
	stopFormerMachine := func() {
		o.refreshGroupKey(group)
		o.waitForEpochs(o.groupKeys[group:][:1], members...)
		o.applyFault(history.ActionKill, node)
		requestPath, restoreMachine = o.copyMachine(node)
	}
	if o.selectOption("the shard files are lost before the replacement") {
		stopFormerMachine()
		o.removeShardFiles(damagedNodes...)
		o.confirmOrder(o.selectSource(), fmt.Sprint("node declare-lost ", node), func() {})
		o.confirmOrder("cluster", fmt.Sprintf("node replace %d --force", node), func() {})
	} else {
		// The former machine's member key is later than that in the proposal.
		o.confirmOrder("cluster", fmt.Sprint("node replace ", node), stopFormerMachine)
		o.confirmOrder(o.selectSource(), "fleet checkpoint", func() {})
		o.removeShardFiles(damagedNodes...)
	}
	o.interleaveOrders()
	o.confirmOrder("cluster", fmt.Sprintf(installCommandFormat, "cluster"), func() {})
	o.applyFault(history.ActionStart, node)
	o.waitForState(client.NodeRepairing, node)
	if o.selectOption("declare the shards lost") {
		o.confirmOrder(o.selectSource(), fmt.Sprint("fleet declare-shards-lost --group ", group), func() {})
		o.waitForState(client.NodeCurrent, members...)
		o.interleaveOrders()
	}

	commandLine := fmt.Sprintf("node replace %d --withdraw", node)
	if o.selectOption("name the former machine") {
		commandLine += " --request " + requestPath
	}
	o.confirmOrder("cluster", commandLine, func() {})
	o.applyFault(history.ActionKill, node)
	paths, err := filepath.Glob(filepath.Join(o.GetKeystoreDirectory(node), provision.ArchivePrefix+"*", keystore.FileName))
	require.NoError(o.t, err)
	require.Len(o.t, paths, 1, "the archived keystores of node %d", node)
	if o.selectOption("the former machine has its own host") {
		restoreMachine()
	} else {
		for _, directory := range []string{o.GetKeystoreDirectory(node), o.GetDataDirectory(node), o.GetNodeDirectory(node)} {
			o.restoreArchive(directory)
		}
	}
	o.confirmOrder(o.selectSource(), fmt.Sprint("node readmit ", node), func() {})
}

// withdrawReplacement withdraws a forced replacement that waits for 3 members without shard files.
func (o *orderTest) withdrawReplacement(group int) {
	members := o.shuffleMembers(group)
	node := members[0]
	o.applyFault(history.ActionKill, node)
	o.removeShardFiles(members[1:seat.Threshold]...)
	o.giveOrder("cluster", fmt.Sprintf("node replace %d --force", node), func() {})
	o.interleaveOrders()
	o.confirmOrder("cluster", fmt.Sprintf("node replace %d --withdraw", node), func() {})
	o.interleaveOrders()
	o.confirmOrder(o.selectSource(), fmt.Sprint("node readmit ", node), func() {})
}
