package main

import (
	"cmp"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// snapshotLag bounds "the last seconds" whose changes a signed snapshot may lack, by docs/runbook.md.
const snapshotLag = 3 * time.Second

// dataLossScenarios lose the files of 4 or more members, and follow the runbook. It has the operator repeat the lost changes
// from their own records, so they run after the other scenarios, when the only other load is signing.
var dataLossScenarios = []scenario{
	{"recover_from_snapshots", (*injector).recoverFromSnapshots},
	{"restore_keys", (*injector).restoreKeysOfLostLogs},
	{"declare_shard_lost", (*injector).declareShardLost},
}

var (
	logFiles         = []string{"data/log.db", "data/shards/log-copy.db"}
	memberKeyPattern = regexp.MustCompile(`"member_key":"([0-9a-f]{64})"`)
)

func (i *injector) removeFiles(nodes []int, names ...string) {
	for _, node := range nodes {
		start := getTime()
		for _, name := range names {
			i.requireSuccess(os.Remove(i.getNodePath(node, name)))
		}
		i.addFault("change_disk", node, start)
	}
}

func (i *injector) runGroupOrder(command string, flags ...string) bool {
	return i.runOrder(ruleRecovery, slices.Concat([]string{"fleet", command}, flags, []string{"--group", strconv.Itoa(i.group)})...)
}

// formatMemberKeyFlag names the last member key in the output of each member.
func (i *injector) formatMemberKeyFlag() string {
	var pairs []string
	for _, node := range i.members {
		output, err := os.ReadFile(i.getNodePath(node, "node.log"))
		i.requireSuccess(err)
		if matches := memberKeyPattern.FindAllSubmatch(output, -1); len(matches) > 0 {
			pairs = append(pairs, fmt.Sprintf("%d:%s", node, matches[len(matches)-1][1]))
		}
	}
	return "--member-key=" + strings.Join(pairs, ",")
}

// sendToGroup sends request over JSON to a member that every data loss scenario keeps running, and expects one key.
func (i *injector) sendToGroup(request event) (key keyRecord) {
	request.Route, request.Node, request.RequestID = routeJSON, i.members[6], cmp.Or(request.RequestID, cryptorand.Text())
	i.expectWithin(ruleAvailability, request.Op+" with a quorum", 15*time.Second, func() bool {
		if keys := i.sendRequest(request).Keys; len(keys) == 1 {
			key = keys[0]
		}
		return key.KeyID != ""
	})
	return key
}

func (i *injector) newOwnedKeyRequest(scheme, label string) event {
	request := event{Op: "create_keys", Group: i.group, Scheme: scheme, Count: 1, RequestID: cryptorand.Text(), KeyLabel: label, NewOwner: i.owners[0].publicKey}
	if label == "" {
		request.HomeGroup = &i.group
	}
	return request
}

// recoverFromSnapshots removes all 7 logs just after a refresh and a disabling. The group must keep every earlier change,
// and sign nothing until the operator has repeated the disabling and resumed signing.
func (i *injector) recoverFromSnapshots() {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	signRepeatedly := i.changeKeysAfter(func() {})
	key := i.sendToGroup(i.newOwnedKeyRequest("ecdsa-secp256k1", cryptorand.Text()))
	i.storeKeys([]keyRecord{key}, false)
	time.Sleep(snapshotLag)
	i.sendToGroup(event{Op: "refresh_key", KeyID: key.KeyID})
	i.sendToGroup(event{Op: "disable_key", KeyID: key.KeyID})
	i.killNodes(i.members...)
	holdStart := getTime()
	i.addEvent(event{Op: "lost_branch", Group: i.group, Start: holdStart - snapshotLag})
	i.removeFiles(i.members, logFiles...)
	i.startUnproven(i.members, func() { i.sleepBetween(2, 3) })
	i.runGroupOrder("recover", "--from-snapshots", i.formatMemberKeyFlag())
	i.expectCurrent(i.members...)
	// The hold must outlast a restart.
	i.killNodes(i.members[:quorumSize]...)
	signRepeatedly(func() { i.startNodes(i.members[:quorumSize]...) })
	i.expectCurrent(i.members...)
	i.sendToGroup(event{Op: "disable_key", KeyID: key.KeyID})
	i.addEvent(event{Op: "signing_held", Group: i.group, Start: holdStart})
	i.runGroupOrder("resume-signing")
	i.addEvent(event{Op: "signing_may_be_held", Group: i.group, Start: holdStart})
	i.runOrder(ruleOrder, "fleet", "checkpoint")
	signRepeatedly(func() { i.runGroupOrder("resume-erasure") })
	i.createAndRefresh(i.members[0])
}

// restoreKeysOfLostLogs lets 4 to 6 members create keys, disable one, refresh and replace their member keys, and then removes their
// logs and signed snapshots. The group continues from the other members' logs, and restores the keys from a copy of a lost one.
func (i *injector) restoreKeysOfLostLogs() {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	staleCount := 1 + i.random.IntN(3)
	stale, informed, source := i.members[:staleCount], i.members[staleCount:], i.members[6]
	disabledKey := i.sendToGroup(i.newOwnedKeyRequest("bip340", ""))
	signRepeatedly := i.changeKeysAfter(func() {})
	time.Sleep(time.Second) // lets all 7 members apply those
	branchStart := getTime()
	i.killNodes(stale...)
	var requests []event
	var lostKeys []keyRecord
	for _, scheme := range schemes {
		for _, label := range []string{"", cryptorand.Text()} {
			requests = append(requests, i.newOwnedKeyRequest(scheme, label))
			lostKeys = append(lostKeys, i.sendToGroup(requests[len(requests)-1]))
		}
	}
	i.sendToGroup(event{Op: "disable_key", KeyID: disabledKey.KeyID})
	time.Sleep(refreshInterval)
	i.killNodes(informed...)
	i.addEvent(event{Op: "lost_branch", Group: i.group, Start: branchStart})
	copyPath := i.getNodePath(source, "data-copy")
	i.copyDirectory(i.getNodePath(source, "data"), copyPath)
	i.removeFiles(informed, append(logFiles, "data/shards/chunks/signed-snapshot")...)
	i.startNodes(stale...)
	i.startUnproven(informed, func() { i.sleepBetween(2, 3) })
	i.runGroupOrder("recover", i.formatMemberKeyFlag())
	i.expectCurrent(i.members...)
	signRepeatedly(func() { i.runOrder(ruleOrder, "fleet", "checkpoint") })
	i.createAndRefresh(stale[0]) // must not take a slot of the lost branch
	i.runOrder(ruleKeyLoss, "node", "restore-keys", strconv.Itoa(source), copyPath+"/log.db")
	for index, key := range lostKeys {
		probe := newSignRequest(random, key, 0)
		probe.Route, probe.Label, probe.ExpectedCode = routeSDK, "restored key", "key_disabled"
		i.sendRequest(probe)
		i.sendToGroup(event{Op: "enable_key", KeyID: key.KeyID})
		i.sendToGroup(requests[index])
		i.sendRequest(newSignRequest(random, key, 0))
	}
	i.sendToGroup(event{Op: "disable_key", KeyID: disabledKey.KeyID})
	i.storeKeys(append(lostKeys, disabledKey), false)
	signRepeatedly(func() {})
}

// declareShardLost moves one shard's file away on 4 members. After the order the other shards must sign, and no new key may
// be in that shard. Its keys must sign again when one file returns, more than a refresh interval later.
func (i *injector) declareShardLost() {
	i.orderMutex.Lock()
	defer i.orderMutex.Unlock()
	random := rand.New(rand.NewPCG(i.random.Uint64(), 0))
	targets := i.members[:quorumSize]
	key := i.createAndRefresh(targets[0])
	// A file of an earlier epoch may be unusable, so the members stop between two refreshes of the shard.
	i.expectWithin(ruleStored, "7 disks hold the acknowledged epoch", 5*time.Second, func() bool {
		return i.inspectDisks(key.KeyID, key.Epoch).StoredCount == groupSize
	})
	i.killNodes(i.members...)
	lossStart, name := getTime(), getShardFileName(getShardID(key.KeyID).shard)
	i.requireSuccess(os.Link(i.getNodePath(targets[0], name), i.getNodePath(targets[0], "shard-copy")))
	i.removeFiles(targets, name)
	i.startNodes(i.members...)
	i.expectState(ruleRecovery, targets[0], targets[0], "repairing", 10*time.Second)
	i.runGroupOrder("declare-shards-lost")
	i.expectCurrent(i.members...)
	for range 4 {
		created := i.sendToGroup(i.newOwnedKeyRequest(key.Scheme, ""))
		i.storeKeys([]keyRecord{created}, true)
		i.expectWithin(ruleKeyLoss, "a key created beside a lost shard signs", 2*time.Second, func() bool {
			return i.sendRequest(newSignRequest(random, created, 0)).Code == ""
		})
	}
	time.Sleep(refreshInterval)
	i.killNodes(targets[0])
	i.requireSuccess(os.Rename(i.getNodePath(targets[0], "shard-copy"), i.getNodePath(targets[0], name)))
	i.startNodes(targets[0])
	i.expectWithin(ruleKeyLoss, "7 disks hold a later epoch of the shard that was lost", recoveryTimeout, func() bool {
		return i.inspectDisks(key.KeyID, key.Epoch+1).StoredCount == groupSize
	})
	i.addEvent(event{Op: "lost_shard", KeyID: key.KeyID, Start: lossStart})
	i.sendRequest(newSignRequest(random, key, 0))
}
