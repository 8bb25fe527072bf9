//go:build !linux

package processors

// waitForNetworkPoll does nothing without eventfd.
func waitForNetworkPoll() {}
