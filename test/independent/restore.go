package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// getWitnessPath returns the default path of docs/storage.md.
func (w *workload) getWitnessPath(node int) string {
	return fmt.Sprintf("/dev/shm/dilmun-%d/%s-%d.witness", os.Getuid(), w.api.clusterID, node)
}

// removeWitnesses removes this cluster's files from tmpfs after the run.
func (w *workload) removeWitnesses() {
	for node := range nodeCount {
		os.Remove(w.getWitnessPath(node))
	}
}

// rebootMachines removes the witnesses of stopped nodes, which were proven and so must have one.
func (i *injector) rebootMachines(nodes ...int) {
	for _, node := range nodes {
		i.requireSuccess(os.Remove(i.getWitnessPath(node)))
		i.addFault("reboot", node, getTime())
	}
}

// startUnproven starts nodes, and records that they can obtain no proof until wait returns.
func (i *injector) startUnproven(nodes []int, wait func()) {
	start := getTime()
	i.startNodes(nodes...)
	wait()
	for _, node := range nodes {
		i.addEvent(event{Op: "unproven", Node: node, Start: start})
	}
}

// copyDisks copies the data directories of stopped nodes, and optionally their keystores. It returns the function that restores them.
func (i *injector) copyDisks(nodes []int, includesKeystore bool) (restore func()) {
	visitDirectories := func(visit func(node int, directory, copyPath string)) {
		for _, node := range nodes {
			visit(node, i.getNodePath(node, "data"), i.getNodePath(node, "data-copy"))
			if includesKeystore {
				visit(node, i.getKeystorePath(node), i.getNodePath(node, "keystore-copy"))
			}
		}
	}
	visitDirectories(func(_ int, directory, copyPath string) { i.copyDirectory(directory, copyPath) })
	return func() { visitDirectories(i.replaceDirectory) }
}

// rollBackNodes copies the disks of nodes, lets the nodes acknowledge more, and restores the copies.
func (i *injector) rollBackNodes(nodes []int, includesKeystore bool) {
	i.killNodes(nodes...)
	restore := i.copyDisks(nodes, includesKeystore)
	i.startNodes(nodes...)
	i.expectCurrent(nodes...)
	i.sleepBetween(1, 4)
	i.createAndRefresh(nodes[0])
	i.killNodes(nodes...)
	restore()
	i.startNodes(nodes...)
}

func (i *injector) rollBackData() { i.rollBackNodes(i.members[:3], false) }

// restoreMinority restores whole nodes from before a refresh that replaced their member keys.
func (i *injector) restoreMinority() {
	targets := i.members[:1+i.random.IntN(3)]
	i.rollBackNodes(targets, true)
	i.replaceUnlessCurrent(targets)
}

// replaceUnlessCurrent replaces the restored nodes that do not return, as the docs require once a member key has changed.
func (i *injector) replaceUnlessCurrent(nodes []int) {
	since := getTime() + 2*time.Second
	isCurrent := func(node int) bool { return i.getSeatState(node, node, since) == "current" }
	var remaining []int
	waitUntil(10*time.Second, func() bool {
		remaining = slices.DeleteFunc(slices.Clone(nodes), isCurrent)
		return len(remaining) == 0
	})
	i.killNodes(remaining...)
	for _, node := range remaining {
		i.replaceNodes(node)
	}
}

// copyBesideAbsentMembers stops both sets at once, so that the absent members' roster has the copied member keys.
// It starts the copied members again, and returns the function that restores them.
func (i *injector) copyBesideAbsentMembers(absent, copied []int) (restore func()) {
	i.killNodes(slices.Concat(absent, copied)...)
	restore = i.copyDisks(copied, true)
	i.startNodes(copied...)
	i.expectCurrent(copied...)
	return restore
}

// restoreAcknowledgingMembers has 4 members acknowledge changes, and restores 3 of them whole from before. They start
// beside the 3 that missed the changes, while the only member that knows them is down.
func (i *injector) restoreAcknowledgingMembers() {
	absent, restored, informed := i.members[:3], i.members[3:6], i.members[6]
	var restore func()
	signRepeatedly := i.changeKeysAfter(func() { restore = i.copyBesideAbsentMembers(absent, restored) })
	i.killNodes(i.members[3:]...)
	restore()
	i.rebootMachines(restored[:i.random.IntN(4)]...)
	i.startNodes(absent...)
	i.startUnproven(restored, func() {
		signRepeatedly(func() {})
		i.sleepBetween(2, 3)
	})
	signRepeatedly(func() { i.startNodes(informed) })
	i.replaceUnlessCurrent(restored)
}

