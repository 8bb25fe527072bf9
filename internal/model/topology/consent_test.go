package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// moveRoot returns a term's first version, which continues kept and supersedes rival.
func moveRoot(t *testing.T, kept, rival *Signed, change func(*Topology), names ...string) *Signed {
	review := proposeChange(t, kept, func(next *Topology) {
		next.StartTerm(0, rival)
		change(next)
	})
	approvals := collectApprovals(t, review, names...)
	signed, err := review.Complete(approvals)
	require.NoError(t, err)
	signed, err = signed.AddConsents(approvals, rival)
	require.NoError(t, err)
	return signed
}

// A handover has reached one group, and a move of the root without it the other.
func buildSplitFleet(t *testing.T) (handedOver, rival *Signed) {
	base := buildMigrated(t)
	return applyChange(t, base, setOperators("x", "y", "z"), "a", "b", "x", "y"), moveRoot(t, base, base, addCredential, "a", "b")
}

func TestSomeOrderUnitesAHandoverAndItsRival(t *testing.T) {
	handedOver, rival := buildSplitFleet(t)
	for name, test := range map[string]struct {
		order    *Signed
		isUnited bool
	}{
		"the new operators alone":    {moveRoot(t, handedOver, rival, func(*Topology) {}, "x", "y"), false},
		"one former operator too":    {moveRoot(t, handedOver, rival, func(*Topology) {}, "a", "x", "y"), false},
		"the former operators alone": {moveRoot(t, rival, handedOver, func(*Topology) {}, "a", "b"), false},
		"both quorums":               {moveRoot(t, handedOver, rival, func(*Topology) {}, "a", "b", "x", "y"), true},
	} {
		_, handoverErr := handedOver.Merge(test.order)
		_, rivalErr := rival.Merge(test.order)
		require.True(t, handoverErr == nil || rivalErr == nil, name)
		require.Equal(t, test.isUnited, handoverErr == nil && rivalErr == nil, name)
	}
}

func TestConsentHoldsForOneVersionOfItsOperators(t *testing.T) {
	handedOver, rival := buildSplitFleet(t)
	united := moveRoot(t, handedOver, rival, func(*Topology) {}, "a", "b", "x", "y")
	require.NoError(t, revokeCredential(t, united, "client", "x").CheckSuccessorOf(rival), "a revocation keeps the consent")
	require.Error(t, united.CheckAuthority(applyChange(t, rival, func(*Topology) {}, "a", "b").Authority), "a later order voids the consent")

	other := moveRoot(t, handedOver, rival, addCredential, "x", "y").envelope
	for _, consents := range [][]byte{united.envelope.Consents, []byte("7")} {
		other.Consents = consents
		signed, err := other.encodeAndParse(united.rootKey)
		require.NoError(t, err)
		require.Error(t, signed.CheckAuthority(rival.Authority))
	}
}
