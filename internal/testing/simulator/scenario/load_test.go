package scenario

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func skipLoadTestIfSlow(t *testing.T) {
	if testenv.HasRaceDetector() || testing.Short() {
		t.Skip("each case makes thousands of signatures on one goroutine")
	}
}

// requireRecoveryUnderLoad takes the quorum away for 1.5 s, or offers twice the capacity for that time.
func requireRecoveryUnderLoad(t *testing.T, coordinatorCount int, faults ...simulator.LoadFault) {
	skipLoadTestIfSlow(t)
	for _, fault := range faults {
		t.Run(string(fault), func(t *testing.T) {
			simulator.RunLoadScenario(t, 1, simulator.LoadScenario{
				CoordinatorCount: coordinatorCount, Fault: fault, Seats: seat.NewSet(0, 1, 2, 3), Duration: 1500 * time.Millisecond,
			})
		})
	}
}

func TestOneCoordinatingClientRecoversUnderLoad(t *testing.T) {
	requireRecoveryUnderLoad(t, 1, simulator.LoadPause, simulator.LoadPartition)
}

func TestOneCoordinatingClientRecoversFromKillsAndASurge(t *testing.T) {
	requireRecoveryUnderLoad(t, 1, simulator.LoadKill, simulator.LoadSurge)
}

func TestManyCoordinatingClientsRecoverFromAPauseAndAPartition(t *testing.T) {
	requireRecoveryUnderLoad(t, 20, simulator.LoadPause, simulator.LoadPartition)
}

func TestManyCoordinatingClientsRecoverUnderLoad(t *testing.T) {
	requireRecoveryUnderLoad(t, 100, simulator.LoadPause)
	requireRecoveryUnderLoad(t, 20, simulator.LoadKill)
}

func TestCoordinatingClientsRecoverFromASurge(t *testing.T) {
	requireRecoveryUnderLoad(t, 20, simulator.LoadSurge)
}

func TestNaiveClientsRecoverUnderLoad(t *testing.T) {
	requireRecoveryUnderLoad(t, 0, simulator.LoadFaults...)
}

// The 4 remaining members are overloaded, so every client records high latencies for them. 80% load needs 6 members afterwards.
func TestClientsUseAllMembersAgainAfterThreeRestartUnderLoad(t *testing.T) {
	skipLoadTestIfSlow(t)
	simulator.RunLoadScenario(t, 42301, simulator.LoadScenario{
		CoordinatorCount: 20, Fault: simulator.LoadKill, Seats: seat.NewSet(0, 2, 6), Duration: 1500 * time.Millisecond,
	})
}

// The requests of the pause all arrive at its end, and only the deadline ends their retries.
func TestNaiveClientsWithADeadlineRecoverFromALongPause(t *testing.T) {
	skipLoadTestIfSlow(t)
	simulator.RunLoadScenario(t, 1, simulator.LoadScenario{
		Fault: simulator.LoadPause, Seats: seat.Full, Duration: 3 * time.Second, Timeout: simulator.NaiveTimeout,
	})
}

// The 4 remaining members leave a backlog that is too short to shed at once, and would take over 2 s to drain.
func TestMembersShedABacklogThatDoesNotDrain(t *testing.T) {
	skipLoadTestIfSlow(t)
	simulator.RunLoadScenario(t, 10, simulator.LoadScenario{Fault: simulator.LoadPartition, Seats: seat.NewSet(0, 1, 3), Duration: 670580779 * time.Nanosecond})
}

// Attempts that the partition has dropped hold all credits of seat 6, which would otherwise sign nothing until their deadline.
func TestMemberSignsAgainAfterAPartitionDropsAllItsAttempts(t *testing.T) {
	skipLoadTestIfSlow(t)
	simulator.RunLoadScenario(t, 89501, simulator.LoadScenario{
		Fault: simulator.LoadPartition, Seats: seat.NewSet(0, 4, 6), Duration: 366046601 * time.Nanosecond, Timeout: simulator.NaiveTimeout,
	})
}

// runLoadScenarios defaults each scenario to a fault of 1.5 s on 4 seats.
func runLoadScenarios(t *testing.T, scenarios map[string]simulator.LoadScenario) {
	skipLoadTestIfSlow(t)
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			scenario.Seats, scenario.Duration = cmp.Or(scenario.Seats, seat.NewSet(0, 1, 2, 3)), cmp.Or(scenario.Duration, 1500*time.Millisecond)
			simulator.RunLoadScenario(t, 1, scenario)
		})
	}
}

// A window of 256 requests is a quarter of a second for this group.
func TestSlowGroupRecoversUnderLoad(t *testing.T) {
	scenarios := map[string]simulator.LoadScenario{}
	for _, coordinatorCount := range []int{0, 1, 20} {
		for _, fault := range simulator.LoadFaults {
			scenarios[fmt.Sprint(coordinatorCount, "-", fault)] = simulator.LoadScenario{CoordinatorCount: coordinatorCount, Fault: fault, Capacity: 1000}
		}
	}
	runLoadScenarios(t, scenarios)
}

