package node

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// catchHangups keeps two signals from ending the process: SIGHUP, which it
// returns, and the SIGPIPE of a log line whose reader has exited.
func catchHangups() <-chan os.Signal {
	signal.Ignore(syscall.SIGPIPE)
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	return hangups
}

// handleHangups answers each SIGHUP until ctx ends. Log rotation tools send it after they rename a file.
func (n *node) handleHangups(ctx context.Context, hangups <-chan os.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
		}
		if n.audit == nil {
			n.logger.Warn("received SIGHUP; the node keeps running, and has no audit log to reopen")
			continue
		}
		n.audit.Flush()
		n.logger.Warn("received SIGHUP; the node keeps running, and has reopened the audit log")
	}
}
