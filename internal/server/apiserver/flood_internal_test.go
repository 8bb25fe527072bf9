package apiserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// The node signs one request per millisecond, and refuses the others that it decodes.
func TestOnlyAFloodBeyondThreeTimesTheCapacityIsRefusedUnread(t *testing.T) {
	const capacity = 1000
	for factor, maxUnreadPercent := range map[int]int{2: 0, 3: 0, 10: 70, 100: 97} {
		var budget refusalBudget
		signedCount, unreadCount, now := 0, 0, time.Now()
		for range 10 * capacity {
			now = now.Add(time.Second / capacity)
			// The signature of the last millisecond ends, and frees its credit.
			budget.recordAnswer(keyid.Ed25519, false, now)
			hasSigned := false
			for range factor {
				if isTaken, _ := budget.takeToken(now); !isTaken {
					unreadCount++
					continue
				}
				if hasSigned {
					budget.recordAnswer(keyid.Ed25519, true, now)
				} else {
					hasSigned, signedCount = true, signedCount+1
				}
			}
		}
		require.Equal(t, 10*capacity, signedCount)
		require.InDelta(t, maxUnreadPercent, 100*unreadCount/(signedCount*factor), 2, "at %d times the capacity", factor)
	}
}
