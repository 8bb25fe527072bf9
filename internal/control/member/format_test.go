package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

func TestStoreFormatFollowsTheFormatOfEntries(t *testing.T) {
	format, _ := codec.ReadFormat(groupstate.EncodeBarrier(roster.Signatures{}))
	require.Equal(t, grouplog.StoreFormat, format)
}
