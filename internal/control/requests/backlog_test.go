package requests

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// A single node passes the barrier for each read and after each change, so a refusal there would fail an applied change.
func TestReadsAndChangesHaveSeparateLimits(t *testing.T) {
	for _, operations := range [][]auth.Operation{{auth.RefreshKey, auth.ListKeys}, {auth.ListKeys, auth.RefreshKey}} {
		var tracker Tracker
		view := newView(t)
		for _, operation := range operations {
			var refusal error
			acceptedCount := -1
			for ; refusal == nil; acceptedCount++ {
				tracker.Submit(t.Context(), view, &auth.Request{Operation: operation}, func(reply Reply) { refusal = reply.Err })
			}
			require.Equal(t, apierror.Overloaded, apierror.GetCode(refusal))
			require.Equal(t, MaxPendingCount, acceptedCount, "%v in the sequence %v", operation, operations)
		}
	}
}

// Each creation needs a whole shard, so the backlog holds 3.
func TestAbandonedRequestsAreNotResentAndLeaveTheBacklog(t *testing.T) {
	var tracker Tracker
	view, sentCount := newView(t), 0
	view.SendCommand = func(*groupstate.Command) { sentCount++ }
	isAdmitted := func(ctx context.Context, number int) bool {
		var refusal error
		tracker.Submit(ctx, view, newCreation(number, shardSize), func(reply Reply) { refusal = reply.Err })
		return refusal == nil
	}
	ctx, leave := context.WithCancel(t.Context())
	for number := range 3 {
		require.True(t, isAdmitted(ctx, number))
	}
	tracker.Advance(view)
	require.Equal(t, 3, sentCount)
	leave()
	view.Now = QueueTimeout - deadline.ResendInterval
	tracker.Advance(view)
	require.Equal(t, 3, sentCount)
	require.False(t, isAdmitted(t.Context(), 3), "the leader may still propose the 3")

	require.True(t, isAdmitted(t.Context(), 0), "a repetition")
	view.Now = QueueTimeout
	tracker.Advance(view)
	require.True(t, isAdmitted(t.Context(), 3))
	require.True(t, isAdmitted(t.Context(), 4))
	require.False(t, isAdmitted(t.Context(), 5), "the repetition counts")
}
