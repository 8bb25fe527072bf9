//go:build !goexperiment.runtimesecret

package erase

// Call runs operation, and erases nothing in this build.
func Call(operation func()) { operation() }
