package scenario

import (
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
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

// The requests of the pause all arrive at its end, and the members must end their retries by holding the refusals.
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
