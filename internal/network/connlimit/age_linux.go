package connlimit

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/network/rawtcp"
)

// getDataAge returns how long ago the kernel last received data on a TCP socket, and 0 for any other.
func getDataAge(descriptor uintptr) time.Duration {
	return time.Duration(rawtcp.GetInfo(descriptor).Last_data_recv) * time.Millisecond
}
