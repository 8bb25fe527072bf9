package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/dashboard"
)

const (
	minDashboardInterval = time.Second
	dashboardIOTimeout   = 30 * time.Second
)

type dashboardCommand struct {
	Listen    string        `default:"127.0.0.1:7480" help:"Serve plain HTTP, without authentication, on this address (default: ${default})."`
	Interval  time.Duration `default:"5s" help:"Ask every node for its status this often."`
	AllowHost []string      `placeholder:"NAME" help:"Accept this DNS name in the page's URL. IP addresses and localhost are always accepted."`
}

func (c *dashboardCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	if c.Interval < minDashboardInterval {
		return fmt.Errorf("--interval is %v, expected at least %v", c.Interval, minDashboardInterval)
	}
	// A refused credential ends the command, and not only the first poll.
	if _, err := sdk.GetStatus(ctx); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen HOST:PORT", err)
	}
	defer listener.Close()
	if address := listener.Addr().(*net.TCPAddr); !address.IP.IsLoopback() {
		fmt.Fprintf(os.Stderr, "dilmun: warning: anyone who reaches %v can read the nodes' addresses and states\n", address)
	}
	url := fmt.Sprintf("http://%v/", listener.Addr())
	if err := app.printResult(object{"url": url}, "The dashboard is at %s", url); err != nil {
		return err
	}
	handler := dashboard.New(dashboard.Config{FetchStatus: sdk.GetStatus, PollInterval: c.Interval, HostNames: c.AllowHost})
	server := &http.Server{Handler: handler, ReadTimeout: dashboardIOTimeout, WriteTimeout: dashboardIOTimeout}
	go func() {
		handler.PollStatus(ctx)
		server.Close()
	}()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
