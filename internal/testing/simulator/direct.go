package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
)

// clientScheduler is the signing.Scheduler of the client, which never fails.
type clientScheduler struct{ group *Group }

func (s clientScheduler) Now() time.Time     { return s.group.GetWallTime() }
func (s clientScheduler) Submit(task func()) { s.group.ScheduleTask(0, task) }

func (s clientScheduler) AfterFunc(delay time.Duration, task func()) signing.Timer {
	return s.group.addEvent(delay, task)
}

// StartDirectCall signs with the client as coordinator, as the SDK does. The
// client reaches every running node, across partitions, with the network's loss.
func (g *Group) StartDirectCall(request *auth.Request) *Call {
	if g.coordinator == nil {
		g.coordinator = signing.NewCoordinator(signing.CoordinatorConfig{Scheduler: clientScheduler{g}, Send: g.sendFromClient})
	}
	for _, node := range g.Nodes {
		node.connectClient()
	}
	call := g.newCall(signing.ClientSeat, request)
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
	p.client = n.Signing.AttachClient(signing.ClientConfig{
		Authorize: func(request *auth.Request) error {
			return cmp.Or(request.Validate(), request.CheckRole(n.topology.Topology))
		},
		Send: func(payload []byte) bool {
			return p.isAlive() && g.routeClientPayload(n.Seat, signing.ClientSeat, payload, func(payload []byte) { g.coordinator.Receive(n.Seat, payload) })
		},
	})
}

func (g *Group) sendFromClient(to seat.Index, payload []byte) bool {
	p := g.Nodes[to].process
	return p != nil && p.client != nil && g.routeClientPayload(signing.ClientSeat, to, payload, func(payload []byte) {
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
