package simulator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

const (
	requestLifetime = 2 * time.Minute
	// callTimeout exceeds the longest time that a running member takes to answer.
	callTimeout = 35 * time.Second
)

var errConnectionLost = apierror.New(apierror.Unavailable, "the simulated node is not running")

// Call is one request to one node. Partitions do not apply to clients.
type Call struct {
	Request *auth.Request
	// OnDone, unless it is nil, runs when IsDone becomes true.
	OnDone func()

	IsDone bool
	Err    error
	// Keys answers a request that goes through the log, and Result a Sign request.
	Keys    []keyring.Key
	Result  *signing.Result
	Latency time.Duration
	// Unhealed and UnhealedRunning answer a RefreshKey request.
	Unhealed, UnhealedRunning seat.Set

	group *Group
	// seat answers the request. It is clientSeat in a direct call.
	seat      seat.Index
	startedAt time.Duration
	// savedIndex and savedEpoch are what 4 members had acknowledged at startedAt.
	savedIndex, savedEpoch uint64
	// wasRevoked is true if 4 members had confirmed the revocation of the credential at startedAt.
	wasRevoked bool
	// node is the machine that has answered, or nil.
	node       *Node
	isAnswered bool
}

// AuthorizeRequest signs a copy of request. It sets a new expiry, and a unique
// request ID unless there is one.
func (g *Group) AuthorizeRequest(request auth.Request) *auth.Request {
	if g.requestCount++; request.RequestID == "" {
		request.RequestID = fmt.Sprint("request-", g.requestCount)
	}
	request.ExpiresAtMS = g.GetWallTime().Add(requestLifetime).UnixMilli()
	request.Sign(g.Topology.ClusterID, g.credentialID, g.CredentialKey)
	return &request
}

// NewSignRequest returns an authorized request to sign a unique digest.
func (g *Group) NewSignRequest(id keyid.ID) *auth.Request {
	digest := sha256.Sum256(fmt.Append(nil, "message-", g.requestCount))
	return g.addOwnerSignature(g.AuthorizeRequest(auth.Request{Operation: auth.Sign, KeyID: id, Message: digest[:]}), g.getOwnerKey(id))
}

func (g *Group) newCall(index seat.Index, request *auth.Request) *Call {
	call := &Call{Request: request, group: g, seat: index, startedAt: g.now}
	g.checker.observeRequest(call)
	return call
}

// StartCall sends a request of any operation to the node, and does not advance the time.
func (n *Node) StartCall(request *auth.Request) *Call {
	call, p := n.group.newCall(n.Seat, request), n.process
	if p == nil {
		call.finishCall(errConnectionLost)
		return call
	}
	p.calls = append(slices.DeleteFunc(p.calls, func(other *Call) bool { return other.isAnswered }), call)
	answer := func(keys []keyring.Key, result *signing.Result, err error) {
		if !p.isAlive() {
			return
		}
		if call.isAnswered {
			n.group.Failf("reply: seat %d answered %s twice", n.Seat, request.RequestID)
		}
		call.Keys, call.Result, call.node = keys, result, n
		call.finishCall(err)
	}
	p.AfterFunc(0, func() {
		switch {
		case request.Operation == auth.Sign:
			p.serveSignRequest(request, call.startedAt, func(result *signing.Result, err error) { answer(nil, result, err) })
		case n.Member == nil:
			answer(nil, nil, errConnectionLost)
		default:
			n.Member.Submit(context.Background(), request, func(reply member.Reply) {
				call.Unhealed, call.UnhealedRunning = reply.Unhealed, reply.UnhealedRunning
				answer(reply.Keys, nil, reply.Err)
			})
			n.ScheduleFlush()
		}
	})
	return call
}

// serveSignRequest follows the API server, which checks the age of unread data and the capacity before the credential.
func (p *process) serveSignRequest(request *auth.Request, sentAt time.Duration, answer func(*signing.Result, error)) {
	service := p.node.Signing
	p.runWork(new(workQueue), apiRequestCost, func() {
		if group := p.node.group; group.CPUSlowdown > 0 && group.now-sentAt >= admission.MaxWaitTime {
			answer(nil, apierror.NewOverloaded(admission.RetryAfter, "the simulated node cannot read its requests in time"))
			return
		}
		if err := service.Coordinator.CheckCapacity(request); err != nil {
			answer(nil, err)
			return
		}
		p.chargeCPU(credentialCost)
		if err := request.VerifyCredential(p.node.topology.Topology); err != nil {
			answer(nil, err)
			return
		}
		service.Coordinator.StartSign(request, func(result *signing.Result, err error) {
			if err == nil {
				p.chargeCPU(apiResponseCost)
			}
			answer(result, err)
		})
	})
}

// finishCall delivers the reply in a later event, after the rest of the node's Flush.
func (c *Call) finishCall(err error) {
	if c.isAnswered {
		return
	}
	g := c.group
	c.isAnswered = true
	g.ScheduleTask(0, func() {
		c.IsDone, c.Err, c.Latency = true, err, g.now-c.startedAt
		g.Logf("seat %d: reply to %v %s after %s: error %v", c.seat, c.Request.Operation, c.Request.RequestID, c.Latency, err)
		g.checker.observeReply(c)
		if c.OnDone != nil {
			c.OnDone()
		}
	})
}

// RunCall is StartCall, and runs events until the reply arrives.
func (n *Node) RunCall(request *auth.Request) *Call {
	n.group.t.Helper()
	call := n.StartCall(request)
	if !n.group.RunUntil(callTimeout, func() bool { return call.IsDone }) {
		n.group.Failf("reply: seat %d did not answer %v within %s", n.Seat, request.Operation, callTimeout)
	}
	return call
}

// RequireCall is RunCall, and fails the test on an error.
func (n *Node) RequireCall(request *auth.Request) *Call {
	n.group.t.Helper()
	call := n.RunCall(request)
	if call.Err != nil {
		n.group.Failf("refusal: seat %d refused %v: %v", n.Seat, request.Operation, call.Err)
	}
	return call
}

// CreateKeys creates count keys through the node, or fails the test.
func (n *Node) CreateKeys(scheme keyid.Scheme, count int) []keyring.Key {
	n.group.t.Helper()
	return n.RequireCall(n.group.AuthorizeRequest(auth.Request{Operation: auth.CreateKey, Scheme: scheme, Count: uint32(count)})).Keys
}

// RefreshKey refreshes a key through the node and returns the saved epoch, or fails the test.
func (n *Node) RefreshKey(id keyid.ID) uint64 {
	n.group.t.Helper()
	return n.RequireCall(n.group.AuthorizeRequest(auth.Request{Operation: auth.RefreshKey, KeyID: id})).Keys[0].Epoch
}

// RequireSignature signs with the node as coordinator, or fails the test. The checker verifies the result.
func (n *Node) RequireSignature(id keyid.ID) *signing.Result {
	n.group.t.Helper()
	return n.RequireCall(n.group.NewSignRequest(id)).Result
}
