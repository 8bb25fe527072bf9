package volepool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// These tests have 4 or 5 members, which use OT by themselves. The others are about OT's own messages, or run with each source.
func TestSessionFaultsWithHelpersAndWithBothSources(t *testing.T) {
	for _, source := range []string{signingtest.SourceHelpers, signingtest.SourceBoth} {
		signingtest.RunWithSource(t, source,
			TestECDSAEachAlteredFieldOfStartAndOffer, TestECDSACoordinatorCannotReuseOrMixTicketsAndTokens, TestECDSATicketsAndTokensServeOnce,
			TestECDSAStolenTicketsAndTokensDoNotSignAfterARefresh, TestECDSAForgedTokenSpendsNoVOLE, TestECDSASignsWhileOneConnectionLags,
			TestECDSAReleasesNoPartialForDifferentRequests, TestECDSAMissingAcceptanceIsHedgedEarly, TestECDSAClientSignsWhileTheEpochsOfMembersDiffer,
			requireNoHonestMemberIsBlamedForAnAlteredField,
		)
	}
}

func TestErasureWithEachSource(t *testing.T) {
	for _, source := range []string{signingtest.SourceOT, signingtest.SourceBoth} {
		signingtest.RunWithSource(t, source, requireRefreshEndsEarlierExchanges, TestRule2UnfinishedBatchIsErasedWithoutFurtherMessages)
	}
}

// requireRefreshEndsEarlierExchanges reads from the openings, and not from the pools, which setups have served the shard.
func requireRefreshEndsEarlierExchanges(t *testing.T) {
	g, isNamed := newECDSAGroup(t, 1, seat.Full), map[uint64]bool{}
	g.Intercept = func(e *signingtest.Envelope) bool {
		if id, isFound := readNamedVOLE(e); isFound {
			isNamed[id.Exchange] = true
		}
		return true
	}
	g.AdvanceTime(time.Second)
	g.RequireECDSA(0)
	setups := listSetups(g, seat.Full, seat.Full)
	served := slices.DeleteFunc(slices.Clone(setups), func(setup testSetup) bool { return !isNamed[setup.ID] })
	require.NotEmpty(t, served)
	require.Less(t, len(served), len(setups))
	g.RefreshShard(keyid.ECDSA, seat.Full)
	requireErased(t, served)

	clear(isNamed)
	for coordinator := range seat.Full.All() {
		g.RequireECDSA(coordinator)
	}
	for _, setup := range setups {
		require.False(t, isNamed[setup.ID], "a setup from before the refresh serves the new epoch")
	}
}

func TestNetworkSelectsTheSources(t *testing.T) {
	for name, expected := range map[string][]int{signingtest.SourceHelpers: {12, 0}, signingtest.SourceBoth: {6, 6}, signingtest.SourceOT: {0, 12}} {
		signingtest.RunWithSource(t, name, func(t *testing.T) {
			for _, members := range []seat.Set{signingtest.FirstSigners, seat.Full} {
				g := newECDSAGroup(t, 1, members)
				g.RequireECDSA(0)
				require.Equal(t, expected, []int{countUses(g, sourceHelpers), countUses(g, sourceOT)})
			}
		})
	}
}

// requireNoHonestMemberIsBlamedForAnAlteredField is TestECDSAEachAlteredSessionField without its assertions on OT setups.
func requireNoHonestMemberIsBlamedForAnAlteredField(t *testing.T) {
	for _, a := range listSessionAlterations() {
		g, alteredCount := newECDSAGroup(t, 1, signingtest.FirstSigners.With(4)), 0
		watchSecretReuse(g)
		watchReuse := g.Intercept
		g.Intercept = func(e *signingtest.Envelope) bool {
			if watchReuse(e); a.alterMessage(e) {
				alteredCount++
			}
			return true
		}
		preferSigners(g)
		signers := g.RequireECDSA(targetSeat).Signers
		require.Positive(t, alteredCount, a.name)
		require.Positive(t, countUses(g, sourceHelpers), a.name)
		// Round 1 exists only without tickets, which the retry may have.
		require.False(t, signers.Has(corruptSeat) && (a.kind == wire.KindReply || a.firstByte == wire.RoundOpening) && signers.Has(targetSeat), a.name)
		for honest := range seat.Full.Without(corruptSeat).All() {
			require.Zero(t, g.Services[targetSeat].Coordinator.Counters.Faults[honest].Load(), a.name)
		}
		requireECDSAIdle(g)
	}
}
