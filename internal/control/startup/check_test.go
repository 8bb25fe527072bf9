package startup

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	testBootID      = 77
	testTag         = 12
	testPreviousTag = 11
)

type fakeStore struct {
	certifiedIndex, lastIndex uint64
	observer                  func(uint64) error
	err                       error
	rows                      [seat.Count][]byte
}

func (s *fakeStore) PutRow(_ grouplog.Table, number uint64, value []byte) { s.rows[number] = value }

func (s *fakeStore) LoadRow(_ grouplog.Table, number uint64, target any) bool {
	return s.rows[number] != nil && codec.Unmarshal(s.rows[number], target) == nil
}

func (s *fakeStore) GetCertifiedIndex() uint64               { return s.certifiedIndex }
func (s *fakeStore) GetLastIndex() uint64                    { return s.lastIndex }
func (s *fakeStore) GetTags() (last, previous uint64)        { return testTag, testPreviousTag }
func (s *fakeStore) ObserveTags(observer func(uint64) error) { s.observer = observer }
func (s *fakeStore) Sync() error                             { return s.err }
func (s *fakeStore) RecordError(error)                       {}

// checkFixture is the check of seat 0, whose log is certified through index 5.
type checkFixture struct {
	*Check
	store   *fakeStore
	witness *MemoryWitness
	roster  roster.Roster
	proofs  []Proof
}

func newCheckFixture(witnessedTag uint64) *checkFixture {
	f := &checkFixture{store: &fakeStore{certifiedIndex: 5, lastIndex: 5}, witness: &MemoryWitness{tag: witnessedTag}}
	for i := range seat.Full.All() {
		f.roster.Keys[i] = newKeys(i).ListKeys()[0]
	}
	f.restartCheck(newKeys(0))
	return f
}

func (f *checkFixture) restartCheck(keys MemberKeys) {
	getRoster, getReachable := func() *roster.Roster { return &f.roster }, func() seat.Set { return seat.Full }
	f.Check = NewCheck(Config{BootID: testBootID, Store: f.store, Witness: f.witness, Keys: keys, GetRoster: getRoster, GetReachable: getReachable, StartVoting: func(proof Proof, tails []grouplog.Tail) {
		f.proofs = append(f.proofs, proof)
		for _, tail := range tails {
			f.store.lastIndex = max(f.store.lastIndex, tail.Certified.Index+uint64(len(tail.Entries)))
		}
	}})
}

// receiveAnswers answers the present query.
func (f *checkFixture) receiveAnswers(peers seat.Set, answer Answer, now time.Duration) {
	answer.StartNumber = f.GetQuery().Start.Number
	for peer := range peers.All() {
		f.ReceiveAnswer(peer, &answer, now)
	}
}

func TestWitnessProvesOnlyTheStateThatItNames(t *testing.T) {
	for name, test := range map[string]struct {
		witnessedTag, expectedTag uint64
		isProven, isRolledBack    bool
	}{
		"no witness":                       {},
		"last sync":                        {witnessedTag: testTag, expectedTag: testTag, isProven: true},
		"crash before the witness's write": {witnessedTag: testPreviousTag, expectedTag: testTag, isProven: true},
		"another copy ran last":            {witnessedTag: 99, expectedTag: 99, isRolledBack: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCheckFixture(test.witnessedTag)
			f.receiveAnswers(seat.NewSet(1, 2, 3), Answer{BootID: testBootID, IsComplete: true}, 0)
			require.Equal(t, test.isProven, f.Advance(0, 0, 0) == 0)
			require.Equal(t, test.isProven, f.IsProven())
			require.Equal(t, test.isProven, f.store.observer != nil)
			require.Equal(t, test.isRolledBack, f.IsRolledBack())
			require.Equal(t, test.expectedTag, f.witness.tag)
			f.Close()
			require.Nil(t, f.store.observer)
		})
	}
}

