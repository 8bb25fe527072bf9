// Package processtest builds the dilmun binary for the tests on real processes, and gives each of their clusters its own cores.
package processtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// BuildBinary builds the dilmun command into directory. It erases secrets as a release does, which a fleet's node requires.
// It keeps the caller's GOEXPERIMENT, so that the binary has the vector paths under scripts/release.env.
func BuildBinary(directory string, hasRaceDetector bool) (path string, err error) {
	path = filepath.Join(directory, "dilmun")
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", hasRaceDetector), "-o", path, "github.com/dilmun-keyvault/dilmun/cmd/dilmun")
	build.Env = append(os.Environ(), "GOEXPERIMENT=runtimesecret,"+os.Getenv("GOEXPERIMENT"))
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the dilmun binary: %w\n%s", err, output)
	}
	return path, nil
}
