package simulator

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// maxCreationCount bounds the distinct create requests, and so the shards.
	maxCreationCount = 4
	// maxSignLatency is the limit in P1.
	maxSignLatency = 2 * time.Second
	// maxCopyDelay bounds the time for which a copy of a change is in transit to another member.
	maxCopyDelay = 4 * time.Second
	// revocableCredentialID names the credential that the operator revokes during a run.
	revocableCredentialID = "revocable"
)

var lifecycleOperations = []auth.Operation{
	auth.DisableKey, auth.DisableKey, auth.EnableKey, auth.EnableKey, auth.ScheduleDeletion, auth.CancelDeletion, auth.CancelDeletion, auth.SetOwner, auth.SetOwner,
}

type workload struct {
	creations []*auth.Request
	// firstScheme is the index in run.schemes of the first creation. The others follow in turn.
	firstScheme   int
	openCallCount int
}

func (r *run) startWorkload() {
	r.firstScheme = r.Random.IntN(len(r.schemes))
	for _, source := range []struct {
		meanInterval time.Duration
		send         func(seat.Set)
	}{
		{time.Second, r.sendCreation},
		{150 * time.Millisecond, r.sendSignRequest},
		{5 * time.Second, r.sendRefresh},
		{time.Second, r.sendLifecycleRequest},
		{10 * time.Second, r.revokeCredential},
	} {
		r.repeatTask(source.meanInterval, func() {
			if r.isInjecting {
				source.send(seat.Full)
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
		case call.Err != nil && r.isFaultFree && code != apierror.KeyDisabled && code != apierror.KeyDeleted && code != apierror.Conflict && !r.mayLackAuthorization(request, code):
			r.Failf("refusal: seat %d refused %v without a fault: %v", index, request.Operation, call.Err)
		}
	}
}

// mayLackAuthorization reports whether a refusal has its cause: the credential is revoked, or the
// key has had an owner that the request does not satisfy, or is about to, since the request was signed.
func (r *run) mayLackAuthorization(request *auth.Request, code apierror.Code) bool {
	if r.Topology.FindCredential(request.CredentialID) == nil {
		return code == apierror.Unauthenticated || code == apierror.PermissionDenied
	}
	c := r.checker
	if code != apierror.PermissionDenied || !request.Operation.RequiresOwner() {
		return false
	}
	// A member may lag behind the certified log by a heartbeat.
	firstAt := r.now - r.GetWallTime().Sub(time.UnixMilli(request.ExpiresAtMS).Add(-requestLifetime)) - member.IdleTickInterval
	for index := c.state.Index; ; index-- {
		if key, err := c.findKey(request, index); err == nil && ownership.VerifyOwner(request, ClusterID, key.Owner) != nil {
			return true
		}
		if index == 0 || c.history[index].certifiedAt < firstAt {
			return c.isChangeProposed(request.KeyID, auth.SetOwner)
		}
	}
}

// sendCreation sends a new request, or repeats an earlier one with a new expiry.
func (r *run) sendCreation(seats seat.Set) {
	if count := len(r.creations); count == maxCreationCount || count > 0 && r.drawChance(0.4) {
		r.sendRequest(seats, r.AuthorizeRequest(*drawElement(r, r.creations)))
		return
	}
	scheme := r.schemes[(r.firstScheme+len(r.creations))%len(r.schemes)]
	request := r.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: scheme, Count: 1 + r.Random.Uint32N(2)})
	r.creations = append(r.creations, request)
	r.sendRequest(seats, request)
}

func (r *run) sendSignRequest(seats seat.Set) {
	if len(r.AcknowledgedKeys) == 0 {
		return
	}
	if request := r.varyAuthorization(r.NewSignRequest(drawElement(r, r.AcknowledgedKeys).ID)); r.drawChance(0.5) {
		r.trackCall(r.StartDirectCall(request))
	} else {
		r.sendRequest(seats, request)
	}
}

func (r *run) sendRefresh(seats seat.Set) {
	if len(r.AcknowledgedKeys) > 0 {
		r.sendRequest(seats, r.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: drawElement(r, r.AcknowledgedKeys).ID}))
	}
}

