//go:build !linux

package processtest

import "runtime"

func listCores() ([]int, error) { return make([]int, runtime.NumCPU()), nil }

// Only Linux can bind a process to cores. Elsewhere the pool just limits the number of clusters.
func formatAffinityPrefix([]int) string { return "" }
