package processtest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The cores of one cluster.
const (
	// DeadlineCoreCount lets 7 nodes renew their ECDSA setups well within the deadline of a request, also under load.
	DeadlineCoreCount = 5
	// RaceCoreCount is for tests with the race detector, whose refusals are tolerated.
	RaceCoreCount = 4
)

// CorePool divides the cores of this process among the clusters that run at once, so that no test starves another's nodes.
type CorePool struct {
	// executables holds, for each free set of cores, a script that runs the binary on it.
	executables chan string
}

// NewCorePool writes its scripts beside binary.
func NewCorePool(binary string, coresPerCluster int) (*CorePool, error) {
	cores, err := listCores()
	if err != nil {
		return nil, fmt.Errorf("list the cores of this process: %w", err)
	}
	coreSets := partitionCores(cores, coresPerCluster)
	pool := &CorePool{executables: make(chan string, len(coreSets))}
	for index, coreSet := range coreSets {
		path := filepath.Join(filepath.Dir(binary), fmt.Sprint("dilmun-cores-", index))
		// A local cluster sets GOMAXPROCS from all cores of the test's process.
		script := fmt.Sprintf("#!/bin/sh\n[ \"${GOMAXPROCS:-0}\" -le %d ] || GOMAXPROCS=%[1]d\nexec %s'%s' \"$@\"\n", getNodeProcessorCount(coreSet), formatAffinityPrefix(coreSet), binary)
		if err := os.WriteFile(path, []byte(script), 0o700); err != nil {
			return nil, err
		}
		pool.executables <- path
	}
	return pool, nil
}

// getNodeProcessorCount returns the GOMAXPROCS of a local cluster of 7 nodes on a machine that has only cores.
func getNodeProcessorCount(cores []int) int { return (4*len(cores) + 6) / 7 }

// partitionCores returns disjoint sets of at least coresPerCluster cores, or one set of all.
func partitionCores(cores []int, coresPerCluster int) [][]int {
	coreSets := make([][]int, max(len(cores)/coresPerCluster, 1))
	for index := range coreSets {
		coreSets[index] = cores[index*len(cores)/len(coreSets) : (index+1)*len(cores)/len(coreSets)]
	}
	return coreSets
}

// ReserveCores marks the test as parallel, and waits for a set of cores, which the test has until it ends.
// It returns an executable that runs the binary on those cores.
func (p *CorePool) ReserveCores(ctx context.Context, t *testing.T) (executable string) {
	t.Parallel()
	select {
	case executable = <-p.executables:
		t.Cleanup(func() { p.executables <- executable })
	case <-ctx.Done():
		require.NoError(t, ctx.Err(), "wait for free cores")
	}
	return executable
}
