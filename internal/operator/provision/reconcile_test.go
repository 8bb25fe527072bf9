package provision

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// signAsFirstRelease returns the next version without the fields that release 51e2c67 drops.
func signAsFirstRelease(t *testing.T, operator *Operator, change func(*topology.Topology)) *topology.Signed {
	next := operator.Topology.DraftSuccessor()
	next.SchemaVersion, next.StatusKey, next.Ancestors = 0, [32]byte{}, nil
	for i := range next.Groups {
		next.Groups[i].Generation = 0
	}
	change(next)
	key, err := operator.loadSingleKey()
	require.NoError(t, err)
	signed, err := topology.Sign(next, key)
	require.NoError(t, err)
	require.NoError(t, operator.adoptTopology(signed))
	return signed
}

func requireAcceptedBy(t *testing.T, next *topology.Signed, holders ...*topology.Signed) {
	for _, held := range holders {
		merged, err := held.MergeSuccessor(next)
		require.NoError(t, err)
		require.Equal(t, next.ID, merged.ID)
		require.NoError(t, next.CheckContinuity(held.Topology))
	}
}

func TestReconcileKeepsTheHomeGroupsBesideAnUnpushedGroup(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	pushed := signAsFirstRelease(t, operator, func(*topology.Topology) {})
	unpushed := signAsFirstRelease(t, operator, func(next *topology.Topology) { next.Groups = append(next.Groups, next.Groups[0]) })
	held := append(slices.Repeat([]*topology.Signed{pushed}, seat.Count), slices.Repeat([]*topology.Signed{unpushed}, seat.Count)...)
	isProven := make([]bool, len(held))
	for provenCount := range seat.Threshold + 1 {
		copy(isProven, slices.Repeat([]bool{true}, provenCount))
		isOwnDiscarded, err := operator.Reconcile(held, isProven)
		require.NoError(t, err)
		require.False(t, isOwnDiscarded)
		require.Equal(t, provenCount == seat.Threshold, operator.Topology.CountHomeGroups() == 1, "%d proven members", provenCount)
	}
	require.Len(t, operator.Topology.Groups, 2)
	requireAcceptedBy(t, operator.Topology, pushed, unpushed)
}

func TestManifestOfTheReleasesIsReadAndSavedInTheNextFormat(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	operator.Manifest.Format = formatVersion
	require.NoError(t, writeJSON(operator.GetManifestPath(), operator.Manifest, publicMode))
	require.NoError(t, operator.loadFiles())
	require.NoError(t, operator.UpdateSettings(topology.Settings{SpareShards: 3}))
	require.Equal(t, manifestFormat, loadSavedManifest(t, operator).Format)
}

func signSuccessor(t *testing.T, operator *Operator, base *topology.Signed, change func(*topology.Topology)) *topology.Signed {
	next := base.DraftSuccessor()
	change(next)
	key, err := operator.loadSingleKey()
	require.NoError(t, err)
	signed, err := topology.Sign(next, key)
	require.NoError(t, err)
	return signed
}

func TestReconcileKeepsAnOrderConfirmedWithoutAnAddedGroup(t *testing.T) {
	addGroup := func(next *topology.Topology) {
		group := next.Groups[0]
		group.Generation, group.RecordsStart = next.GetNextGeneration(), true
		next.Groups = append(next.Groups, group)
	}
	for name, isEnrolled := range map[string]bool{"skipped group": true, "unknown group": false} {
		t.Run(name, func(t *testing.T) {
			operator, _ := createEnrolledCluster(t)
			base, ownChange := operator.Topology, addGroup
			if isEnrolled {
				base, ownChange = signSuccessor(t, operator, base, addGroup), func(next *topology.Topology) { next.Settings.SpareShards = 3 }
			}
			confirmed := signSuccessor(t, operator, base, func(next *topology.Topology) { next.RemoveCredentials(AdminCredentialID) })
			own := signSuccessor(t, operator, base, ownChange)
			require.NoError(t, operator.adoptTopology(own))
			held := append(slices.Repeat([]*topology.Signed{confirmed}, seat.Count), slices.Repeat([]*topology.Signed{own}, seat.Count)...)
			isProven := slices.Repeat([]bool{true}, len(held))

			clear(isProven[:seat.Threshold])
			_, err := operator.Reconcile(held, isProven)
			require.ErrorIs(t, err, ErrUndecidedConflict)

			isProven[0] = true
			isOwnDiscarded, err := operator.Reconcile(held, isProven)
			require.NoError(t, err)
			require.True(t, isOwnDiscarded)
			require.Nil(t, operator.Topology.FindCredential(AdminCredentialID))
			require.Len(t, operator.Topology.Groups, 2)
			requireAcceptedBy(t, operator.Topology, confirmed, own)
		})
	}
}
