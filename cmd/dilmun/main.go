// Command dilmun is the node, the local cluster, and the client and operator
// commands of Dilmun Keyvault. docs/cli.md is its manual.
//
// A command is a field of commandLine whose type has a Run method. Run may take
// a context.Context, which ends on SIGINT or SIGTERM, the *application, the *client.Profile,
// a *client.Client for it, and an *operatorSession. The last two stay open until the process ends.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

// Other failures exit with 1.
const (
	// usageExitCode reports a command line that cannot be parsed.
	usageExitCode = 2
	// approvalExitCode reports an order that is proposed and awaits approvals.
	approvalExitCode = 3
)

type commandLine struct {
	application

	Demo         demoCommand         `cmd:"" help:"Create keys, sign and refresh on a temporary cluster of 7 node processes."`
	Cluster      clusterCommand      `cmd:"" help:"Manage a local cluster."`
	Key          keyCommand          `cmd:"" help:"Create and manage keys."`
	Sign         signCommand         `cmd:"" help:"Sign a message."`
	Agent        agentCommand        `cmd:"" help:"Serve the API on a Unix socket, with the profile's credential."`
	Status       statusCommand       `cmd:"" help:"Show the state of every node. Works without a quorum."`
	Dashboard    dashboardCommand    `cmd:"" help:"Serve a read-only status page."`
	Node         nodeCommand         `cmd:"" help:"Set up and run a node, and give operator orders."`
	Fleet        fleetCommand        `cmd:"" help:"Provision and maintain a cluster on separate machines."`
	Operator     operatorCommand     `cmd:"" help:"Make operator keys, and approve orders."`
	Credential   credentialCommand   `cmd:"" help:"Add and revoke client credentials."`
	Audit        auditCommand        `cmd:"" help:"Read the nodes' audit logs."`
	Bench        benchCommand        `cmd:"" help:"Send open-loop load through the API, and verify every signature."`
	CheckHistory checkHistoryCommand `cmd:"" help:"Check a history of bench against the promises."`
	Version      versionCommand      `cmd:"" help:"Print the version."`
}

// expandAliases maps the customary requests for help and for the version to those of the parser.
func expandAliases(arguments []string) []string {
	switch {
	case len(arguments) == 0:
		return []string{"--help"}
	case arguments[0] == "help":
		return slices.Concat(arguments[1:], []string{"--help"})
	case arguments[0] == "--version":
		return slices.Concat([]string{"version"}, arguments[1:])
	}
	return arguments
}

// checkEmptyValues refuses an empty argument, which an unset shell variable gives, and which would otherwise count as an omitted flag.
func checkEmptyValues(arguments []string) error {
	for index, argument := range arguments {
		name, value, hasValue := strings.Cut(argument, "=")
		if !hasValue || !strings.HasPrefix(name, "--") {
			name, value = fmt.Sprintf("argument %d", index+1), argument
			if index > 0 && strings.HasPrefix(arguments[index-1], "--") {
				name = arguments[index-1]
			}
		}
		if strings.TrimSpace(value) == "" && name != "--message-hex" && name != "--page-token" {
			return fmt.Errorf("%s is empty; give it a value, or omit it", name)
		}
	}
	return nil
}

func main() {
	var line commandLine
	parser := kong.Must(&line, append(listDecimalMappers(),
		kong.Name("dilmun"),
		kong.Description("Dilmun Keyvault: 4-of-7 threshold signing with proactive refresh."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{"default_port": strconv.Itoa(provision.DefaultPort), "default_validity": pki.DefaultValidity.String()},
		getHistoryDefaults(),
		kong.Bind(&line.application),
		kong.BindToProvider((*application).loadProfile),
		kong.BindToProvider((*application).openClient),
		kong.BindToProvider((*application).openSession),
	)...)
	command, err := parser.Parse(expandAliases(os.Args[1:]))
	if invalid, ok := errors.AsType[*kong.ParseError](err); ok {
		command = invalid.Context
	} else {
		parser.FatalIfErrorf(err)
	}
	if err = cmp.Or(checkEmptyValues(command.Args), err, checkRepeatedFlags(command)); err != nil {
		selected := cmp.Or(command.Selected(), parser.Model.Node)
		fmt.Fprintf(os.Stderr, "dilmun: error: %v\nRun `%s --help` for usage.\n", err, selected.FullPath())
		os.Exit(usageExitCode)
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	signalCtx = ctx
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	command.BindTo(ctx, (*context.Context)(nil))
	if err := command.Run(); errors.Is(err, provision.ErrNeedsApproval) {
		fmt.Fprintf(os.Stderr, "dilmun: %v.\n", err)
		os.Exit(approvalExitCode)
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "dilmun: error:", describeError(err))
		os.Exit(1)
	}
}

type versionCommand struct{}

func (versionCommand) Run(app *application) error {
	name, platform := release.GetVersion(), runtime.GOOS+"/"+runtime.GOARCH
	return app.printResult(object{"version": name, "go_version": runtime.Version(), "platform": platform}, "dilmun %s (%s, %s)", name, runtime.Version(), platform)
}
