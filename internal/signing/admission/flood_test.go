package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// A member's queue serves 100 requests per second, and 1,000 arrive. The member verifies each that it does not refuse at once.
func TestFloodIsRefusedBeforeItsFirstRequestsExpire(t *testing.T) {
	q, queuedCount := newTestQueue(1), 0
	for step := range int(RequestTimeout / time.Millisecond) {
		if q.now = q.now.Add(time.Millisecond); step%10 == 9 {
			q.RemoveEntry(q.entries[q.decisions[len(q.decisions)-1][1:]], false, q.now)
		}
		q.addEntries(fmt.Sprint("a", step))
		queuedCount = max(queuedCount, q.GetLoad().WaitingCount)
	}
	servedCount := int(RequestTimeout / (10 * time.Millisecond))
	testenv.ExpectFailure(t, "The first seconds of a flood cause timeouts", func(t require.TestingT) { require.Less(t, queuedCount, 4*servedCount) })
}
