// Package release names the release of this binary.
package release

import (
	"cmp"
	"runtime/debug"
)

// version is set by scripts/build-release.sh.
var version string

// GetVersion returns the version of a release archive, or else the module version that the go command recorded.
func GetVersion() string {
	var moduleVersion string
	if info, ok := debug.ReadBuildInfo(); ok {
		moduleVersion = info.Main.Version
	}
	return cmp.Or(version, moduleVersion, "(devel)")
}
