package connlimit

import (
	"net"
	"testing"
)

// openBusyConnection uses a new listener whose CPU budget is overdrawn for 50 s.
func openBusyConnection(t *testing.T) (server *Conn, client net.Conn) {
	server, client = openConnection(t, openListener(t, &Limiter{}))
	server.listener.cpuBudget.SetLimit(1000)
	server.listener.chargeTime(maxBurstTime)
	server.listener.chargeTime(maxBurstTime)
	return server, client
}
