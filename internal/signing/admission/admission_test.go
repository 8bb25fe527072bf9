package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestLedgerSharesTheWindow(t *testing.T) {
	now := time.Unix(1, 0)
	getFlow := func(credentialID string, client int, scheme keyid.Scheme) Flow {
		return Flow{Coordinator: uint64(seat.Count + client), CredentialID: credentialID, Scheme: scheme}
	}
	// computeCredits lets clientCount flows of another credential repeat their demand, and then the tested flow.
	computeCredits := func(tested Flow, demand, clientCount, otherDemand int) (credits, otherCredits int) {
		var ledger Ledger
		for range 3 {
			otherCredits = 0
			for client := range clientCount {
				otherCredits += ledger.GrantCredits(getFlow("other", client, keyid.Ed25519), otherDemand, now)
			}
			credits = ledger.GrantCredits(tested, demand, now)
		}
		return credits, otherCredits
	}
	schnorr, ecdsa := getFlow("wallet", 0, keyid.Ed25519), getFlow("wallet", 0, keyid.ECDSA)
	for name, test := range map[string]struct {
		flow                             Flow
		demand, clientCount, otherDemand int
		expected, expectedOther          int
	}{
		"idle group":               {schnorr, 1, 0, 0, WindowCost, 0},
		"idle group, ECDSA":        {ecdsa, 1000, 0, 0, WindowCost / ecdsaCost, 0},
		"idle group, member":       {Flow{Scheme: keyid.BIP340}, 1000, 0, 0, WindowCost / MemberCost, 0},
		"two heavy credentials":    {schnorr, 1000, 1, 1000, WindowCost / 2, WindowCost/2 + 1},
		"ECDSA beside a flood":     {ecdsa, 1000, 1, 1000, WindowCost / 2 / ecdsaCost, WindowCost},
		"beside one light flow":    {schnorr, 1000, 1, 1, WindowCost, WindowCost / 2},
		"beside 400 heavy clients": {schnorr, 1000, 400, 1000, WindowCost, 400},
	} {
		credits, otherCredits := computeCredits(test.flow, test.demand, test.clientCount, test.otherDemand)
		require.Equal(t, []int{test.expected, test.expectedOther}, []int{credits, otherCredits}, name)
	}
}

func TestLedgerForgetsFlowsThatHaveLeft(t *testing.T) {
	var ledger Ledger
	now, flow := time.Unix(1, 0), Flow{Coordinator: seat.Count}
	ledger.GrantCredits(Flow{}, 1000, now)
	require.Equal(t, WindowCost/2, ledger.GrantCredits(flow, 1, now))
	require.Equal(t, WindowCost, ledger.GrantCredits(flow, 1, now.Add(MaxRequestLifetime)))
	require.Len(t, ledger.grants, 1)
}

func TestBatchKeepsOneWindowInFlightAndStopsAtARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests []*auth.Request
		for index := range 4 * GetMaxCredits(keyid.ECDSA) {
			requests = append(requests, &auth.Request{KeyID: keyid.ID{Group: uint16(index % 2), Scheme: keyid.ECDSA}})
		}
		var sentCounts [2]atomic.Int64
		startTime := time.Now()
		RunBatch(append(requests, nil), nil, func(index int, refusal error) error {
			if refusal != nil {
				return refusal
			}
			sentCounts[index%2].Add(1)
			time.Sleep(time.Second)
			return []error{nil, apierror.New(apierror.NoQuorum, "down")}[index%2]
		})
		require.Equal(t, 2*time.Second, time.Since(startTime))
		require.EqualValues(t, 2*GetMaxCredits(keyid.ECDSA), sentCounts[0].Load())
		require.EqualValues(t, GetMaxCredits(keyid.ECDSA), sentCounts[1].Load())
	})
}

func TestManyFlowsWaitOnlyWhileAnotherCredentialStarves(t *testing.T) {
	var ledger Ledger
	now := time.Unix(1, 0)
	for client := range uint64(101) {
		ledger.GrantCredits(Flow{Coordinator: seat.Count + client, CredentialID: "other"}, 1000, now)
	}
	wallet := Flow{Coordinator: seat.Count, CredentialID: "wallet"}
	ledger.GrantCredits(wallet, 10, now)
	require.Zero(t, ledger.GetDelay("other", now))
	ledger.GrantCredits(wallet, WindowCost, now)
	require.Equal(t, 100*delayPerFlow, ledger.GetDelay("other", now))
	require.Zero(t, ledger.GetDelay("wallet", now))
	require.Zero(t, ledger.GetDelay("other", now.Add(2*sweepInterval)))
}
