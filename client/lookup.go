package client

import (
	"context"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// maxLookupCount lookups in flight take a group with 2 CPUs about 0.3 s. Without a bound, a flood makes all of them miss their deadline.
const maxLookupCount = 256

// fetchInTurn is fetchFromGroup, for which a lookup first waits in its group's queue.
func (c *creation) fetchInTurn(ctx context.Context, request *auth.Request, hasAlternative bool) ([]Key, error) {
	if !request.FindOnly {
		return c.fetchFromGroup(ctx, request, hasAlternative)
	}
	start, timeout := time.Now(), c.client.getTimeout()
	stored, _ := c.client.lookupQueues.LoadOrStore(request.GetGroup(), &admission.Queue{RefusesExcess: true})
	queue, entry := stored.(*admission.Queue), new(admission.Entry)
	queue.SetCredits(maxLookupCount, start)
	defer func() { queue.RemoveEntry(entry, time.Since(start) >= timeout, time.Now()) }()
	if !queue.AwaitTurn(ctx, entry, timeout) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return nil, c.client.router.ExplainTimeout(request.GetGroup(), timeout)
	}
	return (&creation{client: c.client.deductTime(start)}).fetchFromGroup(ctx, request, hasAlternative)
}
