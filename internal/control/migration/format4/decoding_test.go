package format4_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
)

// A corrupt leader of an earlier release could add such a key to an entry that the members then applied.
func TestRequestKeyOfALaterFormatIsIgnored(t *testing.T) {
	const stepOptionsKey, lastRequestKey, lastOptionKey = 43, 43, 7
	decodeRequest := func(request map[int]any) error {
		_, err := format4.DecodeEntry(codec.Marshal(map[int]any{1: 4, 3: []map[int]any{{3: request}}}))
		return err
	}
	for key := range 1000 {
		if key > lastRequestKey {
			require.NoError(t, decodeRequest(map[int]any{key: 1.5}), "request key %d", key)
		}
		if key > lastOptionKey {
			require.NoError(t, decodeRequest(map[int]any{stepOptionsKey: map[int]any{key: 1.5}}), "option key %d", key)
		}
	}
	require.Error(t, decodeRequest(map[int]any{lastRequestKey: 1.5}))
	require.Error(t, decodeRequest(map[int]any{stepOptionsKey: map[int]any{lastOptionKey: 1.5}}))
}
