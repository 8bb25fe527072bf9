package signer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// publishReplacement tells members that the given seats were replaced at epoch 1.
func publishReplacement(g *signingtest.Group, scheme keyid.Scheme, members seat.Set, replaced ...seat.Index) {
	keys := g.Shards[scheme].Keys
	for _, index := range replaced {
		keys.Replacements.Serials[index], keys.Replacements.Epochs[index] = 1, 1
	}
	for index := range members.All() {
		g.Rings[index].SetKeys(&keys)
	}
}

// runReplacementTest runs test at epoch 1, for a client and for the member in seat 1 as coordinator.
func runReplacementTest(t *testing.T, test func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme, sign func() *signingtest.Outcome)) {
	for _, route := range []string{"direct", "member"} {
		t.Run(route, func(t *testing.T) {
			signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
				g.RefreshShard(scheme, seat.Full)
				test(t, g, scheme, func() *signingtest.Outcome {
					if route == "direct" {
						return g.AwaitOutcome(c.StartRequest(scheme))
					}
					return g.AwaitOutcome(g.StartRequest(1, g.NewRequest(scheme, 0)))
				})
			})
		})
	}
}

// dropFormerMachine acts as the transports of the informed members, which refuse the former machine in seat 0.
func dropFormerMachine(g *signingtest.Group, informed seat.Set) {
	g.Intercept = func(e *signingtest.Envelope) bool { return e.From != 0 || !informed.Has(e.To) }
}

func TestFormerMachineDoesNotSignWithThreeStaleMembers(t *testing.T) {
	runReplacementTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme, sign func() *signingtest.Outcome) {
		g.Killed = seat.NewSet(4, 5, 6)
		require.NoError(t, sign().Err)
		publishReplacement(g, scheme, seat.NewSet(3), 0)
		dropFormerMachine(g, seat.NewSet(3))
		require.Equal(t, apierror.NoQuorum, apierror.GetCode(sign().Err))
	})
}

func TestCoordinatorAvoidsFormerMachine(t *testing.T) {
	runReplacementTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme, sign func() *signingtest.Outcome) {
		informed := seat.NewSet(2, 3, 4, 5, 6)
		publishReplacement(g, scheme, informed, 0)
		dropFormerMachine(g, informed)
		for range 40 {
			outcome := sign()
			require.NoError(t, outcome.Err)
			require.False(t, outcome.Signers.Has(0))
			g.AdvanceTime(signingtest.IdleDelay / 10)
		}
		require.Zero(t, g.CountFaults())
	})
}

func TestNewMachinesSignBeforeAndAfterRefresh(t *testing.T) {
	runReplacementTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme, sign func() *signingtest.Outcome) {
		g.Killed = seat.NewSet(4, 5, 6)
		publishReplacement(g, scheme, seat.Full, 0, 1, 2, 3)
		require.NoError(t, sign().Err)

		g.RefreshShard(scheme, seat.Full)
		publishReplacement(g, scheme, seat.Full, 0, 1, 2, 3)
		g.Intercept = func(e *signingtest.Envelope) bool {
			require.NotEqual(t, wire.KindApprovalRequest, e.Kind)
			return true
		}
		require.NoError(t, sign().Err)
	})
}

func TestNewMachineApprovesOnlyWhatItWouldSign(t *testing.T) {
	const scheme = keyid.Ed25519
	for name, change := range map[string]func(g *signingtest.Group){
		"unchanged": nil,
		"disabled key": func(g *signingtest.Group) {
			g.SetSlots(scheme, seat.NewSet(0), keyring.Slot{Scheme: scheme, State: keyring.KeyDisabled})
		},
		"later epoch":       func(g *signingtest.Group) { g.RefreshShard(scheme, seat.NewSet(0)) },
		"revoked":           func(g *signingtest.Group) { g.Topology.Credentials = nil },
		"not serving":       func(g *signingtest.Group) { g.Rings[0].SetServing(false) },
		"later replacement": func(g *signingtest.Group) { publishReplacement(g, scheme, seat.NewSet(0), 2) },
	} {
		t.Run(name, func(t *testing.T) {
			g := signingtest.NewGroup(t, 1)
			if change != nil {
				change(g)
			}
			var statuses []wire.Status
			g.Intercept = func(e *signingtest.Envelope) bool {
				if e.Kind == wire.KindApprovalReply {
					statuses = append(statuses, e.Status)
				}
				return true
			}
			request := wire.Message{
				Kind: wire.KindApprovalRequest, Scheme: scheme, Signers: signingtest.FirstSigners, Request: g.NewRequest(scheme, 0), Payload: wire.AppendUint64s(nil, 0),
			}
			g.Services[0].Receive(3, request.Encode())
			require.Len(t, statuses, 1)
			require.Equal(t, change == nil, statuses[0] == wire.StatusAccepted)
		})
	}
}

