package rejoin

import (
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

const rejoiningSeat seat.Index = 6

var quorum = seat.NewSet(0, 1, 2, 3)

type memoryCounter struct{ value uint64 }

func (c *memoryCounter) GetCounter() uint64 { return c.value }

func (c *memoryCounter) SetCounter(value uint64) error {
	c.value = value
	return nil
}

func openStores(t *testing.T) (*grouplog.Store, *chunkstore.Store) {
	disk := memfs.New(1)
	require.NoError(t, disk.MakeDirectory("/shards"))
	rows, err := memkv.Open(disk, "/log")
	require.NoError(t, err)
	store, err := grouplog.OpenStore(rows, &memoryCounter{}, [32]byte{})
	require.NoError(t, err)
	return store, chunkstore.New(disk, "/shards/chunks")
}

// fixture connects an attempt to one server, which answers for every peer.
type fixture struct {
	*Attempt
	server Server
	keys   [seat.Count]ed25519.PrivateKey
	now    time.Duration
	// The silent peers send no response, and the corrupt ones modified chunks.
	silent, corrupt seat.Set
	// served holds each answered request for a chunk. All peers become silent once it has maxServedCount elements.
	served         []TransferRequest
	maxServedCount int
	sources        seat.Set
}

// newFixture returns a server whose state has 5 name segments, the first of which needs several responses.
func newFixture(t *testing.T) *fixture {
	f, members := &fixture{maxServedCount: -1}, roster.Roster{}
	for i := range seat.Full.All() {
		f.keys[i] = exchangetest.DeriveKey("member", uint64(i))
		members.Keys[i] = roster.GetPublicKey(f.keys[i])
	}
	state := groupstate.New(roster.Scope{}, members, roster.Key{})
	for number := range 10_000 {
		var key groupstate.RequestKey
		binary.BigEndian.PutUint64(key[:], uint64(number))
		// The first name is a segment of several ranges, and the others fill 4 segments.
		state.SetPlacement(key, &groupstate.Placement{Outcome: groupstate.Outcome{Slots: make([]groupstate.SlotRange, max(20, rangeSize*(1-number)))}})
	}
	store, chunks := openStores(t)
	state.Index = 5
	store.ResetLog(grouplog.Anchor{Index: state.Index, Term: 1})
	keeper := snapshot.OpenKeeper(snapshot.Config{
		Store: store, Chunks: chunks, Logger: slog.Default(), StartTask: func(task func()) { task() },
		SendVote: func(summary snapshot.Summary, _ *roster.Roster) {
			digest := summary.ComputeDigest(roster.Scope{})
			for i := range quorum.All() {
				f.server.Keeper.ReceiveVote(i, &snapshot.Vote{Summary: summary, Signature: ed25519.Sign(f.keys[i], digest[:])})
			}
		},
	}, &snapshot.Loaded{Applier: &migration.Applier{State: state}, Tree: state.CaptureSnapshot()})
	keeper.Advance(0, 0)
	f.server = Server{State: state, Store: store, Chunks: chunks, Keeper: keeper, Schedule: snapshot.NewSchedule(keeper), HasVerifiableSnapshot: func() bool { return false }}
	config := Config{Seat: rejoiningSeat, Checkpoint: members}
	config.Store, config.Chunks = openStores(t)
	f.Attempt = StartAttempt(config, nil, 0)
	return f
}

// applyRejoin stands for the entry of a rejoin command.
func (f *fixture) applyRejoin(nonce [16]byte) {
	state := f.server.State
	state.Index, state.Seats[rejoiningSeat].RejoinNonce = state.Index+1, nonce
	f.server.Store.ResetLog(grouplog.Anchor{Index: state.Index, Term: 1})
	f.server.Schedule.ObserveEntry(&groupstate.Effects{Rejoined: seat.NewSet(rejoiningSeat)}, 0)
}

func (f *fixture) signSnapshot() {
	f.server.Keeper.CaptureState(true)
	for range 3 {
		f.server.Keeper.Advance(f.server.State.Index, f.now)
	}
}

func (f *fixture) sendOffers(offering seat.Set) {
	for i := range offering.All() {
		f.ReceiveOffer(i, f.server.MakeOffer(rejoiningSeat, f.now), f.now)
	}
}

// runAttempt delivers each response one step after its request.
func (f *fixture) runAttempt() Progress {
	var deliveries []func()
	f.config.SendRequest = func(to seat.Index, request *TransferRequest) {
		if f.silent.Has(to) || len(f.served) == f.maxServedCount {
			return
		}
		response := f.server.HandleRequest(rejoiningSeat, *request, true, f.now)
		if f.corrupt.Has(to) {
			response.Data = make([]byte, len(response.Data))
		}
		f.served, f.sources = append(f.served, *request), f.sources.With(to)
		deliveries = append(deliveries, func() { _ = f.ReceiveResponse(to, response, f.now) }) // The result of the attempt shows an error.
	}
	for ; ; f.now += 50 * time.Millisecond {
		for _, deliver := range deliveries {
			deliver()
		}
		deliveries = nil
		f.IsQueryDue(f.now)
		if progress, _ := f.Advance(f.now); progress != Running {
			return progress
		}
	}
}

func (f *fixture) requireInstalledState(t *testing.T) {
	loaded, err := snapshot.LoadState(f.config.Store, f.config.Chunks, roster.Key{})
	require.NoError(t, err)
	require.Equal(t, codec.Marshal(f.server.State), codec.Marshal(loaded.State))
}

func TestAttemptNeedsFourSignaturesAndOneCorrectSource(t *testing.T) {
	for name, test := range map[string]struct {
		// The offers of the forged seats have an invalid signature.
		offering, forged, silent, corrupt seat.Set
		hasOtherNonce, claimsNonce        bool
		expected                          Progress
	}{
		"4 offers":                           {offering: quorum, expected: Complete},
		"3 offers":                           {offering: quorum.Without(0), expected: TimedOut},
		"1 of 4 signatures is forged":        {offering: quorum, forged: quorum, expected: TimedOut},
		"1 of 5 offers is forged":            {offering: quorum.With(4), forged: seat.NewSet(0), expected: Complete},
		"offers for an earlier attempt":      {offering: quorum, hasOtherNonce: true, expected: TimedOut},
		"the snapshot of an earlier attempt": {offering: quorum, hasOtherNonce: true, claimsNonce: true, expected: TimedOut},
		"3 sources are silent":               {offering: quorum, silent: quorum.Without(3), expected: Complete},
		"3 sources send a wrong state":       {offering: quorum, corrupt: quorum.Without(3), expected: Complete},
		"all sources send a wrong state":     {offering: quorum, corrupt: quorum, expected: TimedOut},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.silent, f.corrupt = test.silent, test.corrupt
			if test.hasOtherNonce {
				f.applyRejoin([16]byte{1})
			} else {
				f.applyRejoin(f.Nonce)
			}
			f.signSnapshot()
			for i := range test.offering.All() {
				offer := f.server.MakeOffer(rejoiningSeat, 0)
				if test.forged.Has(i) {
					offer.Signatures[2] = offer.Signatures[1]
				}
				if test.claimsNonce {
					offer.Nonce = f.Nonce
				}
				f.ReceiveOffer(i, offer, 0)
			}
			require.Equal(t, test.expected, f.runAttempt())
			if test.expected == Complete {
				f.requireInstalledState(t)
			} else {
				require.Zero(t, f.config.Store.GetCertifiedIndex())
			}
		})
	}
}