func TestAnswersProveAMember(t *testing.T) {
	complete, unproven := Answer{BootID: testBootID, IsComplete: true}, Answer{BootID: testBootID}
	longerLog := Answer{BootID: testBootID, IsComplete: true, Tail: grouplog.Tail{Certified: grouplog.Anchor{Index: 6}}}
	for name, test := range map[string]struct {
		answers              map[seat.Set]Answer
		now                  time.Duration
		abandoned, postponed seat.Set
		expected             []Proof
	}{
		"4 complete":                     {answers: map[seat.Set]Answer{fourPeers: complete}, now: time.Hour, expected: []Proof{ProofPeers}},
		"3 complete":                     {answers: map[seat.Set]Answer{seat.NewSet(1, 2, 3): complete}},
		"3 complete and 2 unproven":      {answers: map[seat.Set]Answer{seat.NewSet(1, 2, 3): complete, seat.NewSet(4, 5): unproven}},
		"all unproven":                   {answers: map[seat.Set]Answer{seat.Full.Without(0): unproven}, expected: []Proof{ProofPeers}},
		"all unproven, long ago":         {answers: map[seat.Set]Answer{seat.Full.Without(0): unproven}, now: answerLifetime},
		"answers to an earlier start":    {answers: map[seat.Set]Answer{fourPeers: {BootID: testBootID - 1, IsComplete: true}}},
		"a certified log not yet copied": {answers: map[seat.Set]Answer{seat.NewSet(1, 2, 3): complete, seat.NewSet(4): longerLog}},
		"all silent peers abandoned":     {answers: map[seat.Set]Answer{seat.NewSet(1, 2, 3): complete}, abandoned: seat.NewSet(4, 5, 6), expected: []Proof{ProofAbandonment}},
		"2 of 3 silent peers abandoned":  {answers: map[seat.Set]Answer{seat.NewSet(1, 2, 3): complete}, abandoned: seat.NewSet(4, 5)},
		"4 peers abandoned":              {answers: map[seat.Set]Answer{seat.NewSet(1, 2): complete}, abandoned: seat.NewSet(3, 4, 5, 6)},
		"all unproven, one postponed":    {answers: map[seat.Set]Answer{seat.Full.Without(0): unproven}, postponed: seat.NewSet(1)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCheckFixture(0)
			for peers, answer := range test.answers {
				f.receiveAnswers(peers, answer, 0)
			}
			queried := f.Advance(test.now, test.abandoned, test.postponed)
			require.Empty(t, f.proofs)
			require.Equal(t, test.expected != nil, LoadStarts(f.store)[0].Number == 1)
			if test.expected != nil {
				for peers, answer := range test.answers {
					f.receiveAnswers(peers, answer, test.now)
				}
				queried = f.Advance(test.now, test.abandoned, test.postponed)
			}
			require.Zero(t, f.Advance(test.now, test.abandoned, test.postponed), "a second query within queryInterval")
			require.Equal(t, test.expected, f.proofs)
			require.Equal(t, test.expected != nil, f.IsProven())
			require.Equal(t, f.IsProven(), queried == 0)
			require.Equal(t, f.IsProven(), f.witness.tag == testTag)
		})
	}
}

func TestAdoptedEntriesDelayTheProofUntilTheyAreCertifiedOrReplaced(t *testing.T) {
	for _, decidedIndex := range []uint64{6, 7} {
		f := newCheckFixture(99)
		tail := grouplog.Tail{Certified: grouplog.Anchor{Index: 5}, Entries: make([]grouplog.Entry, 2)}
		for range 2 {
			f.receiveAnswers(seat.NewSet(1, 2, 3, 4), Answer{BootID: testBootID, IsComplete: true, Tail: tail}, 0)
			f.Advance(0, 0, 0)
		}
		require.True(t, f.IsComplete())
		require.False(t, f.IsProven())
		require.Zero(t, f.witness.tag)

		f.store.certifiedIndex, f.store.lastIndex, f.store.err = decidedIndex, decidedIndex, syscall.EIO
		f.Advance(0, 0, 0)
		require.False(t, f.IsProven())
		f.store.err = nil
		f.Advance(0, 0, 0)
		require.True(t, f.IsProven())
	}
}
