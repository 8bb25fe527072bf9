package format4_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func (f *fixture) buildKeyOrigin(index seat.Index, originIndex uint64) format4.Command {
	origin := &format4.KeyOrigin{Seat: index, Index: originIndex}
	origin.Signature = f.Members[index].SignAsMember(origin.ComputeDigest(f.State.Scope))
	return format4.Command{KeyOrigin: origin}
}

func (f *fixture) requestRefresh() uint64 {
	f.requireCommands(f.buildRequest(auth.Request{Operation: auth.RefreshKey, KeyID: f.keyID}))
	return f.State.Index
}

func TestSeatHealsInARecordThatFollowsItsKeyOrigin(t *testing.T) {
	f := newFixture(t, testScope)
	requestIndex := f.requestRefresh()
	replacedKeyOrigin := f.buildKeyOrigin(0, requestIndex)
	f.rotateKey(0)
	f.rotateKey(6)
	require.Error(t, f.requireNoEffect(nil, replacedKeyOrigin))
	require.Error(t, f.requireNoEffect(nil, f.buildKeyOrigin(0, requestIndex+1)), "an index after the last request")

	earlierRecord := f.RequireRecord(f.State.GetSubject(0), quorum)
	f.requireCommands(f.buildKeyOrigin(0, requestIndex), f.buildKeyOrigin(6, requestIndex))
	require.Error(t, f.requireNoEffect(earlierRecord), "a record with earlier offers")
	f.CommitRecord(f.RequireRecord(f.State.GetSubject(0), quorum))
	require.Equal(t, [seat.Count]uint64{requestIndex}, f.cloneState(t).Shards[0].HealedIndexes, "seat 6 was absent")

	require.Error(t, f.requireNoEffect(nil, f.buildKeyOrigin(0, f.requestRefresh())), "a second origin of one member key")
	require.True(t, f.cloneState(t).NeedsNewMemberKey(0))
}

func TestRecentMemberKeyProvesAConflictAfterManyRotations(t *testing.T) {
	f := newFixture(t, testScope)
	var keys []ed25519.PrivateKey
	for range 2100 {
		keys = append(keys, f.Members[0].Key)
		f.rotateKey(0)
	}
	for _, rotationIndex := range []int{0, 504, 1023, 1076, 2099} {
		f.Members[0].Key = keys[rotationIndex]
		fence := f.buildFence(0, f.State.Roster.Keys[0])
		require.NoError(t, f.State.CheckCommand(&fence), "the key that rotation %d replaced", rotationIndex)
	}
	require.Len(t, f.State.Seats[0].RetiredKeys, 2048)
}
