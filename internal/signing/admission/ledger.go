// Package admission decides which signing work starts, waits or is refused.
//
// Each signer's Ledger grants every flow a number of credits, and the flow's
// coordinator keeps at most that many requests in flight. The others wait in its
// Queue, and are refused there before they cost a signer any work. Because every flow
// has at least one credit, a signer applies the same two types to its ECDSA
// sessions, of which hundreds at once would all be late. journal/admission.md has the reasons.
package admission

import (
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// windowCost is the work that a signer lets all coordinators keep in flight, in Schnorr requests. It keeps a group
	// busy across a round trip of 30 ms, and takes a group with 2 CPUs less than half a second.
	windowCost = 256
	// ecdsaCost is below the ratio of the CPU times, because an ECDSA request also stays in flight longer.
	ecdsaCost = 8
	// demandLifetime is how long a Ledger keeps a grant that no request renews.
	demandLifetime = 500 * time.Millisecond
)

func getCost(scheme keyid.Scheme) int {
	if scheme == keyid.ECDSA {
		return ecdsaCost
	}
	return 1
}

// GetMaxCredits returns the credits of a flow that has an idle group to itself.
func GetMaxCredits(scheme keyid.Scheme) int { return windowCost / getCost(scheme) }

// Flow is the requests of one credential and scheme that one coordinator sends.
type Flow struct {
	Coordinator  uint64
	CredentialID string
	Scheme       keyid.Scheme
}

type grant struct {
	cost int
	time time.Time
}

// Ledger divides a signer's window equally among the credentials, and the share of
// each among its flows. A flow may also use what the others leave. The zero value
// is ready, and safe for concurrent use.
type Ledger struct {
	mutex sync.Mutex
	// grants omits the flows with only one request, which every flow may always send.
	grants     map[Flow]grant
	flowCounts map[string]int
	totalCost  int
	sweepTime  time.Time
}

// GrantCredits returns the number of requests, at least 1, that a flow may keep in
// flight. demand is the number that it has, running or waiting.
func (l *Ledger) GrantCredits(flow Flow, demand int, now time.Time) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.grants == nil {
		l.grants, l.flowCounts = map[Flow]grant{}, map[string]int{}
	}
	if now.Sub(l.sweepTime).Abs() >= demandLifetime {
		l.sweepTime = now
		for other, granted := range l.grants {
			if now.Sub(granted.time).Abs() >= demandLifetime {
				l.removeGrant(other)
			}
		}
	}
	l.removeGrant(flow)
	otherCount, maxFlowCount := 0, 0
	for credentialID, count := range l.flowCounts {
		if credentialID != flow.CredentialID {
			otherCount, maxFlowCount = otherCount+1, max(maxFlowCount, count)
		}
	}
	// A credential with hundreds of flows has one request in flight on each, so every other credential may have as many.
	share := max(windowCost/(otherCount+1), maxFlowCount) / (l.flowCounts[flow.CredentialID] + 1)
	cost := getCost(flow.Scheme)
	credits := max(max(share, windowCost-l.totalCost)/cost, 1)
	if demand > 1 {
		l.grants[flow] = grant{min(demand, credits) * cost, now}
		l.totalCost += l.grants[flow].cost
		l.flowCounts[flow.CredentialID]++
	}
	return credits
}

func (l *Ledger) removeGrant(flow Flow) {
	granted, isGranted := l.grants[flow]
	if !isGranted {
		return
	}
	delete(l.grants, flow)
	l.totalCost -= granted.cost
	if l.flowCounts[flow.CredentialID]--; l.flowCounts[flow.CredentialID] == 0 {
		delete(l.flowCounts, flow.CredentialID)
	}
}