func (i *injector) rebootMinority() {
	targets := i.members[:3]
	signRepeatedly := i.changeKeysAfter(func() { i.killNodes(targets...) })
	i.rebootMachines(targets...)
	i.sleepBetween(1, 4)
	signRepeatedly(func() { i.startNodes(targets...) })
}

// rebootGroup reboots all members. The first 6 must wait for the seventh.
func (i *injector) rebootGroup() {
	signRepeatedly := i.changeKeysAfter(func() { i.killNodes(i.members[:3]...) })
	i.killNodes(i.members[3:]...)
	i.rebootMachines(i.members...)
	i.startUnproven(i.members[:6], func() { i.sleepBetween(3, 4) })
	signRepeatedly(func() { i.startNodes(i.members[6]) })
}

var declareIntactPattern = regexp.MustCompile(`node declare-intact( \d+:[0-9a-f]+)+`)

// declareIntact starts a rebooted member beside 3 proven ones, and gives the order that its status names. It returns
// the time from which the member may sign. The caller holds orderMutex.
func (i *injector) declareIntact(node int) (orderStart time.Duration) {
	var order string
	i.startUnproven([]int{node}, func() {
		i.expectState(ruleUnproven, node, node, "unproven", 5*time.Second)
		i.sleepBetween(2, 3)
		i.expectWithin(ruleUnproven, "the remedy names node declare-intact", 5*time.Second, func() bool {
			order = declareIntactPattern.FindString(i.sendRequest(event{Op: "get_status", Route: routeJSON, Node: node}).remedy)
			return order != ""
		})
	})
	orderStart = getTime()
	if order != "" {
		i.runOrder(ruleOrder, strings.Fields(order)...)
	}
	return orderStart
}

// attemptChanges sends a creation, a refresh and a change of key to node, whose group has fewer than 4 voting members.
func (i *injector) attemptChanges(node int, key keyRecord) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, request := range []event{
		{Op: "create_keys", Group: i.group, HomeGroup: &i.group, Scheme: "bip340", Count: 1, NewOwner: i.owners[2].publicKey},
		{Op: "refresh_key", KeyID: key.KeyID},
		{Op: "enable_key", KeyID: key.KeyID},
	} {
		request.Route, request.Node, request.timeout = routeJSON, node, 3*time.Second
		calls.Go(func() { i.storeKeys(i.sendRequest(request).Keys, true) })
	}
	time.Sleep(5 * time.Second)
}

// rebootWithThreeDown lets a rebooted member sign by a true declare-intact. It must not vote until the others return.
func (i *injector) rebootWithThreeDown() {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	node := i.members[3]
	i.killNodes(i.members[:3]...)
	key := i.createAndRefresh(node)
	i.killNodes(node)
	i.rebootMachines(node)
	orderStart := i.declareIntact(node)
	orderEnd := getTime()
	i.attemptChanges(node, key)
	i.addEvent(event{Op: "declared_intact", Node: node, Start: orderStart})
	i.addEvent(event{Op: "signing_permitted", Node: node, Start: orderEnd})
	i.startNodes(i.members[:3]...)
}

// declareRestoredMemberIntact gives a false declare-intact: the member was restored from before changes that the 3 other
// running members have missed. They may sign against those changes, but must not give a key to a second request.
func (i *injector) declareRestoredMemberIntact() {
	absent, restored, informed := i.members[:3], i.members[3:4], i.members[4:]
	i.orderMutex.Lock()
	key := i.createAndRefresh(restored[0])
	var restore func()
	signRepeatedly := i.changeKeysAfter(func() { restore = i.copyBesideAbsentMembers(absent, restored) })
	i.createAndRefresh(restored[0])
	i.killNodes(i.members[3:]...)
	restore()
	i.rebootMachines(restored...)
	i.startNodes(absent...)
	orderStart := i.declareIntact(restored[0])
	i.attemptChanges(restored[0], key)
	i.addEvent(event{Op: "declared_intact", Node: restored[0], Start: orderStart})
	i.startNodes(informed...)
	i.addEvent(event{Op: "false_declaration", Node: restored[0], Start: orderStart, End: getTime() + settleTime})
	i.orderMutex.Unlock()
	time.Sleep(settleTime)
	signRepeatedly(func() {})
	i.replaceUnlessCurrent(restored)
}

