package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
)

func TestStoreFormatFollowsTheFormatOfEntries(t *testing.T) {
	format, _ := codec.ReadFormat(groupstate.EncodeEntry(nil, nil))
	require.Equal(t, grouplog.StoreFormat, format)
}
