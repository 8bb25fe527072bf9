package requests

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestBarrierCountsTheFirstAnswerOfEachPresentMachine(t *testing.T) {
	var barrier Barrier
	var point ReadPoint
	state, peers := &groupstate.State{Index: 10}, seat.NewSet(1, 2, 3)
	answerQuery := func(sequence, index uint64) {
		for i := range peers.All() {
			barrier.ReceiveAnswer(i, sequence, index, state)
		}
	}
	answerQuery(1, 0)
	require.False(t, barrier.IsPassed(&point, state, peers), "an answer preceded its query")
	answerQuery(barrier.StartQuery(0), 11)
	require.False(t, barrier.IsPassed(&point, state, peers))
	answerQuery(barrier.StartQuery(deadline.ResendInterval), 12)
	state.Index = 11
	require.True(t, barrier.IsPassed(&point, state, peers))
	require.False(t, barrier.IsPassed(&point, state, peers.Without(1)))

	state.Index, state.Roster.Serials[1] = 12, 1
	require.False(t, barrier.IsPassed(&point, state, peers), "the answer of a replaced machine counts")
	answerQuery(barrier.StartQuery(2*deadline.ResendInterval), 12)
	require.True(t, barrier.IsPassed(&point, state, peers))
}
