package signing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// FuzzReceive injects one message while a request runs. The seeds are the
// messages of a similar request.
func FuzzReceive(f *testing.F) {
	queue := signingtest.NewEventQueue()
	recorder := signingtest.StartGroup(f, queue, queue)
	recorder.AdvanceTime(time.Second)
	recorder.Intercept = func(e *signingtest.Envelope) bool {
		f.Add(byte(e.From), byte(e.To), e.Encode())
		return true
	}
	recorder.RestartMember(0)
	recorder.RequireSignature(0, recorder.NewRequest(keyid.BIP340, 0))
	recorder.Intercept = nil
	f.Fuzz(func(t *testing.T, from, to byte, data []byte) {
		g := signingtest.NewGroup(t, 1)
		var start wire.Message
		g.Intercept = func(e *signingtest.Envelope) bool {
			if e.Kind == wire.KindStart {
				start = e.Message
			}
			return true
		}
		outcome := g.StartRequest(0, g.NewRequest(keyid.BIP340, 0))
		// Aim a reply at the running attempt.
		var reply wire.Message
		if reply.Decode(data) && reply.Kind == wire.KindReply {
			reply.AttemptID = start.AttemptID
			data = reply.Encode()
		}
		g.Services[to%seat.Count].Receive(seat.Index(from), slices.Clone(data))
		g.AwaitSignature(outcome)
		g.RequireSignature(0, g.NewRequest(keyid.BIP340, 1))
		g.RequireIdle()
	})
}

// FuzzClientConnection injects one frame in each direction of a connection while a request runs.
func FuzzClientConnection(f *testing.F) {
	for _, sample := range signingtest.ListSampleMessages() {
		f.Add(sample.Encode())
	}
	for _, scheme := range keyid.Schemes {
		batch := wire.NonceBatch{Commitments: make([]byte, frost.CommitmentSize)}
		f.Add((&wire.Message{Kind: wire.KindOffer, Scheme: scheme, Payload: batch.Encode()}).Encode())
		f.Add((&wire.Message{Kind: wire.KindReply, Scheme: scheme, Trailer: batch.Encode()}).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		g := signingtest.NewGroup(t, 1)
		c := g.ConnectClient()
		var start wire.Message
		g.Intercept = func(e *signingtest.Envelope) bool {
			if e.Kind == wire.KindStart {
				start = e.Message
			}
			return true
		}
		outcome := c.StartRequest(keyid.BIP340)
		var reply wire.Message
		if reply.Decode(data) && reply.Kind == wire.KindReply {
			reply.AttemptID = start.AttemptID
			data = reply.Encode()
		}
		signer := signingtest.GetFirstSeat(start.Signers)
		c.Connections[signer].Receive(slices.Clone(data))
		c.Receive(signer, slices.Clone(data))
		g.AwaitSignature(outcome)
		c.RequireIdle()
	})
}
