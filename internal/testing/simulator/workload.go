package simulator

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxCreationCount bounds the distinct create requests, and so the shards.
	maxCreationCount = 4
	// maxSignLatency is the limit in P1.
	maxSignLatency = 2 * time.Second
)

var lifecycleOperations = []auth.Operation{
	auth.DisableKey, auth.DisableKey, auth.EnableKey, auth.EnableKey, auth.ScheduleDeletion, auth.CancelDeletion,
}

type workload struct {
	creations     []*auth.Request
	openCallCount int
}

func (r *run) startWorkload() {
	for _, source := range []struct {
		meanInterval time.Duration
		send         func()
	}{
		{time.Second, r.sendCreation},
		{150 * time.Millisecond, r.sendSignRequest},
		{5 * time.Second, func() { r.sendRefresh(seat.Full) }},
		{3 * time.Second, r.sendLifecycleRequest},
	} {
		r.repeatTask(source.meanInterval, func() {
			if r.isInjecting {
				source.send()
			}
		})
	}
}

// sendRequest sends a request to one of seats.
func (r *run) sendRequest(seats seat.Set, request *auth.Request) {
	r.trackCall(r.drawNode(seats).StartCall(request))
}

// trackCall checks the reply when it arrives. An acknowledgement may trigger the next fault.
func (r *run) trackCall(call *Call) {
	index, request := call.seat, call.Request
	r.openCallCount++
	call.OnDone = func() {
		r.openCallCount--
		wasPaused := index.IsValid() && r.seats[index].pausedUntil >= call.startedAt
		if request.Operation == auth.Sign && call.Latency > maxSignLatency && !wasPaused {
			r.Failf("P1: seat %d took %s to answer %s", index, call.Latency, request.RequestID)
		}
		switch code := apierror.GetCode(call.Err); {
		case call.Err == nil && request.Operation != auth.Sign:
			r.fireTrigger(triggerAcknowledgement, index)
		case call.Err != nil && r.isFaultFree && code != apierror.KeyDisabled && code != apierror.KeyDeleted && code != apierror.Conflict:
			r.Failf("refusal: seat %d refused %v without a fault: %v", index, request.Operation, call.Err)
		}
	}
}

// sendCreation sends a new request, or repeats an earlier one with a new expiry.
func (r *run) sendCreation() {
	if count := len(r.creations); count == maxCreationCount || count > 0 && r.drawChance(0.4) {
		r.sendRequest(seat.Full, r.AuthorizeRequest(*drawElement(r, r.creations)))
		return
	}
	request := r.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: drawElement(r, r.schemes), Count: 1 + r.Random.Uint32N(2)})
	r.creations = append(r.creations, request)
	r.sendRequest(seat.Full, request)
}

func (r *run) sendSignRequest() {
	if len(r.AcknowledgedKeys) == 0 {
		return
	}
	if request := r.NewSignRequest(drawElement(r, r.AcknowledgedKeys).ID); r.drawChance(0.5) {
		r.trackCall(r.StartDirectCall(request))
	} else {
		r.sendRequest(seat.Full, request)
	}
}

func (r *run) sendRefresh(seats seat.Set) {
	if len(r.AcknowledgedKeys) > 0 {
		r.sendRequest(seats, r.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: drawElement(r, r.AcknowledgedKeys).ID}))
	}
}

// sendLifecycleRequest spares the first key, so that one key always signs. It hedges as the SDK does.
func (r *run) sendLifecycleRequest() {
	if len(r.AcknowledgedKeys) < 2 {
		return
	}
	request := auth.Request{Operation: drawElement(r, lifecycleOperations), KeyID: drawElement(r, r.AcknowledgedKeys[1:]).ID}
	if request.Operation == auth.ScheduleDeletion {
		request.DeletionDelayMS = auth.MinDeletionDelay.Milliseconds()
	}
	authorized := r.AuthorizeRequest(request)
	for range 1 + r.Random.IntN(2) {
		r.sendRequest(seat.Full, authorized)
	}
}

// repeatCreation requires an answer to one earlier request. The checker compares it with any earlier answer.
func (r *run) repeatCreation() {
	if len(r.creations) > 0 {
		r.Nodes[r.drawSeat()].RequireCall(r.AuthorizeRequest(*drawElement(r, r.creations)))
	}
}
