package requests

import (
	"testing"

	"github.com/stretchr/testify/require"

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
				tracker.Submit(view, &auth.Request{Operation: operation}, func(reply Reply) { refusal = reply.Err })
			}
			require.Equal(t, apierror.Overloaded, apierror.GetCode(refusal))
			require.Equal(t, MaxPendingCount, acceptedCount, "%v in the sequence %v", operation, operations)
		}
	}
}
