package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// clientSeat is the address of the client in traces and calls.
const clientSeat = seat.Index(wire.OriginClient)

// clientScheduler is the scheduler.Scheduler of the client, which never fails.
type clientScheduler struct{ group *Group }

func (s clientScheduler) Now() time.Time     { return s.group.GetWallTime() }
func (s clientScheduler) Submit(task func()) { s.group.ScheduleTask(0, task) }

func (s clientScheduler) AfterFunc(delay time.Duration, task func()) scheduler.Timer {
	return s.group.addEvent(delay, task)
}

// StartDirectCall signs with the client as coordinator, as the SDK does. The
// client reaches every running node, across partitions, with the network's loss.
func (g *Group) StartDirectCall(request *auth.Request) *Call {
	if g.coordinator == nil {
		g.coordinator = coordinator.NewForClient(coordinator.Config{Scheduler: clientScheduler{g}, Send: g.sendFromClient})
	}
	for _, node := range g.Nodes {
		node.connectClient()
	}
	call := g.newCall(clientSeat, request)
	g.coordinator.StartSign(request, func(result *signing.Result, err error) {
		call.Result = result
		call.finishCall(err)
	})
	return call
}

func (n *Node) connectClient() {
	p, g := n.process, n.group
	if p == nil || p.isPaused || p.client != nil {
		return
	}
	p.client = n.Signing.Signer.AttachClient(signer.ClientConfig{
		Authorize: func(request *auth.Request) error {
			return cmp.Or(request.Validate(), request.CheckRole(n.topology.Topology))
		},
		Send: func(payload []byte) bool {
			return p.isAlive() && g.routeClientPayload(n.Seat, clientSeat, payload, func(payload []byte) { g.coordinator.Receive(n.Seat, payload) })
		},
	})
}

func (g *Group) sendFromClient(to seat.Index, m *wire.Message) bool {
	payload := m.Encode()
	p := g.Nodes[to].process
	return p != nil && p.client != nil && g.routeClientPayload(clientSeat, to, payload, func(payload []byte) {
		p.runTask(func() {
			p.client.Receive(payload)
			p.client.PrepareNonces()
		})
	})
}

func (g *Group) routeClientPayload(from, to seat.Index, payload []byte, deliver func([]byte)) bool {
	if g.tracePayload(from, to, payload); !g.drawChance(g.LossRate) {
		g.ScheduleTask(g.DrawDuration(g.Latency, g.Latency+g.Jitter), func() { deliver(slices.Clone(payload)) })
	}
	return true
}
