package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// moveRoot returns a term's first version, which continues kept and supersedes conflicting.
func moveRoot(t *testing.T, kept, conflicting *Signed, change func(*Topology), names ...string) *Signed {
	review := proposeChange(t, kept, func(next *Topology) {
		next.StartTerm(0, conflicting)
		change(next)
	})
	approvals := collectApprovals(t, review, names...)
	signed, err := review.Complete(approvals)
	require.NoError(t, err)
	signed, err = signed.AddConsents(approvals, conflicting)
	require.NoError(t, err)
	return signed
}

// A handover has reached one group, and a move of the root without it the other.
func buildSplitFleet(t *testing.T) (handedOver, conflicting *Signed) {
	base := buildMigrated(t)
	return applyChange(t, base, setOperators("x", "y", "z"), "a", "b", "x", "y"), moveRoot(t, base, base, addCredential, "a", "b")
}

func TestSomeOrderUnitesAHandoverAndAConflictingBody(t *testing.T) {
	handedOver, conflicting := buildSplitFleet(t)
	for name, test := range map[string]struct {
		order    *Signed
		isUnited bool
	}{
		"the new operators alone":    {moveRoot(t, handedOver, conflicting, func(*Topology) {}, "x", "y"), false},
		"one former operator too":    {moveRoot(t, handedOver, conflicting, func(*Topology) {}, "a", "x", "y"), false},
		"the former operators alone": {moveRoot(t, conflicting, handedOver, func(*Topology) {}, "a", "b"), false},
		"both quorums":               {moveRoot(t, handedOver, conflicting, func(*Topology) {}, "a", "b", "x", "y"), true},
	} {
		_, handoverErr := handedOver.Merge(test.order)
		_, conflictingErr := conflicting.Merge(test.order)
		require.True(t, handoverErr == nil || conflictingErr == nil, name)
		require.Equal(t, test.isUnited, handoverErr == nil && conflictingErr == nil, name)
	}
}

func TestConsentHoldsForOneVersionOfItsOperators(t *testing.T) {
	handedOver, conflicting := buildSplitFleet(t)
	united := moveRoot(t, handedOver, conflicting, func(*Topology) {}, "a", "b", "x", "y")
	require.NoError(t, revokeCredential(t, united, "client", "x").CheckSuccessorOf(conflicting), "a revocation keeps the consent")
	require.Error(t, united.CheckAuthority(applyChange(t, conflicting, func(*Topology) {}, "a", "b").Authority), "a later order voids the consent")

	other := moveRoot(t, handedOver, conflicting, addCredential, "x", "y").envelope
	for _, consents := range [][]byte{united.envelope.Consents, []byte("7")} {
		other.Consents = consents
		signed, err := other.encodeAndParse(united.rootKey)
		require.NoError(t, err)
		require.Error(t, signed.CheckAuthority(conflicting.Authority))
	}
}
