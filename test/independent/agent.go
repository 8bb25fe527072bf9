package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// agent is a process of `dilmun agent` with one credential.
type agent struct {
	command   *exec.Cmd
	directory string
	client    *http.Client
}

// startAgent returns once the socket accepts connections. killCluster ends the process unless stopAgent has.
func (c *cluster) startAgent(identity *credential) error {
	directory, err := os.MkdirTemp("", "dilmun-agent-") // the path of a socket has at most 107 bytes
	if err != nil {
		return err
	}
	socketPath := filepath.Join(directory, "agent.sock")
	a := &agent{directory: directory, command: c.newCommand(context.Background(), "agent", "--json", "--profile", identity.profilePath, "--socket", socketPath),
		client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "unix", socketPath)
		}}}}
	a.command.Stderr = os.Stderr
	output, err := a.command.StdoutPipe()
	if err = errors.Join(err, a.command.Start()); err != nil {
		return err
	}
	c.agents.Store(a, true)
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		return fmt.Errorf("the agent of credential %s printed no socket: %w", identity.id, err)
	}
	identity.agent = a
	socket, err := os.Stat(socketPath)
	if err != nil {
		return err
	}
	c.addEvent(event{Op: "expectation", Rule: ruleAgent, Label: "mode of the socket", Expected: "-rw-------", Observed: socket.Mode().Perm().String()})
	return nil
}

func (c *cluster) stopAgent(a *agent) {
	if _, isRunning := c.agents.LoadAndDelete(a); isRunning {
		_ = a.command.Process.Kill()
		_ = a.command.Wait() // reports the kill
		a.client.CloseIdleConnections()
		os.RemoveAll(a.directory)
	}
}

func (a *agent) postRequest(method string, body any, timeout time.Duration) jsonResponse {
	return postJSON(a.client, "http://agent/dilmun.v1."+method, body, timeout)
}

// getReadiness returns the HTTP status of /readyz, or 0.
func (a *agent) getReadiness() int {
	reply, err := a.client.Get("http://agent/readyz")
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}
