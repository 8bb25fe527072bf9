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
	// WindowCost is the work that a signer lets all coordinators keep in flight, in Schnorr requests. It keeps a group
	// busy across a round trip of 30 ms, and takes a group with 2 CPUs less than half a second.
	WindowCost = 256
	// windowRoundTrip is that round trip. Across a longer one, up to maxWindowFactor windows of ECDSA requests are in the network, and in no queue.
	windowRoundTrip, maxWindowFactor = 30 * time.Millisecond, 4
	// ecdsaCost is below the ratio of the CPU times, because an ECDSA request also stays in flight longer.
	ecdsaCost = 8
	// MemberCost covers the API call and the 4 verifications of a Schnorr request that a member coordinates.
	MemberCost = 4
	// MaxRequestLifetime bounds a request on a signer. A Ledger keeps a grant that long, because otherwise delay would raise the grants.
	MaxRequestLifetime = 2 * time.Second
	// Equal shares in flight give unequal rates if latencies differ. So a credential that has been served
	// much less than another, over about two sweepIntervals, gets catchUpFactor times its share.
	sweepInterval = 125 * time.Millisecond
	catchUpFactor = 3
	// One credit on each of many flows can still be too much, so their requests then wait delayPerFlow for each flow.
	delayPerFlow = time.Millisecond
)

func (f Flow) getCost() int {
	switch {
	case f.Scheme == keyid.ECDSA:
		return ecdsaCost
	case f.Coordinator < seat.Count:
		return MemberCost
	}
	return 1
}

// GetMaxCredits returns the credits of a client that has an idle group to itself.
func GetMaxCredits(scheme keyid.Scheme) int {
	return WindowCost / Flow{Coordinator: seat.Count, Scheme: scheme}.getCost()
}

// GetMaxMemberCredits is GetMaxCredits for a member that coordinates.
func GetMaxMemberCredits(scheme keyid.Scheme) int { return WindowCost / Flow{Scheme: scheme}.getCost() }

// GetWindowFactor returns the number of requests that one credit covers across a round trip. One window of Schnorr requests is all that a signer has nonces for.
func GetWindowFactor(scheme keyid.Scheme, roundTrip time.Duration) float64 {
	if scheme != keyid.ECDSA {
		return 1
	}
	return min(1+roundTrip.Seconds()/windowRoundTrip.Seconds(), maxWindowFactor)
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

type credentialLoad struct {
	flowCount int
	// recentCost is the cost of the credential's requests, halved at each sweep.
	recentCost int
}

// Ledger divides a signer's window equally among the credentials, and the share of
// each among its flows. A flow may also use what the others leave, up to about twice its demand, so that
// the credits of hundreds of light flows do not add up to a flood. The zero value
// is ready, and safe for concurrent use.
type Ledger struct {
	mutex       sync.Mutex
	grants      map[Flow]grant
	credentials map[string]credentialLoad
	totalCost   int
	// starved last needed more than half of its credits, at starvedTime, while it was served less than another credential.
	starved     string
	starvedTime time.Time
	sweepTime   time.Time
}

// GrantCredits returns the number of requests, at least 1, that a flow may keep in
// flight. demand is the number that it has, running or waiting.
func (l *Ledger) GrantCredits(flow Flow, demand int, now time.Time) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.grants == nil || now.Sub(l.sweepTime).Abs() >= sweepInterval {
		l.sweepGrants(now)
	}
	cost, own := flow.getCost(), l.credentials[flow.CredentialID]
	previous, isKnown := l.grants[flow]
	if !isKnown {
		own.flowCount++
	}
	own.recentCost += cost
	l.credentials[flow.CredentialID] = own
	share, factor := WindowCost/len(l.credentials), 1
	for credentialID, other := range l.credentials {
		if credentialID != flow.CredentialID {
			// A credential with hundreds of flows has one request in flight on each, so every other credential may have as many.
			share = max(share, other.flowCount)
			if own.recentCost < other.recentCost*3/4 {
				factor = catchUpFactor
			}
		}
	}
	l.totalCost -= previous.cost
	maxBorrowed, maxCharged := 2*demand+1, demand
	if len(l.credentials) > 1 {
		// Uncharged credits would let many flows fill the signer's queue ahead of another credential's share.
		maxBorrowed, maxCharged = 2*demand-1, 2*demand-1
	}
	credits := max(factor*share/own.flowCount/cost, min((WindowCost-l.totalCost)/cost, maxBorrowed), 1)
	// More than one window in flight would outrun a signer's nonces for that coordinator.
	credits = min(credits, WindowCost/cost)
	if factor > 1 && demand > credits/2 {
		l.starved, l.starvedTime = flow.CredentialID, now
	}
	// A flow's first request is free, so that many light flows leave the window to a heavy one.
	l.grants[flow] = grant{max(min(maxCharged, credits)-1, 0) * cost, now}
	l.totalCost += l.grants[flow].cost
	return credits
}

// ReleaseCredits leaves the grant of a flow that has no request in flight to the others.
func (l *Ledger) ReleaseCredits(flow Flow) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if granted, isKnown := l.grants[flow]; isKnown {
		l.totalCost -= granted.cost
		l.grants[flow] = grant{0, granted.time}
	}
}

// GetDelay returns how long a credential's request must wait, so that a credential that is served less can catch up.
func (l *Ledger) GetDelay(credentialID string, now time.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := l.credentials[credentialID]
	if now.Sub(l.starvedTime).Abs() > sweepInterval || own.recentCost <= l.credentials[l.starved].recentCost {
		return 0
	}
	return min(time.Duration(own.flowCount-1)*delayPerFlow, RetryAfter/2)
}

// sweepGrants drops the expired grants, and recomputes the totals.
func (l *Ledger) sweepGrants(now time.Time) {
	if l.grants == nil {
		l.grants = map[Flow]grant{}
	}
	previous := l.credentials
	l.credentials, l.totalCost, l.sweepTime = map[string]credentialLoad{}, 0, now
	for flow, granted := range l.grants {
		if now.Sub(granted.time).Abs() >= MaxRequestLifetime {
			delete(l.grants, flow)
			continue
		}
		l.totalCost += granted.cost
		l.credentials[flow.CredentialID] = credentialLoad{l.credentials[flow.CredentialID].flowCount + 1, previous[flow.CredentialID].recentCost / 2}
	}
}
