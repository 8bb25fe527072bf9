package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// cluster controls the processes and directories of the local cluster that this program started.
type cluster struct {
	*recorder
	binary, directory string
	// isExternal means that the nodes run elsewhere, and that directory is only the operator directory.
	isExternal bool
	agents     sync.Map // the running agents, as keys

	// orderMutex serializes operator orders. A group's outage must end without waiting for it,
	// because a revocation is repeated until 4 members of every group have applied it.
	orderMutex sync.Mutex
	approvers  []string // the key files of a quorum, once there are several operators
	rootGroup  int

	stateMutex sync.Mutex
	isRunning  [nodeCount]bool
	lastStatus [nodeCount]event

	diskMutex     sync.Mutex
	shardVersions map[shardLocation]map[uint64]shardVersion
	auditLines    [nodeCount]map[string]bool
}

func (c *cluster) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Env = append(os.Environ(), "GOMAXPROCS=4", "DILMUN_PROFILE="+filepath.Join(c.directory, "profile.json"))
	return command
}

// runCommand runs the binary with the admin profile, and returns its standard output.
func (c *cluster) runCommand(arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	command := c.newCommand(ctx, arguments...)
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("%w: %s", err, strings.TrimSpace(standardError.String()))
	}
	return output, nil
}

// expectExitCode runs an operator command, and records its exit code.
func (c *cluster) expectExitCode(rule string, expected int, arguments ...string) bool {
	e := event{Op: "expectation", Rule: rule, Start: getTime(), Label: "exit code of " + strings.Join(arguments, " "), Expected: strconv.Itoa(expected)}
	_, err := c.runCommand(arguments...)
	if e.Observed = strconv.Itoa(getExitCode(err)); err != nil {
		e.Detail = err.Error()
	}
	c.addEvent(e)
	return e.Observed == e.Expected
}

// runOrder repeats an order until it succeeds, as the docs require. The caller holds orderMutex.
func (c *cluster) runOrder(rule string, arguments ...string) bool {
	return c.repeatOrder(rule, strings.Join(arguments, " "), c.newOrder(arguments[1] == "replace", arguments...))
}

// repeatOrder calls attemptOrder until it succeeds, and records each attempt and the result.
func (c *cluster) repeatOrder(rule, label string, attemptOrder func() error) bool {
	result := event{Op: "expectation", Rule: rule, Start: getTime(), Label: label, Expected: "success"}
	for attemptCount := 1; result.Observed != "success" && getTime() < result.Start+recoveryTimeout; attemptCount++ {
		attempt := c.recordOrderAttempt(label, attemptCount, attemptOrder)
		if result.Observed, result.Detail = attempt.Observed, attempt.Detail; result.Observed != "success" {
			time.Sleep(500 * time.Millisecond)
		}
	}
	c.addEvent(result)
	return result.Observed == "success"
}

func (c *cluster) recordOrderAttempt(label string, attemptCount int, attemptOrder func() error) event {
	attempt := event{Op: "order", Start: getTime(), Label: label, Count: attemptCount, Observed: "success"}
	if err := attemptOrder(); err != nil {
		attempt.Observed, attempt.Detail = "failure", err.Error()
	}
	c.addEvent(attempt)
	return attempt
}

// startCluster creates the cluster with the first groups, or adds the others to it.
func (c *cluster) startCluster(groups int) error {
	err := c.newOrder(true, "cluster", "up", "--dir", c.directory, "--nodes", strconv.Itoa(groups*groupSize), "--shard-size", "64",
		"--spare-shards", "4", "--refresh-interval", refreshInterval.String(), "--max-absence", maxAbsence.String())()
	for node := range groups * groupSize {
		c.setRunning(node, true)
	}
	return err
}

// killCluster kills the agents and every node that this program started, also a paused one. It may run after any failure.
func (c *cluster) killCluster() {
	for running := range c.agents.Range {
		c.stopAgent(running.(*agent))
	}
	if c.isExternal {
		return
	}
	for node := range nodeCount {
		c.signalNode(node, syscall.SIGKILL)
	}
}

func (c *cluster) getNodePath(node int, name string) string {
	return filepath.Join(c.directory, "nodes", strconv.Itoa(node), name)
}

func (c *cluster) getKeystorePath(node int) string {
	return filepath.Join(c.directory, "keystores", strconv.Itoa(node))
}

// findProcess returns the node's process ID, or 0 unless that process runs from this cluster's directory.
func (c *cluster) findProcess(node int) int {
	text, _ := os.ReadFile(c.getNodePath(node, "node.pid"))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	if !bytes.Contains(commandLine, []byte(c.getNodePath(node, "node.toml"))) {
		return 0
	}
	return pid
}