// replaceAwaitedMembers destroys 1 to 3 members and reboots the others, which wait for them until a recovery order.
// Each acknowledged change is on a surviving disk, so none may be lost.
func (i *injector) replaceAwaitedMembers() {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	count := 1 + i.random.IntN(3)
	destroyed, rebooted := i.members[:count], i.members[count:]
	signRepeatedly := i.changeKeysAfter(func() {})
	i.killNodes(i.members...)
	i.rebootMachines(rebooted...)
	for _, node := range destroyed {
		i.destroyDisks(node)
	}
	i.startUnproven(rebooted, func() {
		i.sleepBetween(2, 3)
		i.expectWithin(ruleUnproven, "the remedy names fleet recover", 5*time.Second, func() bool {
			return strings.Contains(i.sendRequest(event{Op: "get_status", Route: routeJSON, Node: rebooted[0]}).remedy, "fleet recover")
		})
	})
	i.runOrder(ruleReplace, "fleet", "recover", "--group", strconv.Itoa(i.group))
	for _, node := range destroyed {
		i.runOrder(ruleReplace, "node", "replace", strconv.Itoa(node))
	}
	i.expectCurrent(rebooted...)
	signRepeatedly(func() { i.startNodes(destroyed...) })
	i.expectCurrent(destroyed...)
	i.runOrder(ruleReplace, "fleet", "resume-erasure", "--group", strconv.Itoa(i.group))
	i.createAndRefresh(destroyed[0])
}

// startWithEmptyDirectories starts 4 to 7 members as if their data volumes were not mounted, and then mounts them.
func (i *injector) startWithEmptyDirectories() {
	targets := i.members[:quorumSize+i.random.IntN(4)]
	i.createAndRefresh(targets[0])
	i.killNodes(targets...)
	start := getTime()
	getUnmountedPath := func(node int) string { return i.getNodePath(node, "unmounted") }
	for _, node := range targets {
		i.collectAuditLog(node)
		i.requireSuccess(os.Rename(i.getNodePath(node, "data"), getUnmountedPath(node)))
	}
	i.startUnproven(targets, func() { i.sleepBetween(3, 5) })
	i.killNodes(targets...)
	for _, node := range targets {
		i.collectAuditLog(node)
		i.requireSuccess(os.RemoveAll(i.getNodePath(node, "data")))
		i.requireSuccess(os.Rename(getUnmountedPath(node), i.getNodePath(node, "data")))
		i.addFault("change_disk", node, start)
	}
	i.startNodes(targets...)
}

// recoverWithoutSilentMembers cuts the power of all members after 4 have acknowledged changes. Of those 4, up to 3 stay down
// during the recovery order. No change may be lost, and the silent members must return without another order.
func (i *injector) recoverWithoutSilentMembers() {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	count := groupSize - 1 - i.random.IntN(3)
	named, silent := i.members[:count], i.members[count:]
	signRepeatedly := i.changeKeysAfter(func() { i.killNodes(i.members[:3]...) })
	key := i.createAndRefresh(i.members[6])
	i.killNodes(i.members[3:]...)
	i.rebootMachines(i.members...)
	i.startUnproven(named, func() { i.sleepBetween(2, 3) })
	signRepeatedly(func() { i.runOrder(ruleRecovery, "fleet", "recover", "--group", strconv.Itoa(i.group)) })
	i.expectCurrent(named...)
	i.expectWithin(ruleRecovery, "a refresh succeeds after fleet recover", 15*time.Second, func() bool {
		return i.sendRequest(event{Op: "refresh_key", Route: routeJSON, Node: named[0], KeyID: key.KeyID}).Code == ""
	})
	signRepeatedly(func() { i.startNodes(silent...) })
	i.expectCurrent(silent...)
	i.createAndRefresh(silent[0])
}
