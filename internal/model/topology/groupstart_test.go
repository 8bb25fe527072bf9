package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestLaterOrderSkipsAnUnstartedGroupAfterAnUndoneOrderForItsMember(t *testing.T) {
	draft := &Topology{Groups: []Group{{Generation: 1}, {Generation: 2, RecordsStart: true}}}
	member, receipts := draft.GetMember(seat.Count), slices.Repeat([]Receipt{{IsLogged: true, GroupStarts: "\x00\x00"}}, seat.Threshold)
	member.Lost = true
	require.False(t, draft.IsUnstarted(1, receipts))
	member.Lost, member.ReadmitSerial = false, 1
	require.True(t, draft.IsUnstarted(1, receipts))
	member.Replacement = Replacement{Serial: 1, IsWithdrawn: true}
	require.True(t, draft.IsUnstarted(1, receipts))
}
