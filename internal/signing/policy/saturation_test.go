package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The excess and the credits are those of simulator seed 7300051 on ad3d212d, after the backlog of a partition.
func TestSaturatedClientUsesMembersThatWereSlowASecondAgo(t *testing.T) {
	const creditCount = 44
	f, slowMembers := newFixture(), seat.NewSet(4, 5, 6)
	for member := range slowMembers.All() {
		f.peers[member].latency.excess, f.peers[member].latency.excessTime = 90*time.Millisecond, f.now
	}
	f.advanceTime(time.Second)
	f.setCredits(keyid.Ed25519, creditCount)
	var usedMembers seat.Set
	for range 2 * creditCount {
		usedMembers |= f.startRequest(keyid.Ed25519).Signers
	}
	require.Len(t, f.prepares, creditCount)
	require.NotZero(t, usedMembers&slowMembers)
}
