package loadgen

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// ErrIsolationUnavailable reports that this process cannot install packet filter rules.
var ErrIsolationUnavailable = errors.New("isolating a node needs Linux, the nft program (package nftables) and CAP_NET_ADMIN; " +
	"run as root, or run the cluster and this command in one `unshare --map-root-user --net` shell after `ip link set lo up`")

const (
	// tableFormat takes the table's name and its rules. The kernel deletes a table
	// with the owner flag when the process that added it exits.
	tableFormat = "add table ip %s { flags owner; chain input { type filter hook input priority 0; %s }; }\n"
	// installTimeout bounds the wait for a table to appear.
	installTimeout = 10 * time.Second
)

// CheckIsolation returns ErrIsolationUnavailable unless an Injector can isolate a node. It changes nothing.
func CheckIsolation() error {
	return checkTable(fmt.Sprintf(tableFormat, "dilmun_check", "ip daddr 127.0.0.1 tcp dport 1 drop;"))
}

func checkTable(table string) error {
	command := exec.Command("nft", "--check", "--file", "-")
	command.Stdin = strings.NewReader(table)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w (%w %s)", ErrIsolationUnavailable, err, strings.TrimSpace(string(output)))
	}
	return nil
}

// isolateNode drops every packet to and from the peer and API ports of a node,
// and between its address and those ports of the other nodes. The node gets
// no error, only timeouts. Traffic outside the cluster is not affected.
//
// An nft child process owns the rules, and exits at the end of its standard
// input. The rules therefore end with this process, even after SIGKILL.
func isolateNode(ctx context.Context, cluster *localcluster.Cluster, node int) (heal func() error, err error) {
	rules, err := formatRules(cluster, node)
	if err != nil {
		return nil, err
	}
	name := "dilmun_" + rand.Text()
	table := fmt.Sprintf(tableFormat, name, rules)
	// The interactive process does not exit on an error, so check the table first.
	if err := checkTable(table); err != nil {
		return nil, err
	}
	command := exec.Command("nft", "--interactive")
	// nft saves its command history in the home directory.
	command.Env = []string{"HOME=/nonexistent"}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	heal = func() error { return cmp.Or(input.Close(), command.Wait()) }
	if _, err = io.WriteString(input, table); err == nil {
		err = waitForTable(ctx, name)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("install the nftables table %s: %w", name, err), heal())
	}
	return heal, nil
}

func formatRules(cluster *localcluster.Cluster, node int) (string, error) {
	host := cluster.GetAddresses(node).Host
	var ownEndpoints, otherEndpoints []string
	for other := range cluster.GetNodeCount() {
		addresses := cluster.GetAddresses(other)
		if other != node && addresses.Host == host {
			return "", fmt.Errorf("%w (nodes %d and %d share the address %s)", ErrIsolationUnavailable, node, other, host)
		}
		for _, address := range []string{addresses.Peer, addresses.API} {
			endpoint, err := netip.ParseAddrPort(address)
			if err != nil || !endpoint.Addr().Is4() || !endpoint.Addr().IsLoopback() {
				return "", fmt.Errorf("node %d has the address %q, expected an IPv4 loopback address", other, address)
			}
			element := fmt.Sprintf("%s . %d", endpoint.Addr(), endpoint.Port())
			if other == node {
				ownEndpoints = append(ownEndpoints, element)
			} else {
				otherEndpoints = append(otherEndpoints, element)
			}
		}
	}
	return fmt.Sprintf("ip daddr . tcp dport { %[2]s } drop; ip saddr . tcp sport { %[2]s } drop; "+
		"ip saddr %[1]s ip daddr . tcp dport { %[3]s } drop; ip daddr %[1]s ip saddr . tcp sport { %[3]s } drop;",
		host, strings.Join(ownEndpoints, ", "), strings.Join(otherEndpoints, ", ")), nil
}

func waitForTable(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, installTimeout)
	defer cancel()
	return wait.Until(ctx, time.Millisecond, func() (bool, error) {
		return exec.CommandContext(ctx, "nft", "list", "table", "ip", name).Run() == nil, nil
	})
}
