// Command dilmun-agent is the private agent that the TypeScript SDK ships and
// starts. It serves its parent on standard input and output, and ends with it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/dilmun-keyvault/dilmun/internal/server/agent"
)

func main() {
	// A terminal and systemd signal the parent too, which may still need signatures while it shuts down.
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	agent.ServeParent(context.Background(), os.Stdin, os.Stdout)
}
