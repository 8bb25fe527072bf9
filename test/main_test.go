// Package test runs the dilmun binary as real node processes, and checks the
// service's promises from outside. docs/testing.md says how to run them.
//
// Each test has its own cluster. A failed test prints the end of each node's
// log; `go test -artifacts` keeps the whole logs.
package test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

const commandDirectory = "../cmd/dilmun"

// The cores that one cluster gets, so that parallel tests do not overload each other's nodes.
const (
	schnorrCoreCount = 2
	ecdsaCoreCount   = 5
	raceCoreCount    = 4
	// minECDSACoreCount is the size of a machine on which a group renews its
	// ECDSA setups well within answerLimit, beside the tests of other packages.
	minECDSACoreCount = 16
)

var isECDSAForced = flag.Bool("ecdsa", false, "use ECDSA in all tests on any machine; a small one then runs one cluster at a time")

var (
	// executable is the dilmun binary, with the race detector if the test has it.
	executable string
	// suiteContext ends on SIGINT or SIGTERM. Nodes have their own sessions, and would outlive the test.
	suiteContext context.Context
	// schemes holds the schemes with which this machine can keep answerLimit.
	schemes      = []keyid.Scheme{keyid.Ed25519, keyid.BIP340}
	clusterSlots *semaphore.Weighted
)

func TestMain(m *testing.M) {
	flag.Parse()
	if err := runSuite(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runSuite(m *testing.M) error {
	directory, err := os.MkdirTemp("", "dilmun-test")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "dilmun")
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", testenv.HasRaceDetector()), "-o", executable, commandDirectory)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build the dilmun binary: %w\n%s", err, output)
	}
	coreCount := runtime.GOMAXPROCS(0)
	clusterCount := max(coreCount/schnorrCoreCount, 2)
	if testenv.HasRaceDetector() {
		clusterCount = max(coreCount/raceCoreCount, 2)
	}
	if *isECDSAForced || coreCount >= minECDSACoreCount && !testenv.HasRaceDetector() {
		schemes, clusterCount = keyid.Schemes, max(coreCount/ecdsaCoreCount, 1)
	}
	clusterSlots = semaphore.NewWeighted(int64(clusterCount))
	var stop context.CancelFunc
	suiteContext, stop = signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	m.Run()
	return nil
}
