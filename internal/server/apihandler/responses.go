package apihandler

import (
	"context"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// minUnreadTime is the age below which a response is aborted only for another credential's first, and never if it is
// its own credential's last. So clients that read do not abort each other's.
const minUnreadTime = time.Second

// abortTimeout is the time that the handler of an aborted response has to return before its connection is closed.
const abortTimeout = 2 * time.Second

// AcquireResponseMemory counts a response that exceeds its request's slot until the client has read it. Such responses
// get half of MaxSize, so that a client that reads none excludes no signature. A credential gets two thirds of what
// the others leave of that half. For its first response, and up to an equal share, the oldest responses of credentials
// with more than that share are aborted. A first response also aborts old ones within their share, because enough
// credentials would otherwise fill the half for good. It must run on the handler's goroutine, at most once.
func AcquireResponseMemory(ctx context.Context, credentialID string, size int) error {
	t, hasTicket := ctx.Value(ticketKey{}).(*ticket)
	if !hasTicket || size <= SlotSize {
		return nil
	}
	if err := t.addResponseSize(credentialID, size); err != nil {
		return err
	}
	err := t.addRunningSize(size)
	if err != nil {
		t.releaseResponseSize()
	}
	return err
}

func (t *ticket) addResponseSize(credentialID string, size int) error {
	l := t.limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ownSize := l.responseSizes[credentialID]
	getLimit := func() int { return (l.MaxSize/2 - (l.totalResponseSize - ownSize)) * 2 / 3 }
	equalShare := l.MaxSize / 2 / (len(l.responseSizes) + 1)
	if ownSize+size > getLimit() && (ownSize == 0 || ownSize+size <= equalShare) {
		for _, other := range slices.Clone(l.unread) {
			// Aborted responses take memory until their handlers return, so they have a limit too.
			otherSize := l.responseSizes[other.credentialID]
			isOld, isAboveShare := time.Since(other.responseTime) >= minUnreadTime, otherSize >= equalShare
			mayAbort := isOld && (isAboveShare || ownSize == 0) || isAboveShare && ownSize == 0 && otherSize > other.responseSize
			if ownSize+size > getLimit() && mayAbort && l.abortedSize+other.responseSize <= l.MaxSize/4 {
				other.abortResponse()
			}
		}
	}
	if limit := getLimit(); ownSize+size > limit {
		return apierror.NewOverloaded(admission.RetryAfter, "the unread responses of credential %q would exceed its limit of %d KiB; retry with backoff", credentialID, limit>>10)
	}
	if l.responseSizes == nil {
		l.responseSizes = map[string]int{}
	}
	l.responseSizes[credentialID], l.totalResponseSize, l.unread = ownSize+size, l.totalResponseSize+size, append(l.unread, t)
	t.credentialID, t.responseSize, t.responseTime = credentialID, size, time.Now()
	return nil
}

// abortResponse needs the Limiter's mutex, which keeps the handler from returning, after which its controller is invalid.
func (t *ticket) abortResponse() {
	t.removeUnread()
	t.limiter.abortedSize += t.responseSize
	_ = t.controller.SetWriteDeadline(time.Unix(1, 0)) // An error means that the connection is closed.
	// The stream reset waits only for the frame that is being written. A connection that cannot take it serves no other credential either.
	t.abortTimer = time.AfterFunc(abortTimeout, func() {
		if t.connection != nil {
			t.connection.Close()
		}
	})
}

// removeUnread needs the Limiter's mutex.
func (t *ticket) removeUnread() {
	l := t.limiter
	if l.responseSizes[t.credentialID] -= t.responseSize; l.responseSizes[t.credentialID] == 0 {
		delete(l.responseSizes, t.credentialID)
	}
	l.totalResponseSize -= t.responseSize
	l.unread = slices.DeleteFunc(l.unread, func(other *ticket) bool { return other == t })
}

func (t *ticket) releaseResponseSize() {
	if t.responseSize == 0 {
		return
	}
	t.limiter.mutex.Lock()
	defer t.limiter.mutex.Unlock()
	if t.abortTimer == nil {
		t.removeUnread()
	} else {
		t.abortTimer.Stop()
		t.limiter.abortedSize -= t.responseSize
	}
	t.responseSize = 0
}