// The informed signer has applied the next record too, but still holds the former machine's epoch.
func TestSignerWhoseShareLagsItsLogAsksForApproval(t *testing.T) {
	runReplacementTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme, sign func() *signingtest.Outcome) {
		g.Killed, g.Shards[scheme].Keys.Epoch = seat.NewSet(4, 5, 6), 2
		publishReplacement(g, scheme, seat.NewSet(3), 0)
		dropFormerMachine(g, seat.NewSet(3))
		require.Equal(t, apierror.NoQuorum, apierror.GetCode(sign().Err))
	})
}

func TestFourMembersSignBesideReplacedSeatsThatOnlyTheClientReaches(t *testing.T) {
	const scheme = keyid.Ed25519
	for seed := range uint64(8) {
		g, replaced := signingtest.NewGroup(t, seed), seat.NewSet(2, 4, 6)
		g.RefreshShard(scheme, seat.Full)
		publishReplacement(g, scheme, seat.Full, 2, 4, 6)
		c := g.ConnectClient()
		c.RequireSignature(scheme)
		g.Intercept = func(e *signingtest.Envelope) bool {
			return e.From == signingtest.ClientSeat || e.To == signingtest.ClientSeat || replaced.Has(e.From) == replaced.Has(e.To)
		}
		var outcomes []*signingtest.Outcome
		for range 10 {
			outcomes = append(outcomes, c.StartRequest(scheme))
			g.AdvanceTime(200 * time.Millisecond)
		}
		for _, outcome := range outcomes {
			require.Less(t, g.AwaitSignature(outcome).Latency, time.Second, "seed %d", seed)
		}
	}
}

func TestFourMembersSignInAPartitionAfterAllSeatsWereReplaced(t *testing.T) {
	const scheme = keyid.Ed25519
	refusalCount := 0
	for seed, majority := range seat.ListSets(seat.Threshold)[:6] {
		g := signingtest.NewGroup(t, uint64(seed))
		g.RefreshShard(scheme, seat.Full)
		publishReplacement(g, scheme, seat.Full, 0, 1, 2, 3, 4, 5, 6)
		g.SetDelay(20 * time.Millisecond)
		c := g.ConnectClient()
		for range 10 {
			c.RequireSignature(scheme)
		}
		g.Intercept = func(e *signingtest.Envelope) bool {
			return e.From == signingtest.ClientSeat || e.To == signingtest.ClientSeat || majority.Has(e.From) == majority.Has(e.To)
		}
		for range 5 {
			if g.AwaitOutcome(c.StartRequest(scheme)).Err != nil {
				refusalCount++
			}
		}
	}
	require.Zero(t, refusalCount)
}

func TestDistantMembersSignSchnorrAtTheStartOfAPartitionAfterAllSeatsWereReplaced(t *testing.T) {
	const scheme = keyid.Ed25519
	for _, roundTrip := range []time.Duration{120 * time.Millisecond, 200 * time.Millisecond} {
		for seed, majority := range seat.ListSets(seat.Threshold)[:6] {
			g := signingtest.NewGroup(t, uint64(seed))
			g.RefreshShard(scheme, seat.Full)
			publishReplacement(g, scheme, seat.Full, 0, 1, 2, 3, 4, 5, 6)
			g.SetDelay(roundTrip / 2)
			c := g.ConnectClient()
			for range 10 {
				c.RequireSignature(scheme)
			}
			g.Intercept = func(e *signingtest.Envelope) bool {
				return e.From == signingtest.ClientSeat || e.To == signingtest.ClientSeat || majority.Has(e.From) == majority.Has(e.To)
			}
			require.NoError(t, g.AwaitOutcome(c.StartRequest(scheme)).Err, "round trip %v, majority %v", roundTrip, majority)
		}
	}
}
