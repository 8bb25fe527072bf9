package volepool

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/transcript"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// connectWarmClient returns a client that holds a ticket of each of the first 4 seats, and their 12 tokens.
func connectWarmClient(g *signingtest.Group) *signingtest.Client {
	client := connectClient(g)
	for range 2 {
		client.RequireSignature(keyid.ECDSA)
	}
	g.AdvanceTime(time.Second)
	return client
}

// editStarts lets the coordinator change each start's payload.
func editStarts(e *signingtest.Envelope, edit func(*wire.ECDSAStart)) {
	if start := new(wire.ECDSAStart); e.Kind == wire.KindStart && wire.DecodeFixed(e.Payload, start) {
		edit(start)
		e.Payload = wire.AppendFixed(nil, start)
	}
}

// hoardStarts returns a client's next starts, which no signer receives.
func hoardStarts(g *signingtest.Group, client *signingtest.Client) (starts [seat.Threshold]wire.ECDSAStart) {
	g.Intercept = func(e *signingtest.Envelope) bool {
		editStarts(e, func(start *wire.ECDSAStart) { starts[e.To] = *start })
		return false
	}
	client.StartRequest(keyid.ECDSA)
	client.Close()
	g.Intercept = nil
	require.NotZero(g.T, starts[0].Signers[1].Ticket)
	return starts
}

// signWithStarts runs a request whose first attempt has the given starts, and returns the openings of that attempt.
func signWithStarts(g *signingtest.Group, starts [seat.Threshold]wire.ECDSAStart) (openings []wire.ECDSAOpening) {
	client := connectClient(g)
	var firstID uint64
	g.Intercept = func(e *signingtest.Envelope) bool {
		if e.Kind == wire.KindStart && (firstID == 0 || e.AttemptID == firstID) {
			firstID, e.Payload = e.AttemptID, wire.AppendFixed(nil, &starts[e.To])
		}
		if opening, isFound := readOpening(e); isFound && e.AttemptID == firstID {
			openings = append(openings, opening)
		}
		return true
	}
	client.RequireSignature(keyid.ECDSA)
	g.Intercept = nil
	return openings
}

// connectClient returns a client that knows which members are down.
func connectClient(g *signingtest.Group) *signingtest.Client {
	client := g.ConnectClient()
	for killed := range g.Killed.All() {
		client.RecordSendFailure(killed)
	}
	return client
}

func countTokens(g *signingtest.Group) (count int) {
	for member := range seat.Full.All() {
		for _, link := range getPool(g, member).links {
			count += link.received.singles.order.Len()
		}
	}
	return count
}

func TestECDSATicketsGiveThreeMessageDelays(t *testing.T) {
	for _, members := range []seat.Set{signingtest.FirstSigners, seat.Full} {
		g := newECDSAGroup(t, 1, members)
		watchSecretReuse(g)
		client := connectClient(g)
		require.Equal(t, signingtest.ECDSALatency, client.RequireSignature(keyid.ECDSA).Latency)
		require.Zero(t, countTokens(g), "a client that signs once reserves VOLEs")
		for killed := range g.Killed.All() {
			g.Services[0].Coordinator.RecordSendFailure(killed)
		}
		for i := range 16 {
			latencies := []time.Duration{client.RequireSignature(keyid.ECDSA).Latency, g.RequireECDSA(0).Latency}
			if i >= 12 {
				require.Equal(t, []time.Duration{signingtest.TicketLatency, signingtest.TicketLatency}, latencies)
			}
		}
		require.LessOrEqual(t, countTokens(g), 2*members.GetSize()*(members.GetSize()-1))
		require.Zero(t, g.CountFaults())
		requireECDSAIdle(g)
	}
}

func TestECDSAMissingPartOfAStartCostsOneMessageDelay(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	client := connectWarmClient(g)
	for name, edit := range map[string]func(to seat.Index, start *wire.ECDSAStart){
		"ticket": func(_ seat.Index, start *wire.ECDSAStart) { clear(start.Signers[1].Ticket[:]) },
		"sender's token": func(to seat.Index, start *wire.ECDSAStart) {
			if to < 2 {
				start.Signers[1-to].Sent = wire.VOLEToken{}
			}
		},
		"tokens": func(_ seat.Index, start *wire.ECDSAStart) {
			for i := range start.Signers {
				start.Signers[i].Sent, start.Signers[i].Received = wire.VOLEToken{}, wire.VOLEToken{}
			}
		},
	} {
		g.Intercept = func(e *signingtest.Envelope) bool {
			editStarts(e, func(start *wire.ECDSAStart) { edit(e.To, start) })
			return true
		}
		require.Equal(t, signingtest.ECDSALatency, client.RequireSignature(keyid.ECDSA).Latency, name)
		g.Intercept = nil
		require.Equal(t, signingtest.TicketLatency, client.RequireSignature(keyid.ECDSA).Latency, name)
	}
}

