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
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// windowCost is the work that a signer lets all coordinators keep in flight, in Schnorr requests. It keeps a group
	// busy across a round trip of 30 ms, and takes a group with 2 CPUs less than half a second.
	windowCost = 256
	// ecdsaCost is below the ratio of the CPU times, because an ECDSA request also stays in flight longer.
	ecdsaCost = 8
	// memberCost covers the API call and the 4 verifications of a Schnorr request that a member coordinates.
	memberCost = 2
	// demandLifetime is how long a Ledger keeps a grant that no request renews. If a slow request could outlast it, delay would raise the grants.
	demandLifetime = 2 * time.Second
)

func (f Flow) getCost() int {
	switch {
	case f.Scheme == keyid.ECDSA:
		return ecdsaCost
	case f.Coordinator < seat.Count:
		return memberCost
	}
	return 1
}

// GetMaxCredits returns the credits of a client that has an idle group to itself.
func GetMaxCredits(scheme keyid.Scheme) int {
	return windowCost / Flow{Coordinator: seat.Count, Scheme: scheme}.getCost()
}

// Flow is the requests of one credential and scheme that one coordinator sends.
type Flow struct {
	// Coordinator is the seat of a member, or a higher number for clients.
	Coordinator  uint64
	CredentialID string
	Scheme       keyid.Scheme
}

type grant struct {
	cost int
	time time.Time
}

// Ledger divides a signer's window equally among the credentials, and the share of
// each among its flows. A flow may also use what the others leave, up to about twice its demand, so that
// the credits of hundreds of light flows do not add up to a flood. The zero value
// is ready, and safe for concurrent use.
type Ledger struct {
	mutex      sync.Mutex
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
	cost := flow.getCost()
	credits := max(share/cost, min((windowCost-l.totalCost)/cost, 2*demand+1), 1)
	// A flow's first request is free, so that many light flows leave the window to a heavy one.
	l.grants[flow] = grant{max(min(demand, credits)-1, 0) * cost, now}
	l.totalCost += l.grants[flow].cost
	l.flowCounts[flow.CredentialID]++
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
