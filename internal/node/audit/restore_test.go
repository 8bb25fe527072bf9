package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
)

func TestRestoredKeyHasItsOwnEvent(t *testing.T) {
	lines := appendKeyLines(nil, 1, groupstate.KeyChange{IsRestored: true, Keys: testChanges[0].Keys})
	require.Len(t, lines, 1)
	require.Equal(t, "restore_key", lines[0].(*keyLine).Event)
}
