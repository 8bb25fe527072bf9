package signing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func listSampleMessages() []message {
	request := &auth.Request{
		Operation: auth.Sign, KeyID: keyid.New(1, 2, 3, keyid.BIP340, []byte("key")), Message: make([]byte, 300),
		Taproot: true, MerkleRoot: []byte("root"), Path: []uint32{0, 1 << 30}, RequestID: "request", ExpiresAtMS: -5,
		CredentialID: "wallet", Signature: []byte("signature"), OwnerSignature: []byte("owner"),
	}
	return []message{
		{kind: kindStart, scheme: keyid.BIP340, attemptID: 1, epoch: 2, signers: 0b1111, needsKey: true, request: request, payload: []byte("start")},
		{kind: kindReply, scheme: keyid.Ed25519, attemptID: 1, epoch: 2, status: statusSigned, keyRecord: []byte("key"), payload: []byte("output"), trailer: []byte("trailer")},
		{kind: kindRound, scheme: keyid.ECDSA, attemptID: 1, coordinator: 6, payload: []byte("round")},
		{kind: kindRound, scheme: keyid.ECDSA, attemptID: 1, coordinator: ClientSeat, binding: sessionBinding{1}, payload: []byte("round")},
		{kind: kindStallQuery, scheme: keyid.ECDSA, attemptID: 1},
		{kind: kindStallReport, scheme: keyid.ECDSA, payload: []byte{0xff}},
		{kind: kindCancel, scheme: keyid.ECDSA, attemptID: 1},
		{kind: kindProtocol, scheme: keyid.Ed25519, payload: []byte{payloadNonceRequest, 1}},
		{kind: kindProbe},
		{kind: kindProbeReply},
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, expected := range listSampleMessages() {
		var decoded message
		data := expected.encode()
		require.True(t, decoded.decode(data))
		require.Equal(t, expected, decoded)
		restSize := len(expected.payload)
		if expected.kind == kindReply {
			restSize = len(expected.trailer)
		}
		for size := range len(data) - restSize {
			require.False(t, new(message).decode(data[:size]), "kind %d truncated to %d bytes", expected.kind, size)
		}
		data[0]++
		require.False(t, new(message).decode(data), "another version")
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, sample := range listSampleMessages() {
		f.Add(sample.encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded message
		if decoded.decode(data) {
			require.Equal(t, data, decoded.encode())
		}
	})
}

// FuzzReceive injects one message while a request runs. The seeds are the
// messages of a similar request.
func FuzzReceive(f *testing.F) {
	queue := &eventQueue{now: time.Unix(1_800_000_000, 0)}
	recorder := startTestGroup(f, queue, queue)
	recorder.advanceTime(time.Second)
	recorder.intercept = func(e *envelope) bool {
		f.Add(byte(e.from), byte(e.to), e.encode())
		return true
	}
	recorder.restartMember(0)
	recorder.requireSignature(0, recorder.newRequest(keyid.BIP340, 0))
	recorder.intercept = nil
	f.Fuzz(func(t *testing.T, from, to byte, data []byte) {
		g := newTestGroup(t, 1)
		outcome := g.startRequest(0, g.newRequest(keyid.BIP340, 0))
		// Aim a reply at the running attempt.
		var reply message
		if reply.decode(data) && reply.kind == kindReply {
			reply.attemptID = g.services[0].lastID.Load()
			data = reply.encode()
		}
		g.services[to%seat.Count].Receive(seat.Index(from), slices.Clone(data))
		g.awaitSignature(outcome)
		g.requireSignature(0, g.newRequest(keyid.BIP340, 1))
		g.requireIdle()
	})
}

func TestOnlyPairwisePayloadsArePrecomputation(t *testing.T) {
	require.True(t, IsPrecomputation(startVOLEMessage(pairVOLEResponse, setupID{}, 0)))
	require.False(t, IsPrecomputation((&message{kind: kindRound, scheme: keyid.ECDSA}).encode()))
	require.False(t, IsPrecomputation((&message{kind: kindProtocol, scheme: keyid.Ed25519}).encode()))
}
