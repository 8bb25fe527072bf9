package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestFloodOnOneKeyRefusesNoRequestForAnother(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	c := g.ConnectClient()
	limitSigners(c, 4*time.Millisecond)
	selectSlot := func(slot int) func(*auth.Request) {
		return func(request *auth.Request) { request.KeyID = g.GetKey(keyid.Ed25519, slot).ID }
	}
	var coldOutcomes []*signingtest.Outcome
	for index := range 3000 {
		c.StartRequest(keyid.Ed25519, selectSlot(0))
		if g.AdvanceTime(time.Millisecond); index%50 == 0 {
			coldOutcomes = append(coldOutcomes, c.StartRequest(keyid.Ed25519, selectSlot(1)))
		}
	}
	for _, outcome := range coldOutcomes {
		g.AwaitSignature(outcome)
	}
}

// shareSigners makes each signer take serviceTime per start, and serve its connections in turn, as their goroutines do.
func shareSigners(g *signingtest.Group, serviceTime time.Duration, findClient func(*auth.Request) *signingtest.Client) {
	const startsPerTurn = 16
	var isBusy [seat.Count]bool
	var turns [seat.Count][]*signer.Client
	starts := map[*signer.Client][][]byte{}
	var serveNext func(seat.Index)
	serveNext = func(index seat.Index) {
		connection := turns[index][0]
		served := starts[connection][:min(len(starts[connection]), startsPerTurn)]
		for _, start := range served {
			connection.Receive(start)
		}
		if starts[connection], turns[index] = starts[connection][len(served):], turns[index][1:]; len(starts[connection]) > 0 {
			turns[index] = append(turns[index], connection)
		}
		g.AfterFunc(time.Duration(len(served))*serviceTime, func() {
			if isBusy[index] = len(turns[index]) > 0; isBusy[index] {
				serveNext(index)
			}
		})
	}
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind != wire.KindStart {
			return true
		}
		connection := findClient(e.Request).Connections[e.To]
		if !isBusy[e.To] {
			isBusy[e.To] = true
			g.AfterFunc(serviceTime, func() { serveNext(e.To) })
		}
		if starts[connection] = append(starts[connection], e.Encode()); !slices.Contains(turns[e.To], connection) {
			turns[e.To] = append(turns[e.To], connection)
		}
		return false
	}
}

// The group signs 1,750 per second. One client asks for a fifth of that, and 100 of another credential for 2,000.
func TestClientIsServedBesideAFloodFromManyClients(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	clients, senders := []*signingtest.Client{}, map[string]*signingtest.Client{}
	for range 101 {
		clients = append(clients, g.ConnectClient())
	}
	shareSigners(g, time.Millisecond, func(request *auth.Request) *signingtest.Client { return senders[request.RequestID] })
	startRequest := func(c *signingtest.Client, credentialID string) *signingtest.Outcome {
		outcome := &signingtest.Outcome{Request: g.NewRequest(keyid.Ed25519, 0)}
		outcome.Request.CredentialID, senders[outcome.Request.RequestID] = credentialID, c
		c.StartSign(outcome.Request, func(_ *coordinator.Result, err error) { outcome.Err, outcome.IsDone = err, true })
		return outcome
	}
	var outcomes []*signingtest.Outcome
	for index := range 4000 {
		startRequest(clients[1+index%100], "flood")
		if g.AdvanceTime(500 * time.Microsecond); index%6 == 0 {
			outcomes = append(outcomes, startRequest(clients[0], signingtest.CredentialID))
		}
	}
	refusalCount := 0
	for _, outcome := range outcomes {
		if g.AwaitOutcome(outcome).Err != nil {
			refusalCount++
		}
	}
	require.Less(t, refusalCount, len(outcomes)/20)
}
