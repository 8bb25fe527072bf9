package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/server/agent"
	"github.com/dilmun-keyvault/dilmun/internal/server/kms"
)

type agentCommand struct {
	Socket         string        `required:"" env:"DILMUN_AGENT_SOCKET" placeholder:"PATH" help:"The Unix socket to create. Other users must not be able to write to its directory."`
	SocketGroup    string        `placeholder:"NAME|ID" help:"Let this group's members use the socket too, and with it the credential."`
	Timeout        time.Duration `help:"Bounds a signature or a read, retries included (default: 1.75s)."`
	StateDirectory string        `placeholder:"DIR" help:"Where to keep the newest topology across restarts (default: the first in $$STATE_DIRECTORY, or else the socket's directory)."`
	AdminListen    string        `placeholder:"HOST:PORT" help:"Serve /metrics, /healthz and /readyz on this TCP address too."`
	KMSListen      string        `name:"kms-listen" and:"kms" placeholder:"HOST:PORT" help:"Serve Sign, GetPublicKey and DescribeKey of AWS KMS on this loopback address."`
	KMSCredentials string        `name:"kms-credentials" and:"kms" placeholder:"FILE" help:"The access keys that --kms-listen accepts, as an AWS shared credentials file."`
}

func (c *agentCommand) getGroupID() (int, error) {
	if c.SocketGroup == "" {
		return agent.NoGroup, nil
	}
	// A container's group often has no name.
	if id, err := strconv.ParseUint(c.SocketGroup, 10, 31); err == nil {
		return int(id), nil
	}
	group, err := user.LookupGroup(c.SocketGroup)
	if err != nil {
		return 0, fmt.Errorf("--socket-group: %w", err)
	}
	return strconv.Atoi(group.Gid)
}

func (c *agentCommand) listenKMS() (*agent.KMSEndpoint, error) {
	text, err := inputfile.ReadText(c.KMSCredentials, inputfile.MaxSize)
	if err != nil {
		return nil, fmt.Errorf("--kms-credentials: %w", err)
	}
	credentials, err := kms.ParseCredentials(text)
	if err != nil {
		return nil, fmt.Errorf("--kms-credentials: %s: %w", c.KMSCredentials, err)
	}
	endpoint, err := agent.ListenKMS(c.KMSListen, credentials)
	if err != nil {
		return nil, fmt.Errorf("--kms-listen: %w", err)
	}
	return endpoint, nil
}

func (c *agentCommand) Run(ctx context.Context, app *application, profile *client.Profile) error {
	// Service managers and log rotation tools send SIGHUP for a reload, and the agent has nothing to reload.
	// SIGPIPE follows a log line whose reader has exited.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	if c.Timeout < 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", c.Timeout)
	}
	groupID, err := c.getGroupID()
	if err != nil {
		return err
	}
	listener, err := agent.Listen(c.Socket, groupID)
	if err != nil {
		return fmt.Errorf("--socket: %w", err)
	}
	defer listener.Close()
	var adminListener net.Listener
	if c.AdminListen != "" {
		if adminListener, err = net.Listen("tcp", c.AdminListen); err != nil {
			return fmt.Errorf("--admin-listen: %w", err)
		}
		defer adminListener.Close()
	}
	var kmsEndpoint *agent.KMSEndpoint
	if c.KMSListen != "" {
		if kmsEndpoint, err = c.listenKMS(); err != nil {
			return err
		}
		defer kmsEndpoint.Close()
	}
	// For a unit with StateDirectory=, systemd sets this variable to a list with colons.
	unitDirectory, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	stateDirectory := cmp.Or(c.StateDirectory, unitDirectory, filepath.Dir(listener.Addr().String()))
	opener, err := agent.NewOpener(ctx, func(ctx context.Context) (*client.Client, error) {
		return agent.OpenClient(ctx, *profile, client.Options{Timeout: c.Timeout}, stateDirectory, slog.Default())
	})
	if err != nil {
		return err
	}
	defer opener.Close()
	result := object{"socket": listener.Addr().String()}
	if adminListener != nil {
		result["admin_address"] = adminListener.Addr().String()
	}
	if kmsEndpoint != nil {
		result["kms_address"] = kmsEndpoint.Addr().String()
	}
	if err := app.printResult(result, "The agent serves %s", listener.Addr()); err != nil {
		return err
	}
	processors.EnableAdaptation()
	return agent.Serve(ctx, opener, listener, adminListener, kmsEndpoint, slog.Default())
}
