package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// namespaceVariable is set once this program runs in its own network namespace.
const namespaceVariable = "DILMUN_INDEPENDENT_NAMESPACE"

// enterNetworkNamespace starts this program again in a new network namespace, so that its packet filter rules affect nothing else.
func enterNetworkNamespace() error {
	if os.Getenv(namespaceVariable) != "" {
		return nil
	}
	unsharePath, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	arguments := append([]string{"unshare", "--map-root-user", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}, os.Args...)
	return syscall.Exec(unsharePath, arguments, append(os.Environ(), namespaceVariable+"=1"))
}

// formatHosts returns the addresses of nodes as a set of nftables. Each node of a local cluster has its own.
func (i *injector) formatHosts(nodes []int) string {
	var hosts []string
	for _, node := range nodes {
		host, _, err := net.SplitHostPort((*i.api.addresses.Load())[node])
		i.requireSuccess(err)
		hosts = append(hosts, host)
	}
	return "{ " + strings.Join(hosts, ", ") + " }"
}

// replaceRules atomically replaces the packet filter rules of this group.
func (i *injector) replaceRules(rules string) {
	command := exec.Command("nft", "--file", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf(
		"add table ip group%[1]d\ndelete table ip group%[1]d\ntable ip group%[1]d {\nchain input {\ntype filter hook input priority 0\n%[2]s\n}\n}\n", i.group, rules))
	if output, err := command.CombinedOutput(); err != nil {
		i.requireSuccess(fmt.Errorf("nft: %w: %s", err, output))
	}
}

// partitionGroup drops all packets between minority and majority, and ends any earlier partition. The clients and the other groups reach both sides.
func (i *injector) partitionGroup(minority, majority []int) {
	start := getTime()
	i.replaceRules(fmt.Sprintf("ip saddr %[1]s ip daddr %[2]s drop\nip saddr %[2]s ip daddr %[1]s drop", i.formatHosts(minority), i.formatHosts(majority)))
	for _, node := range minority {
		i.addFault("cut_off", node, start)
	}
}

// recordReconnection ends the fault of nodes once their connections work again. A dial is repeated within 5 s.
func (i *injector) recordReconnection(nodes []int, peer int) {
	for _, node := range nodes {
		i.expectState(ruleRecovery, peer, node, "current", recoveryTimeout)
		i.addFault("reconnect", node, getTime())
	}
}

// partitionMinority cuts off 3 members, which miss changes and a refresh while clients still ask them to sign.
func (i *injector) partitionMinority() {
	minority := i.members[:3]
	signRepeatedly := i.changeKeysAfter(func() { i.partitionGroup(minority, i.members[3:]) })
	i.createAndRefresh(i.members[6])
	signRepeatedly(func() { i.sleepBetween(2, 8) })
	signRepeatedly(func() { i.replaceRules("") })
	i.recordReconnection(minority, i.members[6])
}

// swapQuorumByPartition moves the only member with the latest changes to the side of the 3 that have missed them.
func (i *injector) swapQuorumByPartition() {
	stale, informed, shared := i.members[:3], i.members[3:6], i.members[6]
	signRepeatedly := i.changeKeysAfter(func() { i.partitionGroup(stale, i.members[3:]) })
	i.createAndRefresh(shared)
	i.sleepBetween(1, 3)
	signRepeatedly(func() { i.partitionGroup(informed, []int{stale[0], stale[1], stale[2], shared}) })
	i.recordReconnection(stale, shared)
	i.createAndRefresh(stale[0])
	signRepeatedly(func() { i.replaceRules("") })
	i.recordReconnection(informed, shared)
}
