package startup

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// successorKey is the number of a key that no roster has before a rotation. Key i is that of seat i.
const successorKey = seat.Count

var threePeers, fourPeers = seat.NewSet(1, 2, 3), seat.NewSet(1, 2, 3, 4)

type fakeKeys []ed25519.PrivateKey

func newKeys(numbers ...seat.Index) (keys fakeKeys) {
	for _, number := range numbers {
		keys = append(keys, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(number)}, ed25519.SeedSize)))
	}
	return keys
}

func (k fakeKeys) ListKeys() (keys []roster.Key) {
	for _, key := range k {
		keys = append(keys, roster.GetPublicKey(key))
	}
	return keys
}

func (k fakeKeys) SignDigest(key roster.Key, digest [32]byte) []byte {
	for _, privateKey := range k {
		if roster.GetPublicKey(privateKey) == key {
			return ed25519.Sign(privateKey, digest[:])
		}
	}
	return nil
}

func newStart(index seat.Index, number uint64, keyNumbers ...seat.Index) Start {
	keys := newKeys(keyNumbers...)
	return signStart(roster.Scope{}, index, keys, []Start{{Number: number - 1, Keys: [2]roster.Key{keys.ListKeys()[0]}}})
}

func newCompleteAnswer(starts Starts) Answer {
	return Answer{BootID: testBootID, IsComplete: true, Starts: starts}
}

func TestOnlyALaterStartOfAHeldKeyOutdatesTheWitness(t *testing.T) {
	inflated := newStart(0, 5, 0)
	inflated.Number++
	for name, test := range map[string]struct {
		start      Start
		isOutdated bool
	}{
		"none":                         {},
		"earlier":                      {start: newStart(0, 4, 0)},
		"its own":                      {start: newStart(0, 5, 0)},
		"later":                        {start: newStart(0, 6, 0), isOutdated: true},
		"first of the pending key":     {start: newStart(0, 1, successorKey), isOutdated: true},
		"later, of a key that is gone": {start: newStart(0, 6, successorKey+1)},
		"signed for another seat":      {start: newStart(1, 6, 0)},
		"inflated by the peer":         {start: inflated},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCheckFixture(testTag)
			f.storeStart(0, newStart(0, 5, 0))
			f.restartCheck(newKeys(0, successorKey))
			f.receiveAnswers(threePeers, newCompleteAnswer(Starts{}), 0)
			f.receiveAnswers(seat.NewSet(6), Answer{BootID: testBootID, Starts: Starts{0: test.start}}, 0)
			f.Advance(0, 0, 0)
			require.Equal(t, test.isOutdated, f.IsRolledBack())
			require.Equal(t, test.isOutdated, !f.IsProven())
			require.Equal(t, test.isOutdated, f.proofs == nil)
			require.Equal(t, test.isOutdated, f.witness.tag == 0 && f.store.observer == nil)
			require.True(t, f.HadWitness())
		})
	}
}

func TestWitnessedMemberVotesAfterThreeCompleteAnswers(t *testing.T) {
	f := newCheckFixture(testTag)
	f.receiveAnswers(seat.NewSet(1, 2), newCompleteAnswer(Starts{}), 0)
	f.receiveAnswers(seat.NewSet(3), newCompleteAnswer(Starts{}), 0)
	// Seat 3 is an original whose copy seat 4 has answered.
	f.receiveAnswers(seat.NewSet(4, 5), Answer{BootID: testBootID, Starts: Starts{3: newStart(3, 1, 3)}}, 0)
	require.Equal(t, seat.NewSet(3, 4, 5, 6), f.Advance(0, 0, 0))
	require.True(t, f.IsProven())
	require.Empty(t, f.proofs)

	f.receiveAnswers(seat.NewSet(6), newCompleteAnswer(Starts{}), 0)
	f.Advance(0, 0, 0)
	require.Equal(t, []Proof{ProofWitness}, f.proofs)
}

func TestMemberVotesOnlyAfterFourPeersHoldItsLatestStartTogether(t *testing.T) {
	f := newCheckFixture(0)
	answer := newCompleteAnswer(Starts{0: newStart(0, 8, 0)})
	requireStart := func(expected uint64) {
		t.Helper()
		f.Advance(0, 0, 0)
		require.Equal(t, newStart(0, expected, 0), f.GetQuery().Start)
		require.Equal(t, f.GetQuery().Start, LoadStarts(f.store)[0])
		require.Empty(t, f.proofs)
	}
	f.receiveAnswers(fourPeers, answer, 0)
	requireStart(9)

	// The member crashes between the rounds.
	f.restartCheck(newKeys(0))
	f.receiveAnswers(fourPeers, answer, 0)
	requireStart(10)

	// The answers to the first round are repeated.
	for peer := range fourPeers.All() {
		f.ReceiveAnswer(peer, &answer, 0)
	}
	requireStart(10)

	f.receiveAnswers(threePeers, answer, 0)
	f.receiveAnswers(seat.NewSet(5), newCompleteAnswer(Starts{0: newStart(0, 20, 0)}), 0)
	requireStart(21)

	f.receiveAnswers(threePeers, answer, 0)
	f.receiveAnswers(seat.NewSet(4), answer, answerLifetime)
	require.Equal(t, seat.NewSet(1, 2, 3, 5, 6), f.Advance(answerLifetime, 0, 0))
	require.Empty(t, f.proofs)
	f.receiveAnswers(threePeers, answer, answerLifetime)
	f.Advance(answerLifetime, 0, 0)
	require.Equal(t, []Proof{ProofPeers}, f.proofs)
}

func TestHighestStartNumberDoesNotBlockTheCheck(t *testing.T) {
	f := newCheckFixture(0)
	for range 2 {
		f.receiveAnswers(fourPeers, newCompleteAnswer(Starts{0: newStart(0, math.MaxUint64, 0)}), 0)
		f.Advance(0, 0, 0)
	}
	require.True(t, f.IsProven())
}

func TestPeerStoresTheLatestStartOfTheKeyInItsRoster(t *testing.T) {
	stored, halfSigned := newStart(1, 6, 1), newStart(1, 7, 1, successorKey)
	halfSigned.Signatures[1][0] ^= 1
	for name, test := range map[string]struct {
		start                Start
		hasRotated, isStored bool
	}{
		"later":                           {start: newStart(1, 7, 1), isStored: true},
		"later, during a rotation":        {start: newStart(1, 7, 1, successorKey), isStored: true},
		"earlier":                         {start: newStart(1, 5, 1)},
		"of a key that the roster lacks":  {start: newStart(1, 7, successorKey)},
		"one of two signatures is forged": {start: halfSigned},
		"first of the next key":           {start: newStart(1, 1, successorKey), hasRotated: true, isStored: true},
		"of the replaced key":             {start: newStart(1, 7, 1), hasRotated: true},
	} {
		for source, deliver := range map[string]func(*checkFixture){
			"query": func(f *checkFixture) { f.ReceiveQuery(1, &Query{Start: test.start}) },
			"answer": func(f *checkFixture) {
				f.receiveAnswers(seat.NewSet(2), newCompleteAnswer(Starts{1: test.start}), 0)
				f.Advance(0, 0, 0)
			},
		} {
			t.Run(name+"/"+source, func(t *testing.T) {
				f, expected := newCheckFixture(0), stored
				f.ReceiveQuery(1, &Query{Start: stored})
				if test.hasRotated {
					f.roster.Keys[1] = newKeys(successorKey).ListKeys()[0]
				}
				if deliver(f); test.isStored {
					expected = test.start
				}
				require.Equal(t, expected, LoadStarts(f.store)[1])
			})
		}
	}
}