// About 1 seed in 6 fails, and each change of the group's messages selects other ones. So the test stops at the first.
func TestSlowGroupRecoversFromAPartitionWithEverySeed(t *testing.T) {
	skipLoadTestIfSlow(t)
	var err error
	for seed := uint64(2); seed <= 60 && err == nil; seed++ {
		err = simulator.CheckRecoveryLatency(t, seed, simulator.LoadScenario{
			CoordinatorCount: 20, Capacity: 1000, Fault: simulator.LoadPartition, Seats: seat.NewSet(0, 1, 2, 3), Duration: 1500 * time.Millisecond,
		})
	}
	testenv.ExpectFailure(t, "A slow group recovers late from a partition", func(t require.TestingT) { require.NoError(t, err) })
}

// The 3 attempts of the 2,700 requests of the pause cost 0.8 s of both CPUs even if all are refused.
func TestNaiveClientsWithoutADeadlineRecoverFromALongPause(t *testing.T) {
	runLoadScenarios(t, map[string]simulator.LoadScenario{
		"pause": {Fault: simulator.LoadPause, Seats: seat.Full, Duration: 3100 * time.Millisecond},
	})
}

func TestHundredsOfClientsRecoverUnderLoad(t *testing.T) {
	runLoadScenarios(t, map[string]simulator.LoadScenario{
		"kill":     {CoordinatorCount: 120, HasHandshakes: true, Load: 0.6, Fault: simulator.LoadKill},
		"400-kill": {CoordinatorCount: 400, HasHandshakes: true, Load: 0.6, Fault: simulator.LoadKill},
		"surge":    {CoordinatorCount: 400, HasHandshakes: true, Load: 0.6, Fault: simulator.LoadSurge},
	})
}

func TestHandshakesOfManyClientsEndWithinTheRecoveryTime(t *testing.T) {
	runLoadScenarios(t, map[string]simulator.LoadScenario{"600-kill": {
		CoordinatorCount: 600, HasHandshakes: true, Load: 0.6, Fault: simulator.LoadKill, KnownIssue: "Reconnecting clients prolong an outage",
	}})
}

func TestECDSARecoversUnderLoad(t *testing.T) {
	runLoadScenarios(t, map[string]simulator.LoadScenario{
		"1-pause":     {Scheme: keyid.ECDSA, CoordinatorCount: 1, Load: 0.6, Fault: simulator.LoadPause},
		"0-partition": {Scheme: keyid.ECDSA, Load: 0.6, Fault: simulator.LoadPartition, Timeout: simulator.NaiveTimeout},
		"400-surge":   {Scheme: keyid.ECDSA, CoordinatorCount: 400, HasHandshakes: true, Load: 0.6, Fault: simulator.LoadSurge},
	})
}

// The simulator adds 1 to 2 ms to each round trip. An ECDSA request needs 1.5 round trips, and a client's first two need 2.
func TestClientsUseTheNearestRegions(t *testing.T) {
	const schnorrLatency, ecdsaLatency = 20 * time.Millisecond, 45 * time.Millisecond
	runLoadScenarios(t, map[string]simulator.LoadScenario{
		"busy":      {HasRegions: true, CoordinatorCount: 1, Load: 0.06, Fault: simulator.LoadNoFault, MaxLatency: schnorrLatency},
		"light":     {HasRegions: true, CoordinatorCount: 400, HasHandshakes: true, Load: 0.09, Fault: simulator.LoadNoFault, MaxLatency: schnorrLatency},
		"partition": {HasRegions: true, CoordinatorCount: 20, Load: 0.06, Fault: simulator.LoadPartition, Seats: seat.NewSet(3, 4), MaxLatency: schnorrLatency},
		"ECDSA":     {HasRegions: true, Scheme: keyid.ECDSA, CoordinatorCount: 20, HasHandshakes: true, Load: 0.1, Fault: simulator.LoadNoFault, MaxLatency: ecdsaLatency},
	})
}

func TestCorruptSignersCauseNoRefusalUnderLoad(t *testing.T) {
	runLoadScenarios(t, map[string]simulator.LoadScenario{
		"1 omits round 2": {Scheme: keyid.ECDSA, CoordinatorCount: 20, Load: 0.3, Fault: simulator.LoadCorruption, Seats: seat.NewSet(1), Deviation: signingtest.OmitOpening},
		"3 alter psi":     {Scheme: keyid.ECDSA, CoordinatorCount: 1, Load: 0.15, Fault: simulator.LoadCorruption, Seats: seat.NewSet(1, 3, 5), Deviation: signingtest.AlterPsi},
	})
}