// signalNode returns the ID of the signalled process, or 0.
func (c *cluster) signalNode(node int, signal syscall.Signal) int {
	pid := c.findProcess(node)
	if pid == 0 || syscall.Kill(pid, signal) != nil {
		return 0
	}
	return pid
}

func (c *cluster) setRunning(node int, isRunning bool) (wasRunning bool) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	wasRunning, c.isRunning[node] = c.isRunning[node], isRunning
	return wasRunning
}

func (c *cluster) addFault(action string, node int, start time.Duration) {
	c.addEvent(event{Op: "fault", Label: action, Node: node, Start: start})
}

// endNodes signals all nodes at once, and waits until their processes have exited.
func (c *cluster) endNodes(action string, signal syscall.Signal, nodes []int) {
	start := getTime()
	pids := map[int]int{}
	for _, node := range nodes {
		pids[node] = c.signalNode(node, signal)
		if c.setRunning(node, false) && pids[node] == 0 {
			c.addEvent(event{Op: "expectation", Rule: ruleProcess, Node: node, Expected: "running", Observed: "exited"})
		}
	}
	for _, node := range nodes {
		hasExited := waitUntil(time.Minute, func() bool {
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pids[node]))
			return len(threads) <= 1 && c.findProcess(node) == 0
		})
		if !hasExited {
			c.addEvent(event{Op: "expectation", Rule: ruleProcess, Node: node, Expected: "exited", Observed: "running"})
		}
		c.addFault(action, node, start)
	}
}

func (c *cluster) killNodes(nodes ...int) { c.endNodes("kill", syscall.SIGKILL, nodes) }
func (c *cluster) stopNodes(nodes ...int) { c.endNodes("stop", syscall.SIGTERM, nodes) }

func (c *cluster) startNodes(nodes ...int) {
	for _, node := range nodes {
		start := getTime()
		c.expectExitCode(ruleProcess, 0, "cluster", "start-node", "--dir", c.directory, strconv.Itoa(node))
		c.setRunning(node, true)
		c.addFault("start", node, start)
	}
}

func (c *cluster) signalNodes(action string, signal syscall.Signal, nodes []int) {
	for _, node := range nodes {
		start := getTime()
		c.signalNode(node, signal)
		c.addFault(action, node, start)
	}
}

func (c *cluster) pauseNodes(nodes ...int)  { c.signalNodes("pause", syscall.SIGSTOP, nodes) }
func (c *cluster) resumeNodes(nodes ...int) { c.signalNodes("resume", syscall.SIGCONT, nodes) }

// replaceDirectory empties a directory of a stopped node, and fills it from source unless that is empty.
func (c *cluster) replaceDirectory(node int, directory, source string) {
	c.collectAuditLog(node)
	start := getTime()
	c.requireSuccess(os.RemoveAll(directory))
	if source == "" {
		c.requireSuccess(os.Mkdir(directory, 0o700))
	} else {
		c.copyDirectory(source, directory)
	}
	c.addFault("change_disk", node, start)
}

func (c *cluster) copyDirectory(source, destination string) {
	c.requireSuccess(os.RemoveAll(destination))
	c.requireSuccess(exec.Command("cp", "-a", source, destination).Run())
}

// requireSuccess records a failure of this program itself, so that the run cannot pass.
func (c *cluster) requireSuccess(err error) {
	if err != nil {
		c.addEvent(event{Op: "expectation", Rule: ruleHarness, Expected: "success", Observed: err.Error()})
	}
}

// getSeatState returns observer's view of node, from a status request that started after since.
func (c *cluster) getSeatState(observer, node int, since time.Duration) string {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	status := c.lastStatus[observer]
	if status.Start < since || len(status.SeatStates) != groupSize {
		return "no answer " + status.Code
	}
	return status.SeatStates[node%groupSize]
}

// expectState waits until observer reports node in the expected state, and records the outcome.
func (c *cluster) expectState(rule string, observer, node int, expected string, timeout time.Duration) bool {
	e := event{Op: "expectation", Rule: rule, Node: node, Label: fmt.Sprintf("state seen by node %d", observer), Start: getTime(), Expected: expected}
	isReached := waitUntil(timeout, func() bool {
		e.Observed = c.getSeatState(observer, node, e.Start)
		return e.Observed == expected
	})
	if !isReached {
		output, _ := c.runCommand("status")
		e.Detail = string(output)
	}
	c.addEvent(e)
	return isReached
}

// expectWithin records whether isTrue holds before the timeout.
func (c *cluster) expectWithin(rule, label string, timeout time.Duration, isTrue func() bool) {
	e := event{Op: "expectation", Rule: rule, Label: label, Start: getTime(), Expected: "true"}
	e.Observed = strconv.FormatBool(waitUntil(timeout, isTrue))
	c.addEvent(e)
}

func waitUntil(timeout time.Duration, isTrue func() bool) bool {
	for deadline := time.Now().Add(timeout); !isTrue(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
