package requests

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// omissionDelay is the age at which an undecided cancellation counts as omitted.
	omissionDelay = time.Second
	// maxOmittedCount bounds the cancellations that are verified again and resent at a time.
	maxOmittedCount = 16
)

// Cancellations holds, for each key, one request that would end its pending deletion or recovery. Its zero value is ready for use.
type Cancellations struct {
	// items ascends by receivedAt.
	items   []cancellation
	hasKey  map[keyid.ID]bool
	checkAt time.Duration
}

type cancellation struct {
	request    *auth.Request
	receivedAt time.Duration
}

// AddRequest keeps a request if isApplicable accepts it, and its key has no other.
func (c *Cancellations) AddRequest(request *auth.Request, isApplicable func(*auth.Request) bool, now time.Duration) (isAdded bool) {
	if c.hasKey[request.KeyID] || !isApplicable(request) {
		return false
	}
	if c.hasKey == nil {
		c.hasKey = map[keyid.ID]bool{}
	}
	c.items, c.hasKey[request.KeyID] = append(c.items, cancellation{request, now}), true
	return true
}

// ListOmitted returns the oldest requests that the leader should have logged by now. It removes the earlier ones that isApplicable refuses.
func (c *Cancellations) ListOmitted(isApplicable func(*auth.Request) bool, now time.Duration) (omitted []*auth.Request) {
	keptCount := 0
	c.items = slices.DeleteFunc(c.items, func(item cancellation) bool {
		if keptCount == maxOmittedCount {
			return false
		}
		if !isApplicable(item.request) {
			delete(c.hasKey, item.request.KeyID)
			return true
		}
		if keptCount++; now-item.receivedAt >= omissionDelay {
			omitted = append(omitted, item.request)
		}
		return false
	})
	return omitted
}

// IsCheckDue reports true once per deadline.ResendInterval.
func (c *Cancellations) IsCheckDue(now time.Duration) bool {
	return deadline.AdvanceIfDue(&c.checkAt, now, deadline.ResendInterval)
}
