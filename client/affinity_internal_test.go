package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestConcurrentCreationsLeaveAMemberThatIsFullOldOrFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a affinities
		startCall := func() *routing.Call[routing.Vote[keyReport]] {
			call := &routing.Call[routing.Vote[keyReport]]{Send: func(context.Context, *routing.Node) (vote routing.Vote[keyReport], err error) {
				return vote, errors.New("scripted")
			}}
			t.Cleanup(a.preferMember(call))
			return call
		}
		first := startCall()
		for range maxAffinityCount - 1 {
			require.Equal(t, first.Preferred, startCall().Preferred)
		}
		second := startCall()
		require.NotEqual(t, first.Preferred, second.Preferred)
		time.Sleep(maxAffinityAge)
		third := startCall()
		require.NotEqual(t, second.Preferred, third.Preferred)
		for member := range seat.Full.All() {
			if third.Preferred.Has(member) {
				_, err := third.Send(t.Context(), &routing.Node{Number: int(member)})
				require.Error(t, err)
			}
		}
		require.NotEqual(t, third.Preferred, startCall().Preferred)
	})
}
