//go:build !linux

package processtest

// EnterNetworkNamespace does nothing, because only Linux has network namespaces.
func EnterNetworkNamespace(func() error) error { return nil }
