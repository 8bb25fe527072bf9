package signingtest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Client is a Coordinator with a credential of its own and a connection to each member. The group's
// killed, silent and intercept apply to it, under the seat ClientSeat.
type Client struct {
	*coordinator.Coordinator
	Group       *Group
	Connections [seat.Count]*signer.Client
	// denial, unless it is nil, is the result of every authorization.
	Denial error
}

// AuthorizePeers makes every member accept exactly the given seats.
func (g *Group) AuthorizePeers(peers seat.Set) {
	var keys [seat.Count]roster.Key
	for peer := range peers.All() {
		keys[peer][0] = 1
	}
	for _, ring := range g.Rings {
		ring.SetPeerKeys(keys)
	}
}

func (g *Group) ConnectClient(edits ...func(*coordinator.Config)) *Client {
	g.AuthorizePeers(seat.Full)
	c := &Client{Group: g}
	config := coordinator.Config{Scheduler: g.EventQueue, Send: func(to seat.Index, m *wire.Message) bool {
		connection := c.Connections[to]
		return c.routePayload(ClientSeat, to, m.Encode(), func(payload []byte) {
			connection.Receive(payload)
			g.Services[to].Signer.RestoreStocks()
		})
	}}
	for _, edit := range edits {
		edit(&config)
	}
	c.Coordinator = coordinator.NewForClient(config)
	for index := range seat.Full.All() {
		c.OpenConnection(index)
	}
	g.AdvanceTime(2 * g.GetDelay(0, ClientSeat))
	return c
}

func (c *Client) OpenConnection(index seat.Index) {
	c.Connections[index] = c.Group.Services[index].Signer.AttachClient(signer.ClientConfig{
		CredentialID: fmt.Sprintf("%p", c),
		Authorize: func(request *auth.Request) error {
			if c.Denial != nil {
				return c.Denial
			}
			return request.Validate()
		},
		Send: func(payload []byte) {
			c.routePayload(index, ClientSeat, payload, func(payload []byte) { c.Receive(index, payload) })
		},
	})
}

func (c *Client) routePayload(from, to seat.Index, payload []byte, deliver func([]byte)) bool {
	g, ends := c.Group, seat.NewSet(from, to)
	if ends&g.Killed != 0 {
		return false
	}
	sent := Envelope{From: from, To: to}
	require.True(g.T, sent.Decode(slices.Clone(payload)))
	if (g.Intercept == nil || g.Intercept(&sent)) && ends&g.Silent == 0 {
		g.AfterFunc(g.GetDelay(from, to), func() { deliver(sent.Encode()) })
	}
	return true
}

func (c *Client) StartRequest(scheme keyid.Scheme, edits ...func(*auth.Request)) *Outcome {
	g := c.Group
	outcome, startTime := &Outcome{Request: g.NewRequest(scheme, g.RequestCount%SlotCount, edits...)}, g.Now()
	outcome.Request.Signature = nil
	c.StartSign(outcome.Request, func(result *coordinator.Result, err error) {
		outcome.Result, outcome.Err, outcome.Latency, outcome.IsDone = result, err, g.Now().Sub(startTime), true
	})
	return outcome
}

func (c *Client) RequireSignature(scheme keyid.Scheme) *Outcome {
	c.Group.T.Helper()
	return c.Group.AwaitSignature(c.StartRequest(scheme))
}

func (c *Client) RequireRefusal(scheme keyid.Scheme, expected apierror.Code, edits ...func(*auth.Request)) {
	c.Group.T.Helper()
	err := c.Group.AwaitOutcome(c.StartRequest(scheme, edits...)).Err
	require.Equal(c.Group.T, expected, apierror.GetCode(err), "error: %v", err)
}

func (c *Client) RequireIdle() {
	g := c.Group
	g.RequireIdle()
	require.Zero(g.T, c.GetUsage())
}

func RunClientTest(t *testing.T, test func(t *testing.T, g *Group, c *Client, scheme keyid.Scheme)) {
	RunSchnorrTest(t, func(t *testing.T, g *Group, scheme keyid.Scheme) {
		c := g.ConnectClient()
		test(t, g, c, scheme)
		c.RequireIdle()
	})
}

// CaptureStart returns a valid start for SignerSeat, which has not received it.
func (c *Client) CaptureStart(scheme keyid.Scheme) (start wire.Message) {
	g := c.Group
	g.Killed = seat.NewSet(4, 5, 6)
	g.Intercept = func(e *Envelope) bool {
		if e.Kind == wire.KindStart && e.To == SignerSeat {
			start = e.Message
		}
		return e.Kind != wire.KindStart
	}
	cancel := c.StartSign(g.NewRequest(scheme, 0), func(*coordinator.Result, error) {})
	g.AdvanceTime(2 * RoundTripTime)
	cancel()
	g.Killed, g.Intercept = 0, nil
	require.Equal(g.T, wire.KindStart, start.Kind)
	return start
}

// ExchangeStart returns the status with which SignerSeat answers on a connection.
func (c *Client) ExchangeStart(connection *signer.Client, start *wire.Message) wire.Status {
	status := wire.StatusCount
	c.Group.Intercept = func(e *Envelope) bool {
		if e.Kind == wire.KindReply {
			status = e.Status
		}
		return false
	}
	require.True(c.Group.T, connection.Receive(start.Encode()))
	c.Group.Intercept = nil
	return status
}