// varyAuthorization sometimes signs a request with the revocable credential, or as a former or future owner.
func (r *run) varyAuthorization(request *auth.Request) *auth.Request {
	owner := r.getOwnerKey(request.KeyID)
	if r.drawChance(0.2) {
		request.Sign(ClusterID, revocableCredentialID, r.CredentialKey)
	}
	if r.drawChance(0.3) {
		owner = drawElement(r, r.ownerKeys[:])
	}
	return r.addOwnerSignature(request, owner)
}

func (r *run) newLifecycleRequest(operation auth.Operation, id keyid.ID) *auth.Request {
	request := auth.Request{Operation: operation, KeyID: id}
	switch operation {
	case auth.ScheduleDeletion:
		request.DeletionDelayMS = auth.MinDeletionDelay.Milliseconds()
	case auth.SetOwner:
		request.Owner = encodeOwner(drawElement(r, r.ownerKeys[:]))
	}
	return r.addOwnerSignature(r.AuthorizeRequest(request), r.getOwnerKey(id))
}

// sendLifecycleRequest spares the first key, so that one key always signs, and prefers the second, so
// that changes conflict. Copies of the request reach other members at once, or after later changes.
func (r *run) sendLifecycleRequest(seats seat.Set) {
	if len(r.AcknowledgedKeys) < 2 {
		return
	}
	id := r.AcknowledgedKeys[1].ID
	if r.drawChance(0.4) {
		id = drawElement(r, r.AcknowledgedKeys[1:]).ID
	}
	authorized := r.varyAuthorization(r.newLifecycleRequest(drawElement(r, lifecycleOperations), id))
	r.sendRequest(seats, authorized)
	for range r.Random.IntN(3) {
		r.scheduleStep(r.DrawDuration(0, drawElement(r, []time.Duration{0, maxCopyDelay})), func() { r.sendRequest(seat.Full, authorized) })
	}
}

// addRevocableCredential changes the topology, and so precedes the start of the nodes.
func (r *run) addRevocableCredential() {
	r.UpdateTopology(func(next *topology.Topology) {
		credential := next.Credentials[0]
		credential.ID = revocableCredentialID
		next.Credentials = append(next.Credentials, credential)
	})
}

func (r *run) revokeCredential(seats seat.Set) {
	if r.Topology.FindCredential(revocableCredentialID) != nil {
		r.RevokeCredential(revocableCredentialID)
		r.PushTopology(seats & r.drawSeats(1+r.Random.IntN(seat.Count)))
	}
}

// scheduleDueDeletion runs the group without faults, schedules a deletion, and stops
// all nodes shortly before it is due. The deletion then completes among the faults.
func (r *run) scheduleDueDeletion() {
	for _, node := range r.Nodes {
		node.Start()
	}
	r.WaitForConvergence(convergenceTimeout)
	id := r.Nodes[0].CreateKeys(r.schemes[0], 2)[1].ID
	// The delay counts from the expiry, and the group must run for all of it.
	request := r.newLifecycleRequest(auth.ScheduleDeletion, id)
	request.ExpiresAtMS = r.GetWallTime().Add(10 * time.Second).UnixMilli()
	request.Sign(ClusterID, CredentialID, r.CredentialKey)
	deleteAt := time.UnixMilli(r.Nodes[0].RequireCall(request).Keys[0].DeleteAtMS)
	r.WaitUntil(convergenceTimeout, "the ticks that fix the deletion time", func() bool { return len(r.checker.state.RecentDeletions) == 0 })
	r.AdvanceTime(deleteAt.Sub(r.GetWallTime()) - r.DrawDuration(0, 5*time.Second))
	for _, node := range r.Nodes {
		node.Kill()
		// The stop exceeds the maximum absence.
		r.ReadmitSeat(node.Seat)
	}
	r.AdvanceTime(r.Topology.Settings.GetMaxAbsence() + 5*time.Second)
}

// repeatCreation requires an answer to one earlier request. The checker compares it with any earlier answer.
func (r *run) repeatCreation() {
	if len(r.creations) > 0 {
		r.Nodes[r.drawSeat()].RequireCall(r.AuthorizeRequest(*drawElement(r, r.creations)))
	}
}
