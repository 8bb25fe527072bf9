package refresh

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

func TestImportGetsAShardDuringABulkCreation(t *testing.T) {
	// countImportShards generates 8 shards while a reservation waits. A bulk creation uses up each of the others at once.
	countImportShards := func(exhaustedCurve curve.ID) (count int) {
		s, view := NewScheduler(0, 0), newView()
		s.ExhaustedCurve, s.ImportCurve = exhaustedCurve, curve.Ed25519
		for range 8 {
			subject, isDue := s.chooseKeygen(view)
			require.True(t, isDue)
			shard := &groupstate.Shard{Curve: curve.Ed25519, SlotCount: view.Settings.ShardSize, Epoch: 1}
			if subject.IsForImports() {
				shard.Imports, count = &groupstate.ImportSlots{}, count+1
			}
			view.State.Shards = append(view.State.Shards, shard)
		}
		return count
	}
	require.Positive(t, countImportShards(0))
	require.Equal(t, 4, countImportShards(curve.Ed25519))
}