func TestAttemptKeepsItsNonceWhileThePeersWriteTheirSnapshot(t *testing.T) {
	f := newFixture(t)
	f.signSnapshot()
	f.applyRejoin(f.Nonce)
	for ; f.now < 10*attemptTimeout; f.now += queryInterval {
		f.sendOffers(quorum)
		require.True(t, f.IsQueryDue(f.now))
		progress, err := f.Advance(f.now)
		require.NoError(t, err)
		require.Equal(t, Running, progress)
	}
	f.signSnapshot()
	f.sendOffers(quorum)
	require.Equal(t, Complete, f.runAttempt())
	require.Greater(t, f.sources.GetSize(), 2)
}

func TestLaterAttemptFetchesOnlyTheChunksThatItLacks(t *testing.T) {
	f := newFixture(t)
	f.maxServedCount = 7
	for _, expected := range []Progress{TimedOut, Complete} {
		f.applyRejoin(f.Nonce)
		f.signSnapshot()
		f.sendOffers(quorum)
		require.Equal(t, expected, f.runAttempt())
		f.Attempt, f.maxServedCount = StartAttempt(f.config, f.Attempt, f.now), -1
	}
	f.requireInstalledState(t)
	// Each small chunk takes one request. The root and the core of the second snapshot are other chunks.
	small := slices.DeleteFunc(f.served, func(request TransferRequest) bool { return request.Chunk.Size > rangeSize })
	require.Len(t, small, 2*2+1+4)
}

func TestPeerKeepsTheSnapshotThatItServes(t *testing.T) {
	f := newFixture(t)
	f.applyRejoin(f.Nonce)
	f.signSnapshot()
	root := f.server.MakeOffer(rejoiningSeat, 0).Summary.GetRoot()
	request := TransferRequest{Kind: TransferChunk, Chunk: root, RootHash: root.Hash}
	for _, pause := range []time.Duration{20 * time.Second, time.Minute, time.Minute, time.Hour} {
		f.now += pause
		f.applyRejoin(f.Nonce)
		f.signSnapshot()
		require.Equal(t, pause < time.Hour, len(f.server.HandleRequest(rejoiningSeat, request, true, f.now).Data) > 0, "after %v", f.now)
	}
}

func TestSurvivingStateIsAdoptedOnlyByAMatchingOrder(t *testing.T) {
	for name, test := range map[string]struct {
		hasQuorum, hasOrder bool
		indexOffset         uint64
		expected            Progress
	}{
		"matching order":          {hasOrder: true, expected: Complete},
		"no order":                {expected: TimedOut},
		"order for another state": {hasOrder: true, indexOffset: 1, expected: TimedOut},
		"the peers have a quorum": {hasOrder: true, hasQuorum: true, expected: TimedOut},
	} {
		t.Run(name, func(t *testing.T) {
			f, peers := newFixture(t), seat.Full.Without(rejoiningSeat)
			for i := range peers.All() {
				response := f.server.HandleRequest(rejoiningSeat, TransferRequest{Kind: TransferSurvivingState}, test.hasQuorum, 0)
				require.NoError(t, f.ReceiveResponse(i, response, 0))
			}
			id, holders := f.FindSurvivingState(peers)
			require.Equal(t, !test.hasQuorum, holders == peers)
			if id.Index += test.indexOffset; test.hasOrder {
				require.Equal(t, test.expected == Complete, f.AdoptSurvivingState(&topology.Recovery{State: id, AllowsUnsigned: true}, 0))
			}
			require.Equal(t, test.expected, f.runAttempt())
		})
	}
}
