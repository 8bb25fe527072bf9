package grouplog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
)

// A store of format 5 may still replay its barrier from a snapshot of format 4.
func TestOnlyAStoreBeforeFormat5GetsAnUpgradeIndex(t *testing.T) {
	for format, expected := range map[int]uint64{4: 3, 5: 1, StoreFormat: 1} {
		disk, counter := memfs.New(1), &memoryCounter{}
		store := openStore(t, disk, counter)
		store.header.Format, store.header.UpgradeIndex = format, 1
		appendCertified(t, store, 3, 1)
		upgraded := openStore(t, disk, counter)
		require.Equal(t, expected, upgraded.GetUpgradeIndex(), "format %d", format)
		require.Equal(t, StoreFormat, upgraded.header.Format)
	}
}
