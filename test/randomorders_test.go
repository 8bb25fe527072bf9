package test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

var (
	orderSeed  = flag.Uint64("order-seed", 13, "the seed of TestRandomOrdersUndoNothing; with an odd one, group 1 is an added group")
	orderCount = flag.Int("order-count", 10, "the number of orders of TestRandomOrdersUndoNothing")
	orderFault = flag.String("order-fault", string(history.ActionKill), "how TestRandomOrdersUndoNothing stops nodes: kill, pause or isolate")
)

var faultRemedies = map[history.Action]history.Action{history.ActionKill: history.ActionStart, history.ActionPause: history.ActionResume, history.ActionIsolate: history.ActionHeal}

const (
	approvalExitCode      = 3
	maxParallelCheckCount = 8
)

var remedyPattern = regexp.MustCompile("`dilmun (node (?:readmit|replace)[ 0-9]+)`")

// orderTest gives orders to a fleet of 2 groups under 2 of 3 operators.
type orderTest struct {
	*cluster
	random *rand.Rand
	// fault is how setStoppedNodes stops a node.
	fault history.Action
	// workingDirectory holds the operator directories, the operators' keys and the credentials.
	workingDirectory string
	// operatorFlags holds the --operator flag of each name.
	operatorFlags map[string]string
	backups       []string
	orderIndex    int
	// unconfirmedDirectories lists the restored directories whose order has failed.
	unconfirmedDirectories []string
	// isAuthorized holds the credentials whose state follows from orders that exited with 0.
	isAuthorized map[string]bool
	// rootOnlyIDs lists the added credentials whose command warned that only the root has them, and hasMovedRoot reports
	// a move, which may discard those. followRemedies resets both.
	rootOnlyIDs  []string
	hasMovedRoot bool
	lastOutput   string
	// keysByName holds the key of each label and request ID, and groupKeys one key of each group.
	keysByName map[string]string
	groupKeys  []client.Key
	// omitsSeatOrders limits giveRandomOrder to the orders that change no seat.
	omitsSeatOrders bool
}

// The seed selects the orders, their sources and the faults. The timing of the processes still varies.
func TestRandomOrdersUndoNothing(t *testing.T) {
	o := startOrderTest(t, *orderSeed)
	// Source 0 is the original directory, and source 1 a restored backup.
	sourceIndexes := []int{0, 0, 0, 0, 1, 1, 1, 1, 1, 1}
	for step := range *orderCount {
		if step%len(sourceIndexes) == 0 {
			o.random.Shuffle(len(sourceIndexes), func(i, j int) { sourceIndexes[i], sourceIndexes[j] = sourceIndexes[j], sourceIndexes[i] })
		}
		o.backups = append(o.backups, o.copyOperatorDirectory("cluster", fmt.Sprint("backup-", step)))
		source := "cluster"
		if sourceIndexes[step%len(sourceIndexes)] > 0 {
			source = o.restoreBackup(fmt.Sprint("restored-", step))
		}
		stoppedNodes, hasConflict := o.selectStoppedNodes(), o.random.IntN(2) == 0
		o.giveRandomOrder(source, func() {
			if hasConflict {
				// Another directory reaches only the nodes that the submission misses.
				o.setStoppedNodes(o.listNodesExcept(stoppedNodes))
				o.giveRandomOrder(o.restoreBackup(fmt.Sprint("conflicting-", step)), func() {})
			}
			hasConflict = false
			o.setStoppedNodes(stoppedNodes)
		})
		if o.random.IntN(3) == 0 || step == *orderCount-1 {
			o.followRemedies()
			o.checkCredentials()
			o.checkNames(step)
		}
	}
	o.giveConflictingOrders()
	o.checkNames(*orderCount)
}

// A paused or isolated node refuses no connection, and may receive an order late. Each command waits for such nodes, so there are few orders.
func TestRandomOrdersBesideSilentNodesUndoNothing(t *testing.T) {
	skipWithoutIsolation(t)
	o := startOrderTest(t, *orderSeed)
	for step, fault := range []history.Action{history.ActionPause, history.ActionIsolate} {
		o.fault = fault
		// The first order misses a majority of one group, and the later ones a minority of each.
		stoppedNodes := o.random.Perm(seat.Count)[:seat.Threshold-step]
		for _, index := range o.random.Perm(seat.Count)[:seat.Threshold-1] {
			stoppedNodes = append(stoppedNodes, seat.Count+index)
		}
		o.giveRandomOrder("cluster", func() { o.setStoppedNodes(stoppedNodes) })
		if fault == history.ActionIsolate {
			o.confirmCredentialOrder("initial-0", false, func() {})
		}
		o.followRemedies()
		o.checkCredentials()
		o.checkNames(step)
	}
}

