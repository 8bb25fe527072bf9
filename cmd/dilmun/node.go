package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/node"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

type nodeCommand struct {
	Init    nodeInitCommand    `cmd:"" group:"On the node's machine" help:"Make the private keys, configuration and enrollment request of each node on this host."`
	Install nodeInstallCommand `cmd:"" group:"On the node's machine" help:"Install the certificates and the topology for the nodes on this host."`
	Serve   nodeRunCommand     `cmd:"" name:"run" group:"On the node's machine" help:"Run a node in the foreground."`

	Drain         nodeDrainCommand         `cmd:"" group:"For the operator" help:"Wait until a node may stop: until 5 other members of its group are current."`
	Replace       nodeReplaceCommand       `cmd:"" group:"For the operator" help:"Enroll a new machine in a node's seat."`
	Readmit       nodeReadmitCommand       `cmd:"" group:"For the operator" help:"Admit a member that has expired or was declared lost."`
	DeclareLost   nodeDeclareLostCommand   `cmd:"" group:"For the operator" help:"Make the peers refuse a node that is down, until it is replaced or readmitted."`
	DeclareIntact nodeDeclareIntactCommand `cmd:"" group:"For the operator" help:"Let unproven nodes sign, but not vote. If a disk was restored, they can sign against a change that they missed."`
	RestoreKeys   nodeRestoreKeysCommand   `cmd:"" aliases:"import-keys" group:"For the operator" help:"Add the keys and names that only a lost branch of the log has."`
	SetAddress    nodeSetAddressCommand    `cmd:"" group:"For the operator" help:"Change a node's host or ports."`
}

type nodeRunCommand struct {
	Config string `required:"" type:"path" placeholder:"FILE" help:"The node's configuration."`
}

func (c *nodeRunCommand) Run(ctx context.Context) error {
	config, err := node.LoadConfig(c.Config)
	if err != nil {
		return err
	}
	if err := checkBuild(config, erase.IsBuilt); err != nil {
		return err
	}
	return node.Run(ctx, config)
}

type hostFlags struct {
	Manifest  string `required:"" type:"path" placeholder:"FILE" help:"A copy of the operator's manifest.json."`
	Directory string `name:"dir" default:"/var/lib/dilmun" type:"path" help:"The directory of all nodes on this host."`
}

// ProvideManifest is a hook of kong. It supplies that parameter of Run.
func (f hostFlags) ProvideManifest() (*provision.Manifest, error) {
	return provision.LoadManifest(f.Manifest)
}

type nodeInitCommand struct {
	hostFlags
	Host    string `xor:"nodes" placeholder:"HOST" help:"Set up the nodes that the manifest assigns to this host. The default is the machine's host name."`
	Nodes   []int  `name:"node" xor:"nodes" placeholder:"I" help:"Set up these nodes."`
	Replace []int  `xor:"nodes" placeholder:"I" help:"Set up these nodes with new keys for 'dilmun node replace'. Erases nothing until 'dilmun node install' finds the replacement confirmed."`

	OutputDirectory  string `name:"out" default:"." type:"path" help:"The directory for the requests, which go to the operator."`
	KeystoreRoot     string `name:"keystore-dir" type:"path" placeholder:"DIR" help:"Keep the keystores here and not under --dir. Never back this directory up."`
	ListenHost       string `placeholder:"IP" help:"Listen on, and connect from, this address. The default is all interfaces."`
	MetricsHost      string `default:"127.0.0.1" help:"Serve metrics, in plain HTTP, on this address."`
	AllowCopyOnWrite bool   `help:"Accept a file system on which old shares are not erased. Only for tests."`
	EnablePprof      bool   `help:"Serve /debug/pprof beside the metrics."`
}

func (c *nodeInitCommand) selectNodes(manifest *provision.Manifest) ([]int, error) {
	if nodes := slices.Concat(c.Nodes, c.Replace); len(nodes) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(nodes))), nil
	}
	// Without a host name, ParseHost reports that --host is needed.
	machineName, _ := os.Hostname()
	host, err := provision.ParseHost(cmp.Or(c.Host, machineName))
	if err != nil {
		return nil, fmt.Errorf("--host: %w", err)
	}
	if nodes := manifest.FindNodes(host); len(nodes) > 0 {
		return nodes, nil
	}
	return nil, fmt.Errorf("the manifest assigns no node to host %s; pass --host with this machine's name in the list of hosts, or --node I", host)
}

func (c *nodeInitCommand) Run(app *application, manifest *provision.Manifest) error {
	nodes, err := c.selectNodes(manifest)
	if err != nil {
		return err
	}
	for _, number := range nodes {
		if err := manifest.ValidateNode(number); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(c.OutputDirectory, 0o755); err != nil {
		return err
	}
	host := provision.Host{Directory: c.Directory}
	options := provision.InitOptions{
		KeystoreRoot: c.KeystoreRoot, ListenHost: c.ListenHost, MetricsHost: c.MetricsHost, AllowCopyOnWrite: c.AllowCopyOnWrite, EnablePprof: c.EnablePprof,
	}
	initNode := host.InitNode
	if len(c.Replace) > 0 {
		initNode = host.StageReplacement
	}
	for _, number := range nodes {
		request, err := initNode(manifest, number, options)
		if err != nil {
			return err
		}
		path, err := request.Save(c.OutputDirectory)
		if err != nil {
			return err
		}
		if err := app.printResult(object{"node": number, "request": path, "member_key": request.MemberKey},
			"Node %d: give %s to the operator.", number, path); err != nil {
			return err
		}
	}
	return nil
}

type nodeInstallCommand struct{ hostFlags }

func (c *nodeInstallCommand) Run(ctx context.Context, app *application, manifest *provision.Manifest) error {
	installations, err := installManifest(ctx, provision.Host{Directory: c.Directory}, manifest)
	if err != nil {
		return err
	}
	for _, installation := range installations {
		if installation.IsPending {
			return fmt.Errorf("node %d keeps its shares, because its group has not confirmed the replacement; repeat `dilmun node replace %[1]d` until it succeeds, and copy the manifest again", installation.Node)
		}
		text := fmt.Sprintf("Node %d is installed: dilmun node run --config %s", installation.Node, installation.ConfigPath)
		if installation.IsFormer {
			text = fmt.Sprintf("Node %d is not installed, because another machine has its seat. Keep its keystore and data until `dilmun status` shows node %[1]d as current.", installation.Node)
		}
		if installation.NeedsRestart {
			text += "\nIts ports have changed; restart it if it is running."
		}
		if installation.Warning != "" {
			text += "\nWarning: " + installation.Warning + "."
		}
		if err := app.printResult(installation, "%s", text); err != nil {
			return err
		}
	}
	return nil
}
