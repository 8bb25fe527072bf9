package rejoin

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

const rejoiningSeat seat.Index = 6

type memoryCounter struct{ value uint64 }

func (c *memoryCounter) GetCounter() uint64 { return c.value }

func (c *memoryCounter) SetCounter(value uint64) error {
	c.value = value
	return nil
}

func openStore(t *testing.T) *grouplog.Store {
	rows, err := memkv.Open(memfs.New(1), "/log")
	require.NoError(t, err)
	store, err := grouplog.OpenStore(rows, &memoryCounter{}, [32]byte{})
	require.NoError(t, err)
	return store
}

// fixture connects an attempt to one server, which answers for every peer.
type fixture struct {
	*Attempt
	server Server
	keys   [seat.Count]ed25519.PrivateKey
	// The silent peers send no response, and the corrupt ones a modified snapshot.
	silent, corrupt seat.Set
}

func newFixture(t *testing.T) *fixture {
	f, members := &fixture{}, roster.Roster{}
	for i := range seat.Full.All() {
		f.keys[i] = exchangetest.DeriveKey("member", uint64(i))
		members.Keys[i] = roster.GetPublicKey(f.keys[i])
	}
	f.server = Server{Applier: &migration.Applier{State: groupstate.New(roster.Scope{}, members, roster.Key{})}, Store: openStore(t)}
	f.server.State.Index = 5
	f.server.Store.ResetLog(grouplog.Anchor{Index: 5, Term: 1})
	f.Attempt = StartAttempt(Config{Checkpoint: members, Store: openStore(t)}, nil, 0)
	return f
}

func (f *fixture) runAttempt() Progress {
	for now := time.Duration(0); ; now += 50 * time.Millisecond {
		f.config.SendRequest = func(to seat.Index, request *TransferRequest) {
			response := f.server.HandleRequest(rejoiningSeat, *request, true, now)
			if f.corrupt.Has(to) {
				response.Data = make([]byte, len(response.Data))
			}
			if !f.silent.Has(to) {
				_ = f.ReceiveResponse(to, response, now) // The result of the attempt shows an error.
			}
		}
		f.IsQueryDue(now)
		if progress := f.Advance(now); progress != Running {
			return progress
		}
	}
}

func TestAttemptNeedsFourSignaturesAndOneCorrectSource(t *testing.T) {
	quorum := seat.NewSet(0, 1, 2, 3)
	for name, test := range map[string]struct {
		offering, forged, silent, corrupt seat.Set
		hasOtherNonce                     bool
		expected                          Progress
	}{
		"4 offers":                       {offering: quorum, expected: Complete},
		"3 offers":                       {offering: quorum.Without(0), expected: TimedOut},
		"1 of 4 signatures is forged":    {offering: quorum, forged: seat.NewSet(2), expected: TimedOut},
		"1 of 5 signatures is forged":    {offering: quorum.With(4), forged: seat.NewSet(2), expected: Complete},
		"offers for an earlier attempt":  {offering: quorum, hasOtherNonce: true, expected: TimedOut},
		"3 sources are silent":           {offering: quorum, silent: quorum.Without(3), expected: Complete},
		"3 sources send a wrong state":   {offering: quorum, corrupt: quorum.Without(3), expected: Complete},
		"all sources send a wrong state": {offering: quorum, corrupt: quorum, expected: TimedOut},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.silent, f.corrupt = test.silent, test.corrupt
			if !test.hasOtherNonce {
				f.server.State.Seats[rejoiningSeat].RejoinNonce = f.Nonce
			}
			for i := range test.offering.All() {
				key := f.keys[i]
				if test.forged.Has(i) {
					key = f.keys[rejoiningSeat]
				}
				f.ReceiveOffer(i, f.server.MakeOffer(rejoiningSeat, func(digest [32]byte) []byte { return ed25519.Sign(key, digest[:]) }, 0))
			}
			require.Equal(t, test.expected, f.runAttempt())
			if test.expected == Complete {
				require.Equal(t, f.server.State.EncodeSnapshot(), f.config.Store.GetRow(grouplog.TableLocal, 0))
			} else {
				require.Zero(t, f.config.Store.GetCertifiedIndex())
			}
		})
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
				require.Equal(t, test.expected == Complete, f.AdoptSurvivingState(id, true, 0))
			}
			require.Equal(t, test.expected, f.runAttempt())
		})
	}
}

func TestSignedSnapshotOutlastsLaterUnsignedOnes(t *testing.T) {
	f := newFixture(t)
	expected := f.server.State.EncodeSnapshot()
	for i := range seat.Index(seat.Threshold) {
		vote := f.server.MakeVote(func(digest [32]byte) []byte { return ed25519.Sign(f.keys[i], digest[:]) })
		require.False(t, f.server.ReceiveVote(rejoiningSeat, vote), "the vote of another seat was counted")
		require.Equal(t, i == seat.Threshold-1, f.server.ReceiveVote(i, vote))
	}
	for _, later := range []string{"first", "second"} {
		StoreUnsignedSnapshot(f.server.Store, []byte(later))
		snapshot, err := VerifyStore(f.server.Store, roster.Scope{}, f.config.Checkpoint)
		require.NoError(t, err)
		require.Equal(t, expected, snapshot)
		require.EqualValues(t, later, f.server.Store.GetRow(grouplog.TableLocal, SnapshotRow))
	}
}