func startOrderTest(t *testing.T, seed uint64) *orderTest {
	options := localcluster.Options{Directory: filepath.Join(t.TempDir(), "cluster"), Executable: executable}
	options.Settings.ShardSize, options.Settings.SpareShards = testShardSize, testSpareShards
	if seed%2 == 1 {
		_, err := localcluster.CreateCluster(options)
		require.NoError(t, err)
	}
	options.NodeCount = 2 * seat.Count
	o := &orderTest{
		cluster: startCluster(t, options), random: rand.New(rand.NewPCG(seed, 0)), workingDirectory: filepath.Dir(options.Directory),
		fault: history.Action(*orderFault), operatorFlags: map[string]string{}, isAuthorized: map[string]bool{}, keysByName: map[string]string{},
	}
	for group := range 2 {
		keys, err := o.sdk.CreateKeys(o.ctx, client.Ed25519, 1, client.CreateOptions{Group: &group})
		require.NoError(t, err)
		o.groupKeys = append(o.groupKeys, keys...)
	}
	o.checkNames(-1)
	for _, name := range []string{"alice", "bob", "carol", "dave"} {
		key, err := provision.CreateKeyFile(filepath.Join(o.workingDirectory, name+".key"))
		require.NoError(t, err)
		o.operatorFlags[name] = fmt.Sprintf(" --operator %s=%x", name, key[:])
	}
	source := "cluster"
	for index := range 4 {
		id := fmt.Sprint("initial-", index)
		require.True(t, o.giveOrder(source, formatCredentialAddition(id), func() {}))
		o.isAuthorized[id] = true
	}
	o.confirmCredentialOrder("leaked", true, func() {})
	o.confirmCredentialOrder("leaked", false, func() {})
	o.backups = []string{o.copyOperatorDirectory("cluster", "backup-single")}
	require.True(t, o.giveOrder(source, o.formatHandover("carol"), func() {}))
	return o
}

func formatCredentialAddition(id string) string {
	return fmt.Sprintf("credential add %s --role sign,read --out %[1]s", id)
}

func (o *orderTest) formatHandover(thirdName string) string {
	return "fleet set-operators" + o.operatorFlags["alice"] + o.operatorFlags["bob"] + o.operatorFlags[thirdName]
}

// copyOperatorDirectory omits the nodes of the local cluster, and returns target.
func (o *orderTest) copyOperatorDirectory(source, target string) string {
	require.NoError(o.t, os.Mkdir(filepath.Join(o.workingDirectory, target), 0o700))
	for _, pattern := range []string{"*.json", "*.key", "*.crt"} {
		paths, err := filepath.Glob(filepath.Join(o.workingDirectory, source, pattern))
		require.NoError(o.t, err)
		for _, path := range paths {
			require.NoError(o.t, os.WriteFile(filepath.Join(o.workingDirectory, target, filepath.Base(path)), o.readFile(path), 0o600))
		}
	}
	return target
}

func (o *orderTest) restoreBackup(directory string) string {
	return o.restoreDirectory(o.backups[max(0, o.random.IntN(len(o.backups)+1)-1)], directory)
}

func (o *orderTest) restoreDirectory(backup, directory string) string {
	o.t.Logf("restore %s as %s", backup, o.copyOperatorDirectory(backup, directory))
	return directory
}

func (o *orderTest) runFrom(source, commandLine string) (output string, exitCode int) {
	command := exec.CommandContext(o.ctx, executable, strings.Fields(commandLine)...)
	command.Dir, command.Env = o.workingDirectory, append(os.Environ(), "DILMUN_PROFILE="+provision.GetProfilePath(source))
	data, err := command.CombinedOutput()
	exitCode = command.ProcessState.ExitCode()
	if exitCode != 0 || !strings.HasPrefix(commandLine, "operator approve") {
		o.t.Logf("%s: %.60s: exit status %d\n%.700s", source, commandLine, exitCode, data)
	}
	require.GreaterOrEqual(o.t, exitCode, 0, "%v", err)
	require.Empty(o.t, crashPattern.Find(data))
	o.lastOutput = string(data)
	return o.lastOutput, exitCode
}

