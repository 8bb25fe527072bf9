package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// clientSeat is the address of the client in traces and calls.
const clientSeat = seat.Index(wire.OriginClient)

// redialInterval is that of the SDK after a failed dial.
const redialInterval = 500 * time.Millisecond

// clientScheduler is the scheduler.Scheduler of the client, which never fails.
type clientScheduler struct{ group *Group }

func (s clientScheduler) Now() time.Time     { return s.group.GetWallTime() }
func (s clientScheduler) Submit(task func()) { s.group.ScheduleTask(0, task) }

func (s clientScheduler) SubmitBackground(task func()) { s.Submit(task) }

func (s clientScheduler) AfterFunc(delay time.Duration, task func()) scheduler.Timer {
	return s.group.addEvent(delay, task)
}

// directClient coordinates its own signatures, as the Go SDK does.
type directClient struct {
	group       *Group
	coordinator *coordinator.Coordinator
	budget      retry.Budget
	connections [seat.Count]*clientConnection
	// dialed holds the process that has yet to answer the client's dial of each seat.
	dialed [seat.Count]*process
	// hasHandshakes makes a connection cost round trips and CPU time, as in a load test. Without it, connecting takes no time.
	hasHandshakes bool
	// delays are added to the latency of each seat's connection, in both directions.
	delays [seat.Count]time.Duration
	// alterPayload, unless it is nil, replaces a signer's payload. It returns nil to drop it.
	alterPayload func(from seat.Index, payload []byte) []byte
}

// clientConnection ends with its process.
type clientConnection struct {
	process *process
	signer  *signer.Client
	queue   workQueue
}

func (g *Group) newDirectClient() *directClient {
	c := &directClient{group: g}
	c.coordinator = coordinator.NewForClient(coordinator.Config{Scheduler: clientScheduler{g}, Send: c.sendMessage, Budget: &c.budget})
	return c
}

// StartDirectCall signs with a client as coordinator. The client reaches every
// running node outside BlockedFromClients, with the network's loss.
func (g *Group) StartDirectCall(request *auth.Request) *Call {
	if g.client == nil {
		g.client = g.newDirectClient()
	}
	call, _ := g.client.startCall(request, nil)
	return call
}

func (c *directClient) startCall(request *auth.Request, startFallback func()) (call *Call, cancel func()) {
	for _, node := range c.group.Nodes {
		if !c.hasHandshakes {
			c.connectNode(node)
		}
	}
	call = c.group.newCall(clientSeat, request)
	return call, c.coordinator.StartSignWithFallback(request, func(result *signing.Result, err error) {
		call.Result = result
		call.finishCall(err)
	}, startFallback)
}

// getConnection returns nil unless the client is connected to the seat's running process.
func (c *directClient) getConnection(index seat.Index) *clientConnection {
	if connection := c.connections[index]; connection != nil && connection.process == c.group.Nodes[index].process {
		return connection
	}
	return nil
}

// maintainConnection dials a node whenever the client has no connection to its process, and no dial in progress. A handshake takes 3 round trips.
func (c *directClient) maintainConnection(n *Node) {
	g, delay := c.group, redialInterval
	if p := n.process; p != nil && p != c.dialed[n.Seat] && c.getConnection(n.Seat) == nil && !g.BlockedFromClients.Has(n.Seat) {
		handshakeTime := 6 * (g.Latency + c.delays[n.Seat])
		delay, c.dialed[n.Seat] = delay+handshakeTime, p
		p.AfterFunc(handshakeTime, func() {
			p.runWork(new(workQueue), handshakeCost, func() {
				c.dialed[n.Seat] = nil
				c.connectNode(n)
			})
		})
	}
	g.ScheduleTask(delay, func() { c.maintainConnection(n) })
}

func (c *directClient) connectNode(n *Node) {
	p, g := n.process, n.group
	if p == nil || p.isPaused || g.BlockedFromClients.Has(n.Seat) || c.getConnection(n.Seat) != nil {
		return
	}
	c.connections[n.Seat] = &clientConnection{process: p, signer: n.Signing.Signer.AttachClient(signer.ClientConfig{
		CredentialID: CredentialID,
		Authorize: func(request *auth.Request) error {
			return cmp.Or(request.Validate(), request.CheckRole(n.topology.Topology))
		},
		Send: func(payload []byte) {
			if c.hasHandshakes {
				p.chargeOffer(payload)
			}
			if c.alterPayload != nil {
				payload = c.alterPayload(n.Seat, payload)
			}
			if payload != nil && p.isAlive() {
				c.routePayload(n.Seat, clientSeat, payload, func(payload []byte) { c.coordinator.Receive(n.Seat, payload) })
			}
		},
	})}
}

func (c *directClient) sendMessage(to seat.Index, m *wire.Message) bool {
	connection := c.getConnection(to)
	return connection != nil && c.routePayload(clientSeat, to, m.Encode(), func(payload []byte) {
		connection.process.runTask(func() {
			connection.process.runWork(&connection.queue, messageCost, func() {
				connection.signer.Receive(payload)
				c.group.Nodes[to].Signing.Signer.RestoreStocks()
			})
		})
	})
}

func (c *directClient) routePayload(from, to seat.Index, payload []byte, deliver func([]byte)) bool {
	g, member := c.group, from
	if from == clientSeat {
		member = to
	}
	if g.tracePayload(from, to, payload); !g.BlockedFromClients.Has(member) && !g.drawChance(g.LossRate) {
		latency := g.Latency + c.delays[member]
		g.ScheduleTask(g.DrawDuration(latency, latency+g.Jitter), func() { deliver(slices.Clone(payload)) })
	}
	return true
}
