package volepool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// In these tests attackerSeat tries to stop the other 6 members from signing.
const attackerSeat seat.Index = 6

func sendAsAttacker(g *signingtest.Group, to seat.Index, h header, body []byte) {
	message := wire.Message{Kind: wire.KindPairwise, Scheme: keyid.ECDSA, Payload: append(wire.AppendFixed(nil, &h), body...)}
	g.DeliverPayload(attackerSeat, to, message.Encode(), signingtest.LinkDelay)
}

// requireSignaturesAfterRefresh bars all VOLEs, so that each request needs some that were made during the attack.
func requireSignaturesAfterRefresh(g *signingtest.Group) {
	g.RefreshShard(keyid.ECDSA, seat.Full)
	for range 4 {
		g.AdvanceTime(400 * time.Millisecond)
		require.Less(g.T, g.RequireECDSA(0).Latency, 2*helperDelay)
	}
	require.Zero(g.T, g.CountFaults())
}

// replyWithoutSender makes the attacker reply to each R from seeds of its own, and passes each offer of S to handleOffer.
func replyWithoutSender(g *signingtest.Group, handleOffer func(h header, answer []byte)) {
	helpers := map[exchangeName]*assisted.Party{}
	g.Intercept = func(e *signingtest.Envelope) bool {
		var h header
		if e.To != attackerSeat || e.Kind != wire.KindPairwise || !wire.DecodeFixed(e.Payload[:headerSize], &h) || h.Kind >= assisted.KindCount {
			return e.From != attackerSeat
		}
		name, body := h.Name, e.Payload[headerSize:]
		h.Incarnation = getPool(g, attackerSeat).links[e.From].ownIncarnation
		if name.Sender == attackerSeat || name.Receiver == attackerSeat {
			return false
		}
		runStep := func(party *assisted.Party, from seat.Index, kind assisted.Kind, body []byte) []assisted.Message {
			messages, _, err := party.HandleMessage(from, kind, body)
			require.NoError(g.T, err)
			return messages
		}
		group := codec.ComputeDigest("ecdsa-group", signingtest.ClusterID, g.Rings[0].GetGroup())
		batch := assisted.Batch{Group: group, Sender: name.Sender, Receiver: name.Receiver, ID: name.ID, Count: int(name.Count)}
		if h.Kind == assisted.KindOffer {
			helper, _ := assisted.NewParty(batch, attackerSeat)
			if e.From == name.Sender {
				h.Kind = assisted.KindAnswer
				handleOffer(h, runStep(helper, e.From, assisted.KindOffer, body)[0].Body)
				return false
			}
			sender, _ := assisted.NewParty(batch, name.Sender)
			offers := runStep(sender, name.Receiver, assisted.KindOffer, body)
			answer := runStep(helper, name.Sender, assisted.KindOffer, offers[len(offers)-1].Body)[0]
			runStep(helper, name.Sender, assisted.KindSeeds, runStep(sender, attackerSeat, assisted.KindAnswer, answer.Body)[0].Body)
			helpers[name] = helper
		}
		if e.From == name.Receiver {
			message := runStep(helpers[name], e.From, h.Kind, body)[0]
			h.Kind = message.Kind
			sendAsAttacker(g, message.To, h, message.Body)
		}
		return false
	}
}

// R gets 5 replies, but S cannot finish the batch.
func TestHelperThatAnswersOnlyTheReceiverStopsNoRequest(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	replyWithoutSender(g, func(header, []byte) {})
	requireSignaturesAfterRefresh(g)
}

// The attacker answers S last, and closes its connection. S then ends a batch that R finishes.
func TestHelperThatDisconnectsFromTheSenderStopsNoRequest(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	replyWithoutSender(g, func(h header, answer []byte) {
		g.AfterFunc(10*signingtest.LinkDelay, func() { sendAsAttacker(g, h.Name.Sender, h, answer) })
	})
	g.IsDisconnected = func(from, to seat.Index, payload []byte) bool {
		var message wire.Message
		var h header
		if to != attackerSeat || !message.Decode(payload) || message.Kind != wire.KindPairwise || !wire.DecodeFixed(message.Payload[:headerSize], &h) {
			return false
		}
		isFailed := h.Kind == assisted.KindSeeds && from == h.Name.Sender
		if isFailed {
			sendAsAttacker(g, from, header{Kind: kindHello, Incarnation: getPool(g, attackerSeat).links[from].ownIncarnation}, []byte{1})
		}
		return isFailed
	}
	requireSignaturesAfterRefresh(g)
}

