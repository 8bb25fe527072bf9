package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

const recipientSeat seat.Index = 6

var helperSeats = seat.NewSet(0, 1, 2, 3)

// fixture runs repairs of shard 0.
type fixture struct {
	*exchangetest.Group
	t       *testing.T
	helpers [seat.Count]Helper
	uptime  time.Duration
	outbox  []func(*Recipient)
	// alterRequest and alterResponse, unless they are nil, may modify each message.
	alterRequest  func(to seat.Index, request *Request)
	alterResponse func(from seat.Index, response *Response)
	recipient     *Recipient
}

type host struct {
	*exchangetest.Member
	f *fixture
}

func (h host) GetUptime() time.Duration { return h.f.uptime }

func (h host) SendRepairRequest(to seat.Index, original *Request) {
	f, request := h.f, exchangetest.CloneValue(h.f.t, original)
	f.outbox = append(f.outbox, func(recipient *Recipient) {
		if f.alterRequest != nil {
			f.alterRequest(to, request)
		}
		response, _ := f.helpers[to].HandleRequest(h.Seat, request) // An error comes with a refusal.
		if response = exchangetest.CloneValue(f.t, response); f.alterResponse != nil {
			f.alterResponse(to, response)
		}
		recipient.Receive(to, response)
	})
}

func newFixture(t *testing.T, c curve.ID) *fixture {
	f := &fixture{Group: exchangetest.NewGroup(t, roster.Scope{ClusterID: "cluster"}), t: t}
	f.AddShard(c)
	for i := range seat.Full.All() {
		f.helpers[i] = Helper{Seat: i, Host: host{f.Members[i], f}}
	}
	return f
}

func (f *fixture) runRepair(self seat.Index, helpers, holders seat.Set) (*shardstore.Shard, error) {
	f.outbox = nil
	f.recipient = StartRecipient(host{f.Members[self], f}, self, 0, helpers, holders)
	for {
		outbox := f.outbox
		if f.outbox = nil; len(outbox) == 0 {
			f.uptime += roundTimeout
		}
		for _, deliver := range outbox {
			deliver(f.recipient)
		}
		if repaired, err := f.recipient.Advance(); repaired != nil || err != nil {
			return repaired, err
		}
	}
}

// openPart decrypts a helper's part, as the recipient can.
func (f *fixture) openPart(helper seat.Index, response *Response) []byte {
	context := response.Session.computeDigest(f.State.Scope, "part", helper, nil)
	part, err := upke.Open(f.recipient.key, context[:], response.Data)
	require.NoError(f.t, err)
	return part
}

func TestEveryHelperSetRebuildsTheShares(t *testing.T) {
	for _, c := range curve.IDs {
		f := newFixture(t, c)
		for _, helpers := range seat.ListSets(seat.Threshold) {
			for self := range (seat.Full &^ helpers).All() {
				repaired, err := f.runRepair(self, helpers, seat.Full.Without(self))
				require.NoError(t, err)
				require.Equal(t, f.Members[self].Shards[0].Shares, repaired.Shares)
				require.NotEqual(t, f.Members[self].Shards[0].UpdateKey, repaired.UpdateKey)
			}
		}
	}
}

// Package sharing shows that a helper who knows the weights can add an error that they cancel.
func TestWrongPartIsDetectedUnderWeightsThatNoHelperKnew(t *testing.T) {
	f := newFixture(t, curve.Secp256k1)
	knownSeeds := [][32]byte{{}, f.State.Shards[0].WeightSeed}
	f.alterRequest = func(_ seat.Index, request *Request) {
		require.Equal(t, request.Round != RoundChecksum, slices.Contains(knownSeeds, request.WeightSeed), "new weights are sent only after the parts")
	}
	f.alterResponse = func(from seat.Index, response *Response) {
		if from == 0 && response.Round == RoundParts {
			part, context := f.openPart(from, response), response.Session.computeDigest(f.State.Scope, "part", from, nil)
			part[len(part)-1] ^= 1
			var err error
			response.Data, err = upke.Seal(response.Session.RecipientKey, context[:], part)
			require.NoError(t, err)
		}
	}
	for _, holders := range []seat.Set{helperSeats, seat.Full.Without(recipientSeat)} {
		_, err := f.runRepair(recipientSeat, helperSeats, holders)
		require.ErrorIs(t, err, sharing.ErrChecksumMismatch)
		knownSeeds = append(knownSeeds, f.recipient.request.WeightSeed)
	}
}

// A recipient that could remove one mask, or make a helper use one twice, would learn that helper's shares.
func TestHelperNeverMasksTwoPartsAlike(t *testing.T) {
	f := newFixture(t, curve.Ed25519)
	var parts [][]byte
	f.alterResponse = func(from seat.Index, response *Response) {
		if from == 0 && response.Round == RoundParts {
			part := f.openPart(from, response)
			require.NotContains(t, parts, part)
			parts = append(parts, part)
		}
	}
	var partsRequest *Request
	f.alterRequest = func(_ seat.Index, request *Request) {
		if request.Round == RoundParts {
			partsRequest = request
		}
	}
	for range 2 {
		_, err := f.runRepair(recipientSeat, helperSeats, helperSeats)
		require.NoError(t, err)
	}

	// The recipient replays the finished session, with the keys that it has already relayed.
	replayParts := func() {
		other := partsRequest.Session
		other.RecipientKey = upke.GenerateKey().GetPublicKey()
		for _, session := range []Session{other, partsRequest.Session} {
			_, err := f.helpers[0].HandleRequest(recipientSeat, &Request{Round: RoundKeys, Session: session})
			require.NoError(t, err)
		}
		response, err := f.helpers[0].HandleRequest(recipientSeat, partsRequest)
		require.NoError(t, err)
		f.alterResponse(0, response)
	}
	replayParts()
	replayParts()
	require.Len(t, parts, 4)
}

