package test

import (
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
)

var (
	procedureSeed  = flag.Uint64("procedure-seed", 1, "the seed of TestRandomProceduresLoseNoKey; with an odd one, group 1 is an added group")
	procedureCount = flag.Int("procedure-count", 2, "the number of procedures of TestRandomProceduresLoseNoKey")
	procedureNames = flag.String("procedures", "reversal,backup,recovery", "the procedures of TestRandomProceduresLoseNoKey: reversal, withdrawal, backup, recovery or reserve")
)

const installCommandFormat = "node install --dir cluster --manifest %s/manifest.json"

// Each procedure leaves 4 intact shares of every key, and has random orders from random directories between its steps.
func TestRandomProceduresLoseNoKey(t *testing.T) {
	o := startOrderTest(t, *procedureSeed)
	o.omitsSeatOrders = true
	procedures := map[string]func(group int){
		"reversal": o.reverseReplacement, "withdrawal": o.withdrawReplacement, "backup": o.installOrdersOfBackup, "recovery": o.recoverRepeatedly, "reserve": o.useDiskReserve,
	}
	names := strings.Split(*procedureNames, ",")
	for step := range *procedureCount {
		if step%len(names) == 0 {
			o.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		}
		name := names[step%len(names)]
		require.Contains(t, procedures, name, "-procedures")
		hasPassed := t.Run(name, func(subtest *testing.T) {
			o.t = subtest
			defer func() { o.t = t }()
			procedures[name](o.random.IntN(2))
		})
		require.True(t, hasPassed, "procedure %d", step)
		o.followRemedies()
		o.checkNames(step)
		// The remaining 4 members must all have correct shares.
		o.setStoppedNodes(slices.Concat(o.shuffleMembers(0)[seat.Threshold:], o.shuffleMembers(1)[seat.Threshold:]))
		o.checkCredentials()
		o.followRemedies()
	}
}

// shuffleMembers returns the nodes of group in a random order.
func (o *orderTest) shuffleMembers(group int) []int {
	nodes := o.random.Perm(seat.Count)
	for index := range nodes {
		nodes[index] += group * seat.Count
	}
	return nodes
}

// selectOption returns true with a probability of 1/2, and logs the choice.
func (o *orderTest) selectOption(name string) bool {
	isSelected := o.random.IntN(2) == 0
	o.t.Logf("option %q: %t", name, isSelected)
	return isSelected
}

// saveBackup adds the present original directory to the backups, and returns the name of the copy.
func (o *orderTest) saveBackup() string {
	o.backups = append(o.backups, o.copyOperatorDirectory("cluster", fmt.Sprint("backup-", len(o.backups))))
	return o.backups[len(o.backups)-1]
}

// selectSource returns the original directory or a restored backup.
func (o *orderTest) selectSource() string {
	if name := o.saveBackup(); o.random.IntN(2) == 0 {
		return o.restoreBackup("restored-beside-" + name)
	}
	return "cluster"
}

// interleaveOrders gives up to 2 random orders, which may fail.
func (o *orderTest) interleaveOrders() {
	for range o.random.IntN(3) {
		o.giveRandomOrder(o.selectSource(), func() {})
	}
}

// refreshGroupKey also makes every running member of group rotate its member key.
func (o *orderTest) refreshGroupKey(group int) {
	o.waitUntil(func() error {
		key, err := o.sdk.RefreshKey(o.ctx, o.groupKeys[group].ID)
		if err == nil {
			o.groupKeys[group].Epoch = key.Epoch
		}
		return err
	})
}

func (o *orderTest) wipeDataDirectories(nodes ...int) {
	o.t.Logf("wiped nodes: %v", nodes)
	o.applyFault(history.ActionKill, nodes...)
	for _, node := range nodes {
		require.NoError(o.t, loadgen.ClearDirectory(o.GetDataDirectory(node)))
	}
}

