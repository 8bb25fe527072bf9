package simulator

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	seedRange    = flag.String("seeds", "", "the seeds of TestSeedRange: N, or FIRST-LAST")
	processCount = flag.Int("processes", runtime.NumCPU(), "the number of processes that TestSeedRange runs at once")
	isReplayed   = flag.Bool("replay", false, "run each seed of TestSeedRange twice, and require the same packets")
	hasThief     = flag.Bool("thief", false, "run only the seeds of the range that have a thief")
	isForked     = flag.Bool("fork", false, "run only RunForkSeed, for every seed of the range")
	maxFailures  = flag.Int("max-failures", 100, "the number of failed seeds after which TestSeedRange starts no more")
	stopPattern  = flag.String("stop-at", "", "a regular expression; TestSeedRange ends all seeds at the first violation that matches it")
)

const (
	// resultPrefix starts the line on which a passed seed reports its marks.
	resultPrefix = "marks: "
	// seedTimeout is the wall time after which a seed counts as hanging.
	seedTimeout = 10 * time.Minute
	// minCoverageSeedCount is the size of a range that must reach all rareMarks.
	minCoverageSeedCount = 1000
)

var rareMarks = []string{
	"3 seats degraded at once", "certificate of 4 checked with a peer", "entry of an earlier leader overwritten",
	"kill during a write", "power loss during a write", "stores closed after an error", "log compacted",
	"member key rotated", "rejoin certified", "repeated creation answered", "seat expired", "seat readmitted",
	"seat replaced", "seat frozen", "full catch-up page served", "order: declare-lost", "refusal: key_disabled", "final error: no_capacity",
	"refusal: key_deleted", "refusal: permission_denied", "final error: conflict", "acknowledged: set_owner", "request of a revoked credential",
	"declare-intact for a restored disk", "surviving state ordered", "log abandoned", "key of a lost branch restored",
	"undetectable restore", "several restored seats beside 3 stale ones", "order: declare-intact", "return after the maximum absence",
	"signature coordinated by the client", "signature: ed25519", "signature: bip340", "signature: ecdsa-secp256k1",
	"theft: more than 3 members copied", "theft: repair served", "theft: reflected repair key", "theft: ECDSA signer unmasked", "deviation: early invitation", "record with a rogue commitment", "holders counted beside one corrupt member",
	"log: a repair attempt failed", "log: an exchange failed",
}

var violationPattern = regexp.MustCompile(`violation at .*|panic: .*`)

// seedTotals accumulates the results of the child processes.
type seedTotals struct {
	mutex       sync.Mutex
	passedCount int
	failedSeeds []uint64
	// stopSeeds ends the running child processes.
	stopSeeds context.CancelFunc
	cpuTime   time.Duration
	// eventCounts sums the marks, and seedCounts counts the seeds that reached each.
	eventCounts, seedCounts map[string]int
}

// TestSeedRange runs one seed in this process, or each seed of a range in a child
// process: crypto/rand is global, so seeds cannot share a process at one time.
func TestSeedRange(t *testing.T) {
	if *seedRange == "" {
		t.Skip("set -seeds to N or FIRST-LAST")
	}
	firstText, lastText, isRange := strings.Cut(*seedRange, "-")
	first, err := strconv.ParseUint(firstText, 10, 64)
	require.NoError(t, err, "-seeds")
	if !isRange {
		runSeed := RunSeed
		if *hasThief {
			runSeed = RunThiefSeed
		} else if *isForked {
			runSeed = RunForkSeed
		}
		g := runSeed(t, first)
		if *isReplayed {
			if replayed := runSeed(t, first); replayed.GetTraceChecksum() != g.GetTraceChecksum() {
				replayed.Failf("replay: the trace checksum is %08x, expected %08x", replayed.GetTraceChecksum(), g.GetTraceChecksum())
			}
		}
		marks, err := json.Marshal(g.Marks)
		require.NoError(t, err)
		fmt.Printf("%s%s\n", resultPrefix, marks)
		return
	}
	last, err := strconv.ParseUint(lastText, 10, 64)
	require.NoError(t, err, "-seeds")
	require.LessOrEqual(t, first, last, "-seeds")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	totals := &seedTotals{stopSeeds: cancel, eventCounts: map[string]int{}, seedCounts: map[string]int{}}
	var children errgroup.Group
	children.SetLimit(max(*processCount, 1))
	for seed := first; seed <= last && ctx.Err() == nil && totals.getFailureCount() < *maxFailures; seed++ {
		if !*hasThief || isThiefSeed(seed) {
			children.Go(func() error { return totals.runChild(ctx, seed) })
		}
	}
	require.NoError(t, children.Wait())
	totals.printSummary()
	require.Empty(t, totals.failedSeeds, "replay one with %s=1 and -seeds N", logVariable)
	if totals.passedCount >= minCoverageSeedCount && !*hasThief && !*isForked {
		for _, name := range rareMarks {
			assert.Positive(t, totals.seedCounts[name], "no seed reached %q", name)
		}
	}
}

func (s *seedTotals) getFailureCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.failedSeeds)
}

func (s *seedTotals) runChild(ctx context.Context, seed uint64) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.CommandContext(ctx, executable, "-test.run=^TestSeedRange$", "-test.timeout="+seedTimeout.String(),
		fmt.Sprint("-seeds=", seed), fmt.Sprint("-replay=", *isReplayed), fmt.Sprint("-thief=", *hasThief), fmt.Sprint("-fork=", *isForked))
	child.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=800", logVariable+"=")
	output, err := child.CombinedOutput()
	if ctx.Err() != nil {
		return nil
	}
	if child.ProcessState == nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cpuTime += child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	if !child.ProcessState.Success() {
		s.failedSeeds = append(s.failedSeeds, seed)
		fmt.Printf("FAILED seed %d: %s (%s)\n", seed, violationPattern.Find(output), child.ProcessState)
		isMatch, err := regexp.Match(*stopPattern, violationPattern.Find(output))
		if isMatch && *stopPattern != "" {
			s.stopSeeds()
		}
		return err
	}
	var marks map[string]int
	_, result, _ := strings.Cut(string(output), resultPrefix)
	if err := json.NewDecoder(strings.NewReader(result)).Decode(&marks); err != nil {
		return fmt.Errorf("seed %d reported no marks: %w", seed, err)
	}
	s.passedCount++
	for name, count := range marks {
		s.eventCounts[name] += count
		s.seedCounts[name]++
	}
	return nil
}

func (s *seedTotals) printSummary() {
	fmt.Printf("%10s %8s  mark\n", "events", "seeds")
	for _, name := range slices.Sorted(maps.Keys(s.eventCounts)) {
		fmt.Printf("%10d %8d  %s\n", s.eventCounts[name], s.seedCounts[name], name)
	}
	slices.Sort(s.failedSeeds)
	fmt.Printf("seeds %s: %d passed, %d failed %v, %.2f s of CPU per seed\n", *seedRange, s.passedCount, len(s.failedSeeds), s.failedSeeds,
		s.cpuTime.Seconds()/float64(s.passedCount+len(s.failedSeeds)))
}