func TestHelperRefusesKeysThatAreNotSignedForTheSession(t *testing.T) {
	f := newFixture(t, curve.Ed25519)
	var earlier *[seat.Count]HelperKey
	f.alterRequest = func(_ seat.Index, request *Request) {
		if request.HelperKeys != nil {
			earlier = request.HelperKeys
		}
	}
	_, err := f.runRepair(recipientSeat, helperSeats, helperSeats)
	require.NoError(t, err)

	alterations := map[string]func(*Request){
		"the recipient's own key": func(request *Request) { request.HelperKeys[1].Key = upke.GenerateKey().GetPublicKey() },
		"an earlier session":      func(request *Request) { request.HelperKeys[1] = earlier[1] },
		"another helper's key":    func(request *Request) { request.HelperKeys[1] = request.HelperKeys[2] },
		"another helper set":      func(request *Request) { request.Session.Helpers = seat.NewSet(0, 1, 2, 4) },
	}
	for name, alter := range alterations {
		f.alterRequest = func(to seat.Index, request *Request) {
			if to == 0 && request.Round == RoundParts {
				alter(request)
			}
		}
		f.alterResponse = func(from seat.Index, response *Response) {
			require.True(t, from != 0 || response.Round != RoundParts || response.IsRefusal && len(response.Data) == 0, name)
		}
		_, err := f.runRepair(recipientSeat, helperSeats, helperSeats)
		require.Error(t, err, name)
	}
}

// With fewer than 4 helpers, or as its own helper, a recipient would face fewer masks.
func TestHelperGivesNoPartToAnInvalidSession(t *testing.T) {
	f := newFixture(t, curve.Ed25519)
	for _, helpers := range []seat.Set{seat.NewSet(0), seat.NewSet(0, 1, 2), seat.NewSet(0, 1, 2, 7), seat.NewSet(0, 1, 2, recipientSeat), seat.NewSet(0, 1, 2, 3, 4)} {
		session := Session{Epoch: 1, Recipient: recipientSeat, Helpers: helpers, RecipientKey: upke.GenerateKey().GetPublicKey()}
		var keys [seat.Count]HelperKey
		for helper := range helpers.All() {
			response, err := f.helpers[helper].HandleRequest(recipientSeat, &Request{Round: RoundKeys, Session: session})
			require.NoError(t, err)
			keys[helper] = response.HelperKey
		}
		// The second request reaches the helper after it has erased its key.
		for range 2 {
			response, err := f.helpers[0].HandleRequest(recipientSeat, &Request{Round: RoundParts, Session: session, HelperKeys: &keys})
			require.Error(t, err, "helpers %08b", helpers)
			require.Empty(t, response.Data)
		}
	}
	for _, session := range []Session{{Epoch: 1, Recipient: 5}, {Epoch: 2, Recipient: recipientSeat}, {Shard: 1, Epoch: 1, Recipient: recipientSeat}} {
		_, err := f.helpers[0].HandleRequest(recipientSeat, &Request{Round: RoundKeys, Session: session})
		require.Error(t, err)
	}
}

func TestOneCorruptNonHelperDoesNotBlockRepairAndTwoDo(t *testing.T) {
	f := newFixture(t, curve.Ed25519)
	for _, corruptSeats := range []seat.Set{seat.NewSet(4), seat.NewSet(4, 5)} {
		f.alterResponse = func(from seat.Index, response *Response) {
			if corruptSeats.Has(from) {
				response.Data = new(curve.Point).SetGenerator(curve.Ed25519).Encode()
			}
		}
		_, err := f.runRepair(recipientSeat, helperSeats, seat.Full.Without(recipientSeat))
		require.Equal(t, corruptSeats.GetSize() > 1, err != nil)
	}
}

func TestRefreshEndsTheAttempt(t *testing.T) {
	for _, round := range []Round{RoundKeys, RoundParts, RoundChecksum} {
		f := newFixture(t, curve.Ed25519)
		f.alterResponse = func(from seat.Index, response *Response) {
			if from == 3 && response.Round == round {
				f.CommitRecord(f.RequireRecord(f.State.GetSubject(0), helperSeats))
			}
		}
		_, err := f.runRepair(recipientSeat, helperSeats, helperSeats)
		require.ErrorContains(t, err, "has moved to epoch 2")
	}
}

func TestEveryMutatedFieldFailsOrGivesTheRightShares(t *testing.T) {
	f := newFixture(t, curve.Ed25519)
	expected := slices.Clone(f.Members[recipientSeat].Shards[0].Shares)
	for _, round := range []Round{RoundKeys, RoundParts, RoundChecksum} {
		for _, isRequest := range []bool{true, false} {
			failureCount := 0
			for index, count := 0, 1; index < count; index++ {
				f.alterRequest = func(to seat.Index, request *Request) {
					if isRequest && to == 1 && request.Round == round {
						count = codectest.MutateValue(request, index)
					}
				}
				f.alterResponse = func(from seat.Index, response *Response) {
					if !isRequest && from == 1 && response.Round == round {
						count = codectest.MutateValue(response, index)
					}
				}
				if repaired, err := f.runRepair(recipientSeat, helperSeats, helperSeats); err != nil {
					failureCount++
				} else {
					require.Equal(t, expected, repaired.Shares)
				}
			}
			require.Positive(t, failureCount)
		}
	}
}

func (host) RecordServedRepair(Session) {}

func (host) IsProven() bool { return true }