// floodMembers silences the attacker's own pool, and calls send for each other member at twice the allowed rate.
func floodMembers(g *signingtest.Group, send func(to seat.Index, index uint64)) {
	g.Silent = seat.NewSet(attackerSeat)
	var index uint64
	var sendRound func()
	sendRound = func() {
		index++
		for to := range seat.Full.Without(attackerSeat).All() {
			send(to, index)
		}
		g.AfterFunc(time.Second/startBudget/2, sendRound)
	}
	sendRound()
	g.AdvanceTime(1500 * time.Millisecond)
}

// Each offer makes an honest S send one to every helper, which limits the rate of S.
func TestFloodOfOffersExhaustsNoBudgetOfAnHonestPair(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	floodMembers(g, func(to seat.Index, index uint64) {
		sendAsAttacker(g, to, header{Kind: assisted.KindOffer, Name: exchangeName{attackerSeat, to, index, 1}, Incarnation: 1}, []byte{31: 9})
	})
	requireSignaturesAfterRefresh(g)
}

// Each new incarnation makes an honest R erase its link with the attacker, and start a batch.
func TestFloodOfIncarnationsExhaustsNoBudgetOfAnHonestPair(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	offerCount, startTime := 0, g.Now()
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.From == 0 && e.To == attackerSeat && isPairMessage(e, assisted.KindOffer) {
			offerCount++
		}
		return true
	}
	floodMembers(g, func(to seat.Index, index uint64) {
		sendAsAttacker(g, to, header{Kind: kindHello, Incarnation: index}, []byte{1})
	})
	requireSignaturesAfterRefresh(g)
	require.Less(t, float64(offerCount), 2*startBudget*g.Now().Sub(startTime).Seconds())
}

// Seat 1 applies the refresh after its peers have made a reserve with it, none of which it accepts for the shard.
func TestReserveThatIsTooOldForItsSenderCostsOneAttempt(t *testing.T) {
	g := newECDSAGroup(t, 1, seat.Full)
	epoch := g.RefreshShard(keyid.ECDSA, seat.Full.Without(1))
	pool := getPool(g, 0)
	for range 32 {
		pool.updateState(func() { pool.sessions.count = maxReserveSize; pool.startExchangeLocked(1, minBatchSize) })
		g.AdvanceTime(10 * signingtest.LinkDelay)
	}
	g.InstallEpoch(keyid.ECDSA, epoch, seat.NewSet(1))
	g.Killed = seat.Full &^ signingtest.FirstSigners
	require.Less(t, g.RequireECDSA(0).Latency, 50*time.Millisecond)
}

// A corrupt coordinator starts sessions at seat 0 only. Seat 1 keeps their VOLEs, which displace its part of the reserve.
func TestReserveThatItsSenderHasErasedCostsNoAttempt(t *testing.T) {
	const reserveBatchCount = 16
	g := newECDSAGroup(t, 1, seat.Full)
	pool := getPool(g, 0)
	for index := range reserveBatchCount + maxReserveSize/largeBatchSize + 8 {
		var started *exchange
		pool.updateState(func() {
			pool.sessions.count, started = reserveBatchCount*largeBatchSize, pool.startExchangeLocked(1, largeBatchSize)
		})
		g.AdvanceTime(time.Second / startBudget)
		if index >= reserveBatchCount {
			pool.links[1].received.truncateExchange(started.ID, 0)
		}
	}
	g.Killed = seat.Full &^ signingtest.FirstSigners
	require.Less(t, g.RequireECDSA(0).Latency, 50*time.Millisecond)
}

func TestPauseMessageErasesNoVOLEOfOtherMembers(t *testing.T) {
	signingtest.UseDefaultSource(t)
	g := newECDSAGroup(t, 1, seat.Full)
	g.RequireECDSA(0)
	g.AdvanceTime(time.Second)
	batches := listBatches(g, seat.NewSet(0), seat.NewSet(1))
	require.NotEmpty(t, batches)
	sendAsAttacker(g, 0, header{Kind: kindPause, Incarnation: getPool(g, attackerSeat).links[0].ownIncarnation}, nil)
	g.AdvanceTime(signingtest.LinkDelay)
	testenv.ExpectFailure(t, "A corrupt member slows ECDSA", func(t require.TestingT) {
		require.Len(t, listBatches(g, seat.NewSet(0), seat.NewSet(1)), len(batches))
	})
	g.RequireECDSA(0)
}
