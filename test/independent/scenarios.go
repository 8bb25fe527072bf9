package main

import (
	"context"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// recoveryTimeout is the time in which docs/testing.md expects all members to be current after the faults end.
const recoveryTimeout = time.Minute

// injector runs fault scenarios on one group, one at a time. Each starts with 7 current members.
type injector struct {
	*workload
	random *rand.Rand // determines the schedule only, so that retries do not change it
	group  int
	// schedule is this group's order of the scenarios, and runCount the number that it has run.
	schedule []scenario
	runCount int
	members  []int // shuffled before each scenario
}

type scenario struct {
	name string
	run  func(*injector)
}

var scenarios = []scenario{
	{"kill", (*injector).killMinority},
	{"pause", (*injector).pauseMinority},
	{"pause_majority", (*injector).pauseMajority},
	{"four_members", (*injector).runWithFourMembers},
	{"swap_quorum_by_kill", func(i *injector) { i.swapQuorum(i.killNodes, i.startNodes) }},
	{"swap_quorum_by_pause", func(i *injector) { i.swapQuorum(i.pauseNodes, i.resumeNodes) }},
	{"partition", (*injector).partitionMinority},
	{"swap_quorum_by_partition", (*injector).swapQuorumByPartition},
	{"group_crash", (*injector).crashGroup},
	{"restart_loop", (*injector).restartRepeatedly},
	{"wipe", (*injector).wipeMinority},
	{"wipe_after_four_acknowledge", (*injector).wipeAcknowledgingMembers},
	{"roll_back_data", (*injector).rollBackData},
	{"restore_nodes", (*injector).restoreMinority},
	{"restore_after_four_acknowledge", (*injector).restoreAcknowledgingMembers},
	{"reboot", (*injector).rebootMinority},
	{"reboot_group", (*injector).rebootGroup},
	{"reboot_with_three_down", (*injector).rebootWithThreeDown},
	{"false_declare_intact", (*injector).declareRestoredMemberIntact},
	{"reboot_and_replace", (*injector).replaceAwaitedMembers},
	{"reboot_and_recover", (*injector).recoverWithoutSilentMembers},
	{"move_root", (*injector).moveRoot},
	{"replace_in_one_order", (*injector).replaceInOneOrder},
	{"empty_directories", (*injector).startWithEmptyDirectories},
	{"catch_up_from_one_peer", (*injector).catchUpFromOnePeer},
	{"expire", (*injector).expireAndReadmit},
	{"expire_four", func(i *injector) { i.expireMajority(quorumSize) }},
	{"expire_group", func(i *injector) { i.expireMajority(groupSize) }},
	{"declare_lost", (*injector).declareLostAndReadmit},
	{"replace", (*injector).replaceDestroyedNodes},
	{"withdraw_replacement", (*injector).withdrawReplacement},
	{"restore_operator_directory", (*injector).restoreOperatorDirectory},
	{"rolling_restart", (*injector).restartWithDrain},
}

// runSchedule continues until runCount has reached minCount and the deadline has passed.
// It returns false if the group did not recover.
func (i *injector) runSchedule(minCount int, deadline time.Time) bool {
	for ; i.runCount < minCount || time.Now().Before(deadline); i.runCount++ {
		next := i.schedule[i.runCount%len(i.schedule)]
		i.members = listMembers(i.group)
		i.random.Shuffle(groupSize, func(a, b int) { i.members[a], i.members[b] = i.members[b], i.members[a] })
		log.Printf("group %d: %s %v", i.group, next.name, i.members)
		start := getTime()
		next.run(i)
		hasRecovered := i.expectCurrent(i.members...)
		i.sleepBetween(2, 4)
		i.addEvent(event{Op: "scenario", Label: next.name, Group: i.group, Start: start, Signers: i.members})
		if !hasRecovered {
			return false
		}
	}
	return true
}

func (c *cluster) expectCurrent(nodes ...int) bool {
	since := getTime()
	waitUntil(recoveryTimeout, func() bool {
		for _, node := range nodes {
			if c.getSeatState(node, node, since) != "current" {
				return false
			}
		}
		return true
	})
	results := make(chan bool, len(nodes))
	for _, node := range nodes {
		go func() { results <- c.expectState(ruleRecovery, node, node, "current", 3*time.Second) }()
	}
	areCurrent := true
	for range nodes {
		areCurrent = <-results && areCurrent
	}
	return areCurrent
}

func (i *injector) sleepBetween(minSeconds, maxSeconds float64) {
	time.Sleep(time.Duration((minSeconds + i.random.Float64()*(maxSeconds-minSeconds)) * float64(time.Second)))
}

// createAndRefresh has node acknowledge a new key and then a refresh of it, and returns the key at that epoch.
func (i *injector) createAndRefresh(node int) (key keyRecord) {
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	e := event{Op: "expectation", Rule: ruleAvailability, Label: "creation and refresh with a quorum", Start: getTime(), Expected: "success", Observed: "timeout"}
	request := i.newCreateRequest(random, i.group)
	request.Route, request.Node, request.Scheme, request.HomeGroup = routeJSON, node, "bip340", &i.group
	waitUntil(15*time.Second, func() bool {
		created := i.sendRequest(request)
		if len(created.Keys) == 0 {
			return false
		}
		i.storeKeys(created.Keys, true)
		refreshed := i.refreshKey(random, event{Op: "refresh_key", Route: routeJSON, Node: node}, created.Keys[0])
		if len(refreshed.Keys) == 1 {
			key, e.Observed = refreshed.Keys[0], "success"
		}
		return key.KeyID != ""
	})
	i.addEvent(e)
	return key
}

// changeKeysAfter disables, enables, transfers and creates keys after disconnect has removed the first 3 members.
// The function that it returns signs with those keys, as both owners, and resends the rejected changes, while reconnect brings the members back.
func (i *injector) changeKeysAfter(disconnect func()) (signRepeatedly func(reconnect func())) {
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	firstOwner, secondOwner := i.owners[0].publicKey, i.owners[1].publicKey
	var keys []keyRecord
	var rejected []event
	createKeys := func() []keyRecord {
		created := i.sendRequest(event{Op: "create_keys", Route: routeJSON, Node: i.members[6], Group: i.group, HomeGroup: &i.group,
			Scheme: pickItem(random, schemes...), Count: 4, NewOwner: firstOwner}).Keys
		i.storeKeys(created, false)
		keys = append(keys, created...)
		return created
	}
	changeKey := func(created []keyRecord, index int, op string, newOwner []byte) {
		if index >= len(created) {
			return
		}
		request := event{Op: op, Route: routeJSON, Node: i.members[6], KeyID: created[index].KeyID, SigningOwner: firstOwner, NewOwner: newOwner}
		if op == "schedule_deletion" {
			request.Delay = time.Hour
		}
		if result := i.sendRequest(request); result.Outcome == outcomeRejected {
			rejected = append(rejected, result)
		}
	}
	known := createKeys()
	changeKey(known, 2, "disable_key", nil)
	time.Sleep(200 * time.Millisecond) // lets all 7 members apply that
	disconnect()
	for _, created := range [][]keyRecord{known, createKeys()} {
		changeKey(created, 0, "disable_key", nil)
		changeKey(created, 1, "set_owner", secondOwner)
		changeKey(created, 2, "enable_key", nil)
		// The enabling is rejected, but would be valid before and after the other two changes.
		for _, op := range []string{"schedule_deletion", "enable_key", "cancel_deletion"} {
			changeKey(created, 3, op, nil)
		}
	}
	return func(reconnect func()) {
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(reconnect)
		for index, original := range slices.Repeat(rejected, groupSize) {
			calls.Go(func() {
				time.Sleep(time.Duration(index) * 50 * time.Millisecond)
				request := copyRejectedRequest(original, i.members[index%groupSize])
				request.timeout = 3 * time.Second // the node may be paused
				i.sendRequest(request)
			})
		}
		for index := range 25 * len(keys) {
			request := newSignRequest(random, keys[index%len(keys)], 0)
			request.SigningOwner = pickItem(random, firstOwner, firstOwner, secondOwner)
			calls.Go(func() { i.sendRequest(request) })
			time.Sleep(4 * time.Millisecond)
		}
	}
}

func (i *injector) killMinority() {
	targets := i.members[:1+i.random.IntN(3)]
	i.killNodes(targets...)
	i.sleepBetween(2, 6)
	i.startNodes(targets...)
}

func (i *injector) pauseMinority() {
	signRepeatedly := i.changeKeysAfter(func() { i.pauseNodes(i.members[:3]...) })
	i.sleepBetween(6, 14)
	signRepeatedly(func() { i.resumeNodes(i.members[:3]...) })
}

func (i *injector) pauseMajority() {
	targets := i.members[:4+i.random.IntN(3)]
	i.pauseNodes(targets...)
	i.sleepBetween(3, 6)
	i.resumeNodes(targets...)
}

// runWithFourMembers lasts longer than a refresh interval. The guards of drain and replace must refuse meanwhile.
func (i *injector) runWithFourMembers() {
	i.orderMutex.Lock()
	i.killNodes(i.members[:2]...)
	live := strconv.Itoa(i.members[6])
	i.expectExitCode(ruleDrain, exitCodeFailure, "node", "drain", live, "--timeout", "2s")
	i.killNodes(i.members[2])
	i.createAndRefresh(i.members[3])
	var commands sync.WaitGroup
	commands.Go(func() {
		defer i.orderMutex.Unlock()
		i.expectExitCode(ruleReplace, exitCodeFailure, "node", "replace", live)
	})
	time.Sleep(refreshInterval * 3 / 2)
	commands.Wait()
	i.startNodes(i.members[:3]...)
}

// swapQuorum moves between two quorums that share one member, so that 3 signers have missed the latest changes.
func (i *injector) swapQuorum(disconnect, reconnect func(...int)) {
	signRepeatedly := i.changeKeysAfter(func() { disconnect(i.members[:3]...) })
	i.createAndRefresh(i.members[6])
	i.sleepBetween(3, 5)
	disconnect(i.members[3:6]...)
	signRepeatedly(func() { reconnect(i.members[:3]...) })
	i.sleepBetween(6, 8)
	reconnect(i.members[3:6]...)
}

func (i *injector) crashGroup() {
	i.createAndRefresh(i.members[0])
	i.killNodes(i.members...)
	i.sleepBetween(1, 3)
	i.startNodes(i.members[:4]...)
	i.expectCurrent(i.members[:4]...)
	i.sleepBetween(5, 6)
	i.startNodes(i.members[4:]...)
}

// restartRepeatedly kills members again while they start and catch up.
func (i *injector) restartRepeatedly() {
	for range 10 {
		targets := i.members[i.random.IntN(3):3]
		i.killNodes(targets...)
		i.sleepBetween(0, 0.5)
		i.startNodes(targets...)
		i.sleepBetween(0, 0.5)
	}
}

func (i *injector) wipeNodes(nodes ...int) {
	i.killNodes(nodes...)
	for _, node := range nodes {
		i.replaceDirectory(node, i.getNodePath(node, "data"), "")
	}
}

// wipeMinority also kills one of the wiped members during its rejoin.
func (i *injector) wipeMinority() {
	i.wipeNodes(i.members[:3]...)
	i.startNodes(i.members[:3]...)
	i.sleepBetween(0, 2)
	i.killNodes(i.members[0])
	i.startNodes(i.members[0])
}

func (i *injector) wipeAcknowledgingMembers() {
	i.killNodes(i.members[:3]...)
	i.createAndRefresh(i.members[6])
	i.wipeNodes(i.members[3:6]...)
	i.startNodes(i.members[:6]...)
}

func (i *injector) catchUpFromOnePeer() {
	node := i.members[0]
	i.killNodes(node)
	i.sleepBetween(5, 8)
	key := i.createAndRefresh(i.members[6])
	waitUntil(5*time.Second, func() bool { return i.readStoredEpoch(i.members[6], key.KeyID) >= key.Epoch })
	i.killNodes(i.members[1:6]...)
	i.startNodes(node)
	i.expectWithin(ruleCatchUp, "the acknowledged epoch is on the disk of node "+strconv.Itoa(node), 15*time.Second,
		func() bool { return i.readStoredEpoch(node, key.KeyID) >= key.Epoch })
	i.expectState(ruleCatchUp, node, node, "current", 10*time.Second)
	i.startNodes(i.members[1:6]...)
}

func (i *injector) expireAndReadmit() {
	node, observer := i.members[0], i.members[6]
	i.killNodes(node)
	key := i.createAndRefresh(observer)
	i.expectState(ruleExpiry, observer, node, "expired", maxAbsence+10*time.Second)
	i.startRefusedNode(node, key)
	i.expectState(ruleExpiry, node, node, "expired", 2*time.Second)
	i.readmitNode(node)
}

// expireMajority stops count members for longer than max_absence, so that the group has no quorum. Each must be refused
// until an order names it, also the last one, which starts after the others.
func (i *injector) expireMajority(count int) {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	first, last := i.members[:count-1], i.members[count-1:count]
	i.createAndRefresh(i.members[6])
	i.killNodes(i.members[:count]...)
	time.Sleep(maxAbsence + settleTime)
	start := getTime()
	for _, nodes := range [][]int{first, last} {
		i.startNodes(nodes...)
		for _, node := range nodes {
			i.expectState(ruleExpiry, node, node, "expired", 10*time.Second)
		}
	}
	for _, nodes := range [][]int{first, last} {
		time.Sleep(2 * time.Second)
		arguments := []string{"node", "readmit"}
		for _, node := range nodes {
			i.addEvent(event{Op: "expired", Node: node, Start: start})
			arguments = append(arguments, strconv.Itoa(node))
		}
		i.runOrder(ruleExpiry, arguments...)
		i.expectCurrent(nodes...)
	}
}

func (i *injector) declareLostAndReadmit() {
	node := i.members[0]
	i.orderMutex.Lock()
	i.expectExitCode(ruleReplace, exitCodeFailure, "node", "declare-lost", strconv.Itoa(node)) // the node is running
	i.killNodes(node)
	i.runOrder(ruleOrder, "node", "declare-lost", strconv.Itoa(node))
	i.orderMutex.Unlock()
	i.startRefusedNode(node, i.createAndRefresh(i.members[6]))
	i.readmitNode(node)
}

// startRefusedNode expects that node receives no epoch of a key whose refresh it has missed.
func (i *injector) startRefusedNode(node int, key keyRecord) {
	storedEpoch := i.readStoredEpoch(node, key.KeyID)
	i.startNodes(node)
	time.Sleep(4 * time.Second)
	i.addEvent(event{Op: "expectation", Rule: ruleExpiry, Node: node, Label: "epoch on the disk of a refused member",
		Expected: strconv.FormatUint(storedEpoch, 10), Observed: strconv.FormatUint(i.readStoredEpoch(node, key.KeyID), 10)})
}

func (i *injector) readmitNode(node int) {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	i.runOrder(ruleExpiry, "node", "readmit", strconv.Itoa(node))
}

func (i *injector) destroyDisks(node int) {
	i.replaceDirectory(node, i.getNodePath(node, "data"), "")
	i.requireSuccess(os.RemoveAll(i.getKeystorePath(node)))
}

func (i *injector) replaceNodes(nodes ...int) {
	arguments := []string{"node", "replace"}
	for _, node := range nodes {
		i.destroyDisks(node)
		arguments = append(arguments, strconv.Itoa(node))
	}
	i.orderMutex.Lock()
	i.runOrder(ruleReplace, arguments...)
	i.orderMutex.Unlock()
	i.startNodes(nodes...)
}

// replaceInOneOrder replaces 3 members that have missed changes.
func (i *injector) replaceInOneOrder() {
	targets := i.members[:3]
	signRepeatedly := i.changeKeysAfter(func() { i.killNodes(targets...) })
	signRepeatedly(func() { i.replaceNodes(targets...) })
}

func (i *injector) replaceDestroyedNodes() {
	targets := i.members[:1+i.random.IntN(3)]
	i.killNodes(targets...)
	for _, node := range targets {
		i.replaceNodes(node)
	}
}

// withdrawReplacement forces the replacement of one of exactly 4 members with the latest shares, and withdraws it.
// That member must keep its shares and its seat, also when the 3 others return.
func (i *injector) withdrawReplacement() {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	absent, node := i.members[:3], i.members[3]
	signRepeatedly := i.changeKeysAfter(func() { i.killNodes(absent...) })
	i.createAndRefresh(node)
	i.killNodes(node)
	arguments := []string{"node", "replace", "--force", strconv.Itoa(node)}
	i.recordOrderAttempt(strings.Join(arguments, " "), 1, i.newOrder(false, arguments...)) // fails, but 3 members store it
	i.startUnproven([]int{node}, func() { i.expectState(ruleReplace, node, node, "frozen", 10*time.Second) })
	arguments[2] = "--withdraw"
	i.repeatOrder(ruleReplace, strings.Join(arguments, " "), i.newOrder(false, arguments...))
	i.expectCurrent(i.members[3:]...)
	i.createAndRefresh(node)
	signRepeatedly(func() { i.startNodes(absent...) })
}

func (i *injector) restartWithDrain() {
	for _, node := range i.members {
		if i.expectExitCode(ruleDrain, 0, "node", "drain", strconv.Itoa(node), "--timeout", "30s") {
			i.stopNodes(node)
			i.startNodes(node)
		}
		i.sleepBetween(1, 2)
	}
}

// finalPhases are the two passes over all keys. Their quorums share one member.
var finalPhases = []finalPhase{{"final, seats 3-6", []int{3, 4, 5, 6}}, {"final, seats 0-3", []int{0, 1, 2, 3}}}

type finalPhase struct {
	label string
	seats []int
}

func (p finalPhase) excludesNode(node int) bool { return !slices.Contains(p.seats, node%groupSize) }

// signWithAllKeys enables every key that is not deleted, and signs with it under each of two quorums.
func (w *workload) signWithAllKeys(random *rand.Rand) {
	keys := w.copyKeys()
	runWorkers(random, len(keys), func(random *rand.Rand, index int) {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		keyID := keys[index].KeyID
		read := event{Op: "get_key", Route: routeSDK, KeyID: keyID}
		result := w.sendUntilDefinite(ctx, random, read)
		if len(result.Keys) == 1 && result.Keys[0].PendingOwner != nil { // the owner must not change during the passes
			w.sendUntilDefinite(ctx, random, event{Op: "cancel_recovery", Route: routeJSON, KeyID: keyID, SigningOwner: pickSigner(random, result.Keys[0].Owner)})
			result = w.sendUntilDefinite(ctx, random, read)
		}
		for _, step := range [][2]string{{"pending_deletion", "cancel_deletion"}, {"disabled", "enable_key"}} {
			if len(result.Keys) == 1 && result.Keys[0].State == step[0] {
				result = w.sendUntilDefinite(ctx, random, event{Op: step[1], Route: routeJSON, KeyID: keyID})
			}
		}
		if len(result.Keys) == 1 {
			keys[index].Owner = result.Keys[0].Owner
		}
	})
	for _, phase := range finalPhases {
		excluded := slices.DeleteFunc(w.listNodes(), func(node int) bool { return !phase.excludesNode(node) })
		if !w.isExternal {
			w.killNodes(excluded...)
			w.signInPhase(random, w.admin, phase, keys)
			w.startNodes(excluded...)
			w.expectCurrent(excluded...)
		} else if identity, err := w.connectWithout(excluded); err != nil {
			w.requireSuccess(err)
		} else {
			w.signInPhase(random, identity, phase, keys)
			identity.closeClients()
		}
	}
}

// signInPhase repeats a request after a retryable error, and if a coordinator has chosen other signers than the phase's.
func (w *workload) signInPhase(random *rand.Rand, identity *credential, phase finalPhase, keys []keyRecord) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	runWorkers(random, len(keys), func(random *rand.Rand, index int) {
		for isPending := true; isPending; {
			request := newSignRequest(random, keys[index], 0)
			request.Route, request.Label = routeSDK, phase.label
			result := w.sendRequestAs(identity, request)
			isPending = (result.IsRetryable || slices.ContainsFunc(result.Signers, phase.excludesNode)) && sleepFor(ctx, 200*time.Millisecond)
		}
	})
}

func (w *workload) listNodes() (nodes []int) {
	for node := range w.api.getNodeCount() {
		nodes = append(nodes, node)
	}
	return nodes
}

// runWorkers calls run for each index below count on 4 goroutines, each with its own generator.
func runWorkers(random *rand.Rand, count int, run func(random *rand.Rand, index int)) {
	const workerCount = 4
	var workers sync.WaitGroup
	for worker := range workerCount {
		workerRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		workers.Go(func() {
			for index := worker; index < count; index += workerCount {
				run(workerRandom, index)
			}
		})
	}
	workers.Wait()
}
