// Package test runs the dilmun binary as real node processes, and checks the
// service's promises from outside. docs/testing.md says how to run them.
//
// Each test has its own cluster, on its own cores. A failed test prints the end of each node's
// log; `go test -artifacts` keeps the whole logs.
package test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"testing"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/processtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

const commandDirectory = "../cmd/dilmun"

// minECDSACoreCount is the size of a machine on which a group renews its ECDSA setups well within answerLimit.
const minECDSACoreCount = 4

var isECDSAForced = flag.Bool("ecdsa", false, "use ECDSA in all tests, also below 4 cores or with the race detector")

var (
	// executable is the dilmun binary, with the race detector if the test has it.
	executable string
	// suiteContext ends on SIGINT or SIGTERM. Nodes have their own sessions, and would outlive the test.
	suiteContext context.Context
	// schemes holds the schemes with which this machine can keep answerLimit.
	schemes  = []keyid.Scheme{keyid.Ed25519, keyid.BIP340}
	corePool *processtest.CorePool
)

func TestMain(m *testing.M) {
	flag.Parse()
	if err := runSuite(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// downloadModules fetches what the tests build: this checkout, and the releases if the history has them.
func downloadModules() error {
	const script = `go mod download && cd .. && directory=$(mktemp -d) && trap 'rm -r "$directory"' EXIT &&
		for release in 9fe3d9d 82e9f125; do
			if git archive $release go.mod go.sum | tar -xC "$directory"; then go -C "$directory" mod download || exit; fi
		done`
	if output, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil {
		return fmt.Errorf("download the modules: %w\n%s", err, output)
	}
	return nil
}

func runSuite(m *testing.M) error {
	if err := processtest.EnterNetworkNamespace(downloadModules); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "dilmun-test")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if executable, err = processtest.BuildBinary(directory, testenv.HasRaceDetector()); err != nil {
		return err
	}
	coresPerCluster := processtest.DeadlineCoreCount
	if testenv.HasRaceDetector() {
		coresPerCluster = processtest.RaceCoreCount
	}
	if corePool, err = processtest.NewCorePool(executable, coresPerCluster); err != nil {
		return err
	}
	if *isECDSAForced || runtime.GOMAXPROCS(0) >= minECDSACoreCount && !testenv.HasRaceDetector() {
		schemes = keyid.Schemes
	}
	var stop context.CancelFunc
	suiteContext, stop = signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	m.Run()
	return nil
}
