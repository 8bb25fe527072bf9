//go:build !goexperiment.runtimesecret

package erase

// IsBuilt reports whether the build has GOEXPERIMENT=runtimesecret.
const IsBuilt = false

// Call runs operation, and erases nothing in this build.
func Call(operation func()) { operation() }

// CallFrequent runs operation, and erases nothing in this build.
func CallFrequent(operation func()) { operation() }