// The coordinator alters its start for seat 1, or seat 1 its offer.
func TestECDSAEachAlteredFieldOfStartAndOffer(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	setups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
	watchSecretReuse(g)
	watchReuse := g.Intercept
	client := connectWarmClient(g)
	for message, fieldCount := range map[any]int{wire.ECDSAStart{}: 29, wire.ECDSAOffer{}: 14} {
		ends := map[int]string{}
		size := listFieldEnds(ends, "", reflect.TypeOf(message), 0)
		require.Len(t, ends, fieldCount)
		for offset := range size {
			if ends[offset] == "" {
				continue
			}
			isAltered := false
			g.Intercept = func(e *signingtest.Envelope) bool {
				for _, payload := range [][]byte{e.Payload, e.Trailer} {
					if !isAltered && len(payload) == size && seat.NewSet(e.From, e.To) == seat.NewSet(corruptSeat, signingtest.ClientSeat) {
						payload[offset], isAltered = payload[offset]^1, true
					}
				}
				return watchReuse(e)
			}
			for range 2 {
				require.Less(t, client.RequireSignature(keyid.ECDSA).Latency, 50*time.Millisecond, "%T: %s", message, ends[offset])
			}
			require.True(t, isAltered)
		}
	}
	require.Zero(t, g.CountFaults())
	require.True(t, slices.Equal(setups, listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)))
	requireECDSAIdle(g)
}

// The coordinator replaces parts of its first attempts' starts by any ticket or token that it has ever seen.
func TestECDSACoordinatorCannotReuseOrMixTicketsAndTokens(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	setups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
	watchSecretReuse(g)
	watchReuse, client, random := g.Intercept, connectWarmClient(g), rand.New(rand.NewPCG(1, 1))
	var tickets []transcript.Commitment
	var tokens []wire.VOLEToken
	abortCount := 0
	g.Intercept = func(e *signingtest.Envelope) bool {
		editStarts(e, func(start *wire.ECDSAStart) {
			if start.Signers[0].Ticket == (transcript.Commitment{}) {
				return
			}
			for i := range start.Signers {
				tickets, tokens = append(tickets, start.Signers[i].Ticket), append(tokens, start.Signers[i].Sent, start.Signers[i].Received)
			}
			relayed := &start.Signers[random.IntN(len(start.Signers))]
			// Recent values are often unused.
			ticket, token := tickets[max(0, len(tickets)-1-random.IntN(64))], tokens[max(0, len(tokens)-1-random.IntN(128))]
			switch random.IntN(6) {
			case 0:
				relayed.Ticket = ticket
			case 1, 2:
				relayed.Sent = token
			case 3:
				relayed.Received = token
			}
		})
		if e.Kind == wire.KindReply && e.Status > wire.StatusSigned {
			abortCount++
		}
		return watchReuse(e)
	}
	for range 12 {
		var outcomes []*signingtest.Outcome
		for range 4 {
			outcomes = append(outcomes, client.StartRequest(keyid.ECDSA))
		}
		for _, outcome := range outcomes {
			g.AwaitSignature(outcome)
		}
		g.AdvanceTime(time.Second)
	}
	require.Greater(t, abortCount, 20)
	require.Zero(t, g.CountFaults())
	require.True(t, slices.Equal(setups, listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)))
	requireECDSAIdle(g)
}

func TestECDSATicketsAndTokensServeOnce(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	starts := hoardStarts(g, connectWarmClient(g))
	require.Len(t, signWithStarts(g, starts), 12)
	require.Empty(t, signWithStarts(g, starts))
	requireTokensAreUnused(g, starts)
}