// giveOrder reports whether the order exited with 0. It first completes a replacement
// of the CA that the command asks for. beforeSubmission runs between each proposal and its submission.
func (o *orderTest) giveOrder(source, commandLine string, beforeSubmission func()) bool {
	for range 4 {
		output, exitCode := o.runFrom(source, commandLine)
		if strings.Contains(output, "or run `dilmun fleet replace-ca`") && o.giveOrder(source, "fleet replace-ca", func() {}) {
			continue
		}
		if exitCode != approvalExitCode {
			return exitCode == 0
		}
		for _, name := range []string{"alice", "bob"} {
			o.runFrom(source, fmt.Sprintf("operator approve %s/proposal.json --key %s.key --out %[1]s/%[2]s.approval --yes", source, name))
		}
		beforeSubmission()
		_, exitCode = o.runFrom(source, fmt.Sprintf("fleet submit %s/alice.approval %[1]s/bob.approval", source))
		return exitCode == 0
	}
	require.FailNow(o.t, "4 confirmed remedies have not let the command give its order")
	return false
}

func (o *orderTest) giveRandomOrder(source string, beforeSubmission func()) {
	o.orderIndex++
	addedID, revokedID := fmt.Sprint("added-", o.orderIndex), fmt.Sprint("initial-", o.random.IntN(4))
	if id := fmt.Sprint("added-", o.random.IntN(o.orderIndex)); o.isAuthorized[id] {
		revokedID = id
	}
	node := o.random.IntN(o.GetNodeCount())
	commandLines := []string{
		formatCredentialAddition(addedID),
		formatCredentialAddition(addedID),
		"credential revoke " + revokedID,
		"credential revoke " + revokedID,
		"credential revoke " + revokedID + " --operator-key bob.key",
		fmt.Sprintf("fleet configure --max-absence %dh", 200+o.orderIndex),
		"fleet checkpoint",
		"fleet replace-ca",
		o.formatHandover([]string{"carol", "dave"}[o.random.IntN(2)]),
		fmt.Sprint("node declare-lost ", node),
		fmt.Sprint("node readmit ", node),
		fmt.Sprint("node replace ", node),
		fmt.Sprintf("node replace %d %d", node%seat.Count, seat.Count+node%seat.Count),
		fmt.Sprint("fleet move-root ", node/seat.Count),
	}
	if o.omitsSeatOrders {
		commandLines = slices.DeleteFunc(commandLines, func(commandLine string) bool { return strings.HasPrefix(commandLine, "node ") })
	}
	commandLine := commandLines[o.random.IntN(len(commandLines))]
	if strings.HasPrefix(commandLine, "node declare-lost") {
		o.applyFault(history.ActionKill, node)
	}
	o.hasMovedRoot = o.hasMovedRoot || strings.HasPrefix(commandLine, "fleet move-root")
	isConfirmed := o.giveOrder(source, commandLine, beforeSubmission)
	if !isConfirmed && source != "cluster" {
		o.unconfirmedDirectories = append(o.unconfirmedDirectories, source)
	}
	switch isRevocation := strings.HasPrefix(commandLine, "credential revoke"); {
	case isRevocation && isConfirmed:
		o.isAuthorized[revokedID] = false
	case isRevocation && o.isAuthorized[revokedID]:
		delete(o.isAuthorized, revokedID)
	case isConfirmed && strings.HasPrefix(commandLine, "credential add"):
		if o.isAuthorized[addedID] = true; strings.Contains(o.lastOutput, "have not confirmed it") {
			o.rootOnlyIDs = append(o.rootOnlyIDs, addedID)
		}
	}
}

// selectStoppedNodes returns no member, a minority, a majority or all members of each group.
func (o *orderTest) selectStoppedNodes() (nodes []int) {
	counts := []int{0, 0, 0, 3, 3, 4, seat.Count, seat.Count}
	for group := range 2 {
		for _, index := range o.random.Perm(seat.Count)[:counts[o.random.IntN(len(counts))]] {
			nodes = append(nodes, group*seat.Count+index)
		}
	}
	return nodes
}

// setStoppedNodes applies o.fault to the given nodes, and then restores all others.
func (o *orderTest) setStoppedNodes(nodes []int) {
	o.t.Logf("stopped nodes: %v", slices.Sorted(slices.Values(nodes)))
	o.applyFault(o.fault, nodes...)
	o.applyFault(faultRemedies[o.fault], o.listNodesExcept(nodes)...)
	o.applyFault(history.ActionStart, o.listNodesExcept(nodes)...)
}

