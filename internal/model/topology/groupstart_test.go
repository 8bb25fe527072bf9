package topology

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestOrderForAMemberOfAnUnstartedGroupDelaysNoOther(t *testing.T) {
	signed := &Signed{Topology: &Topology{Groups: []Group{{Generation: 1}, {Generation: 2, RecordsStart: true}}}}
	member, receipts := signed.GetMember(seat.Count), slices.Repeat([]Receipt{{IsLogged: true, GroupStarts: "\x00\x00"}}, seat.Threshold)
	member.Lost, member.Replacement = true, Replacement{Serial: 1}
	require.True(t, signed.IsUnstarted(1, receipts))
	require.False(t, signed.IsUnstarted(1, receipts[1:]))
	receipts[0].GroupStarts = "\x00\x01"
	require.False(t, signed.IsUnstarted(1, receipts))
}