// requireTokensAreUnused relays the tokens of starts without their tickets.
func requireTokensAreUnused(g *signingtest.Group, starts [seat.Threshold]wire.ECDSAStart) {
	var ids []wire.VOLEID
	for i := range starts {
		for j := range starts[i].Signers {
			starts[i].Signers[j].Ticket, ids = transcript.Commitment{}, append(ids, starts[i].Signers[j].Sent.ID)
		}
	}
	openings := signWithStarts(g, starts)
	require.Len(g.T, openings, 12)
	for _, opening := range openings {
		require.NotContains(g.T, ids, opening.VOLE)
	}
}

// A thief has copied the memory of all signers, and a corrupt coordinator has kept the
// tickets and tokens of that time. TestECDSATicketsAndTokensServeOnce is the control.
func TestECDSAStolenTicketsAndTokensDoNotSignAfterARefresh(t *testing.T) {
	for _, isPrepared := range []bool{false, true} {
		g := newECDSAGroup(t, 1, signingtest.FirstSigners)
		client := connectWarmClient(g)
		if isPrepared {
			g.PrepareShard(signingtest.ECDSAShard, signingtest.FirstSigners)
			g.AdvanceTime(time.Second)
			client.RequireSignature(keyid.ECDSA)
		}
		starts := hoardStarts(g, client)
		stolenSetups := listReadySetups(g, signingtest.FirstSigners, signingtest.FirstSigners)
		require.GreaterOrEqual(t, countTokens(g), 12)
		g.RefreshShard(keyid.ECDSA, signingtest.FirstSigners)
		g.AdvanceTime(time.Second)
		requireErased(t, stolenSetups)
		require.Empty(t, signWithStarts(g, starts))
		requireTokensAreUnused(g, starts)
	}
}

func TestECDSAForgedTokenSpendsNoVOLE(t *testing.T) {
	g := newECDSAGroup(t, 1, signingtest.FirstSigners)
	starts := hoardStarts(g, connectWarmClient(g))
	for _, forge := range []func(*wire.VOLEToken){
		func(token *wire.VOLEToken) { token.Tag[0] ^= 1 },
		func(token *wire.VOLEToken) { token.ID.Exchange++ },
		func(token *wire.VOLEToken) { token.ID.Index++ },
	} {
		forged := starts
		for i := range forged {
			for j := range forged[i].Signers {
				forge(&forged[i].Signers[j].Sent)
				forge(&forged[i].Signers[j].Received)
			}
		}
		requireTokensAreUnused(g, forged)
	}
	openings := signWithStarts(g, starts)
	require.Len(t, openings, 12)
	for _, opening := range openings {
		require.True(t, slices.ContainsFunc(starts[:], func(start wire.ECDSAStart) bool {
			relayed := &start.Signers
			return slices.Contains([]wire.VOLEID{relayed[0].Sent.ID, relayed[1].Sent.ID, relayed[2].Sent.ID, relayed[3].Sent.ID}, opening.VOLE)
		}))
	}
}

func TestECDSAHoardedTokensAreBounded(t *testing.T) {
	g := newECDSAGroup(t, 1, testPair)
	pool := getPool(g, targetSeat)
	lease := &Lease{Shard: signingtest.ECDSAShard, MinGeneration: pool.shardGenerations[signingtest.ECDSAShard], Peers: seat.NewSet(corruptSeat)}
	var offers [2*maxTokenCount + 1]wire.ECDSAOffer
	for i := range offers {
		pool.IssueTokens(lease, &offers[i])
		require.NotZero(t, offers[i].Tokens[0].Token)
		pool.updateState(func() { pool.refillStockLocked(corruptSeat, lease.MinGeneration) })
		g.AdvanceTime(2 * signingtest.RoundTripTime)
	}
	require.Equal(t, maxTokenCount, countTokens(g))
	require.LessOrEqual(t, len(getPool(g, corruptSeat).links[targetSeat].sent.batches), 2*maxBatchCount)
	// Both halves of the oldest token's VOLE remain.
	token := offers[len(offers)-maxTokenCount].Tokens[0].Token
	pool.OpenLease(lease, &[seat.Count]wire.VOLEToken{corruptSeat: token}, new([seat.Count]wire.VOLEToken))
	require.Equal(t, token.ID, lease.IDs[corruptSeat])
	require.Equal(t, lease.Pairs[corruptSeat].Received.Key, claimVOLE(getPool(g, corruptSeat), 0, targetSeat, token.ID).Key)
}