func (o *orderTest) listNodesExcept(nodes []int) []int {
	return slices.DeleteFunc(o.listNodes(), func(node int) bool { return slices.Contains(nodes, node) })
}

// followRemedies does what failed orders and the status print, until a push succeeds and all nodes are current with one topology.
func (o *orderTest) followRemedies() {
	source := "cluster"
	o.setStoppedNodes(nil)
	for _, directory := range o.unconfirmedDirectories {
		o.giveOrder(directory, "fleet push", func() {})
	}
	o.unconfirmedDirectories = nil
	o.waitUntil(func() error {
		o.setStoppedNodes(nil)
		isPushed := o.giveOrder(source, "fleet push", func() {})
		if !isPushed && strings.Contains(o.lastOutput, "`dilmun fleet move-root` supersedes both") {
			assert.True(o.t, o.hasMovedRoot, "versions conflict without a move of the root")
			o.giveOrder(source, "fleet move-root 0", func() {})
		}
		sdk := o.openProfile(source)
		defer sdk.Close()
		report, err := fleetstatus.FetchReport(o.ctx, sdk)
		if err != nil {
			return err
		}
		for _, node := range report.Nodes {
			if match := remedyPattern.FindStringSubmatch(node.Remedy); match != nil && (node.State == client.NodeFrozen || strings.Contains(node.WaitingFor, "replaced operators")) {
				o.giveOrder(source, match[1], func() {})
				return fmt.Errorf("node %d has asked for an order: %s", node.Node, node.Remedy)
			}
			if !isPushed || node.State != client.NodeCurrent || node.TopologyVersion != report.Nodes[0].TopologyVersion {
				err = fmt.Errorf("pushed: %t; status: %+v", isPushed, node)
			}
		}
		return err
	})
	if o.hasMovedRoot {
		maps.DeleteFunc(o.isAuthorized, func(id string, isAuthorized bool) bool { return isAuthorized && slices.Contains(o.rootOnlyIDs, id) })
	}
	o.rootOnlyIDs, o.hasMovedRoot = nil, false
}

func (o *orderTest) openProfile(directory string) *client.Client {
	profile, err := client.LoadProfile(provision.GetProfilePath(filepath.Join(o.workingDirectory, directory)))
	require.NoError(o.t, err)
	sdk, err := client.New(o.ctx, profile, client.Options{SkipSignatureVerification: true})
	require.NoError(o.t, err)
	return sdk
}

// waitForAll runs checks in parallel, and repeats each until it has returned nil.
func (o *orderTest) waitForAll(checks []func() error) {
	hasPassed := make([]bool, len(checks))
	o.waitUntil(func() error {
		var tasks errgroup.Group
		tasks.SetLimit(maxParallelCheckCount)
		for index, check := range checks {
			if !hasPassed[index] {
				tasks.Go(func() error {
					err := check()
					hasPassed[index] = err == nil
					return err
				})
			}
		}
		return tasks.Wait()
	})
}

func (o *orderTest) checkCredentials() {
	var checks []func() error
	for id, isAuthorized := range o.isAuthorized {
		sdk := o.openProfile(id)
		defer sdk.Close()
		for _, key := range o.groupKeys {
			checks = append(checks, func() error {
				_, err := o.signAndVerify(sdk, key)
				if err != nil && client.GetErrorCode(err) != client.CodeUnauthenticated {
					return err
				}
				assert.Equal(o.t, isAuthorized, err == nil, "whether credential %s signs with key %s; error: %v", id, key.ID, err)
				return nil
			})
		}
	}
	o.waitForAll(checks)
}

// checkNames creates 2 labels and 2 request IDs, and repeats every earlier creation with a new client.
func (o *orderTest) checkNames(step int) {
	sdk := o.openProfile("cluster")
	defer sdk.Close()
	for _, prefix := range []string{"label-a", "label-b", "request-a", "request-b"} {
		o.keysByName[fmt.Sprint(prefix, step)] = ""
	}
	var checks []func() error
	var mutex sync.Mutex
	for name, expectedID := range o.keysByName {
		options := client.CreateOptions{RequestID: name}
		if strings.HasPrefix(name, "label") {
			options = client.CreateOptions{Label: name}
		}
		checks = append(checks, func() error {
			keys, err := sdk.CreateKeys(o.ctx, client.Ed25519, 1, options)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if o.keysByName[name] = keys[0].ID; expectedID != "" {
				assert.Equal(o.t, expectedID, keys[0].ID, "the key of %s", name)
			}
			return nil
		})
	}
	o.waitForAll(checks)
}
