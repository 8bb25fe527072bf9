package signer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// FuzzApprovalMessages sends data in both directions between a signer and the member whose approval it awaits.
func FuzzApprovalMessages(f *testing.F) {
	const scheme = keyid.BIP340
	queue := signingtest.NewEventQueue()
	request := signingtest.StartGroup(f, queue, queue).NewRequest(scheme, 0)
	for _, sample := range append(signingtest.ListSampleMessages(),
		wire.Message{Kind: wire.KindApprovalRequest, Scheme: scheme, Epoch: 1, Signers: signingtest.FirstSigners, Request: request, Payload: wire.AppendUint64s(nil, seat.Threshold)},
		wire.Message{Kind: wire.KindApprovalReply, Scheme: scheme, Status: wire.StatusAccepted},
		wire.Message{Kind: wire.KindApprovalReply, Scheme: scheme, Status: wire.StatusUnavailable},
	) {
		f.Add(sample.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		g := signingtest.NewGroup(t, 1)
		g.RefreshShard(scheme, seat.Full)
		publishReplacement(g, scheme, seat.Full, 0, 1, 2, 3, 4, 5, 6)
		var pending *signingtest.Envelope
		g.Intercept = func(e *signingtest.Envelope) bool {
			if pending == nil && e.Kind == wire.KindApprovalRequest {
				pending = new(*e)
			}
			return true
		}
		outcome := g.StartRequest(0, g.NewRequest(scheme, 0))
		for stepCount := 0; pending == nil; stepCount++ {
			require.Less(t, stepCount, 100_000, "no signer has requested an approval")
			g.AdvanceTime(10 * time.Microsecond)
		}
		// The attempt's ID and the key's binding are random, so no input could name them.
		var message wire.Message
		if message.Decode(data) {
			if message.AttemptID = pending.AttemptID; message.Request != nil {
				message.Request.KeyID.Binding = g.NewRequest(scheme, 0).KeyID.Binding
			}
			data = message.Encode()
		}
		g.Services[pending.From].Receive(pending.To, slices.Clone(data))
		g.Services[pending.To].Receive(pending.From, slices.Clone(data))
		g.AwaitSignature(outcome)
		g.RequireIdle()
	})
}
