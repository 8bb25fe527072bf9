package scenario

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// TestMain runs each test in its own process, unless flags select the tests. The
// simulator seeds crypto/rand, so two tests cannot share a process in parallel.
func TestMain(m *testing.M) {
	flag.Parse()
	for _, name := range []string{"test.run", "test.skip", "test.list", "test.fuzz", "test.coverprofile", "test.gocoverdir"} {
		if flag.Lookup(name).Value.String() != "" {
			os.Exit(m.Run())
		}
	}
	if err := runTestProcesses(); err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
}

func runTestProcesses() error {
	names, err := exec.Command(os.Args[0], "-test.list=^(Test|Fuzz)").Output()
	if err != nil {
		return err
	}
	var processes errgroup.Group
	processes.SetLimit(runtime.GOMAXPROCS(0))
	for name := range strings.FieldsSeq(string(names)) {
		arguments := []string{"-test.run=^" + name + "$"}
		for _, inherited := range []string{"test.v", "test.count", "test.timeout"} {
			arguments = append(arguments, fmt.Sprintf("-%s=%s", inherited, flag.Lookup(inherited).Value))
		}
		processes.Go(func() error {
			command := exec.Command(os.Args[0], arguments...)
			command.Env = append(os.Environ(), "GOMAXPROCS=2")
			output, err := command.CombinedOutput()
			if err != nil || testing.Verbose() {
				_, _ = os.Stdout.Write(output) // The exit status reports the result.
			}
			return err
		})
	}
	return processes.Wait()
}