// checkRevocations tries each revoked credential once. Unlike checkCredentials, it needs no quorum.
func (o *orderTest) checkRevocations() {
	var tasks sync.WaitGroup
	for id, isAuthorized := range o.isAuthorized {
		if isAuthorized {
			continue
		}
		sdk := o.openProfile(id)
		defer sdk.Close()
		for _, key := range o.groupKeys {
			tasks.Go(func() {
				_, err := sdk.Sign(o.ctx, key.ID, make([]byte, history.DigestSize), client.SignOptions{})
				assert.Error(o.t, err, "the revoked credential %s signs with key %s", id, key.ID)
			})
		}
	}
	tasks.Wait()
}

// installOrdersOfBackup installs orders with --root on the stopped fleet, from a backup that lacks a revocation.
func (o *orderTest) installOrdersOfBackup(group int) {
	id := fmt.Sprint("stolen-", len(o.backups))
	o.confirmCredentialOrder(id, true, func() {})
	backup := o.saveBackup()
	source := o.restoreDirectory(backup, "restored-with-"+id)
	o.confirmCredentialOrder(id, false, func() {})
	// After the next compaction, the backup's checkpoint is too old for a member without a log.
	o.refreshGroupKey(group)
	o.confirmOrder("cluster", "fleet checkpoint", func() {})
	o.interleaveOrders()
	o.followRemedies()
	o.applyFault(history.ActionKill, o.listNodes()...)
	// The hosts have had no installation since the backup. A local cluster shares these files with its operator directory.
	for _, name := range []string{"topology.json", "ca.crt"} {
		require.NoError(o.t, os.WriteFile(filepath.Join(o.Directory, name), o.readFile(filepath.Join(o.workingDirectory, backup, name)), 0o600))
	}

	// These orders must exceed the version of the nodes, so that only their history can refuse them.
	var commandLines []string
	for _, node := range o.shuffleMembers(group)[:4+o.random.IntN(3)] {
		// The node also listens on the IPv4-mapped form of its address.
		host, _, err := net.SplitHostPort(o.GetAddresses(node).Metrics)
		require.NoError(o.t, err)
		commandLine := fmt.Sprintf("node set-address %d --host ::ffff:%s", node, host)
		if o.random.IntN(4) == 0 {
			commandLine = "fleet replace-ca"
		}
		commandLines = append(commandLines, fmt.Sprint(commandLine, " --root ", o.random.IntN(2)))
	}
	giveOrders := func() {
		for _, commandLine := range commandLines {
			o.giveOrder(source, commandLine, func() {})
		}
		require.True(o.t, o.giveOrder(source, fmt.Sprintf(installCommandFormat, source), func() {}), "the host refuses the manifest of %s", source)
	}
	giveOrders()
	o.hasMovedRoot = true
	var wipedNodes []int
	if o.selectOption("some members have only the installed topology") {
		wipedNodes = o.shuffleMembers(group)[:1+o.random.IntN(seat.Threshold-1)]
		o.wipeDataDirectories(wipedNodes...)
	}
	if o.selectOption("some members start first") {
		o.setStoppedNodes(o.selectStoppedNodes())
		o.giveOrder(source, "fleet push", func() {})
	}
	o.setStoppedNodes(nil)
	o.checkRevocations()
	if o.selectOption("repeat the orders") {
		giveOrders()
		o.unconfirmedDirectories = append(o.unconfirmedDirectories, source)
	} else {
		o.confirmOrder("cluster", fmt.Sprintf(installCommandFormat, "cluster"), func() {})
	}
	for _, node := range wipedNodes {
		o.waitUntil(func() error {
			// A node with a certificate of the refused CA gives no status.
			status, err := o.sdk.GetNodeStatus(o.ctx, node)
			if err == nil && status.State != client.NodeCurrent && !strings.Contains(status.Remedy, "`dilmun node install` there, and restart the node") {
				return fmt.Errorf("node %d is %s, and its remedy is %q", node, status.State, status.Remedy)
			}
			return nil
		})
	}
	o.setStoppedNodes(wipedNodes)
	o.setStoppedNodes(nil)
	o.checkRevocations()
}
