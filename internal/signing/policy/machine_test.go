package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const testRoundTrip = 10 * time.Millisecond

// fixture is a client's Machine whose members answer probes unless they are stopped. It prepares each attempt at once.
type fixture struct {
	*Machine
	now      time.Time
	stopped  seat.Set
	prepares []Prepare
	sends    []Send
	finishes []Finish
	// hasFallback applies to each request. One that falls back is cancelled.
	hasFallback bool
}

func newFixture() *fixture {
	// With this seed and time, ties go to the lowest seats for Schnorr, and for the first ECDSA request.
	f := &fixture{Machine: NewMachine(Config{Budget: new(retry.Budget)}), now: time.Unix(7e8, 0)}
	for index := range f.peers {
		f.peers[index].latency.addRoundTrip(testRoundTrip, f.now)
	}
	for scheme := range f.estimates {
		f.estimates[scheme].addSample(testRoundTrip, testRoundTrip)
	}
	return f
}

func (f *fixture) applyEvent(event Event) {
	for _, action := range f.HandleEvent(f.now, event) {
		switch action := action.(type) {
		case Prepare:
			f.prepares = append(f.prepares, action)
			f.applyEvent(Prepared{AttemptID: action.AttemptID})
		case Send:
			f.sends = append(f.sends, action)
			for member := range (action.To &^ f.stopped).All() {
				if action.Kind == wire.KindProbe {
					f.applyEvent(Message{member, &wire.Message{Kind: wire.KindProbeReply}})
				}
			}
		case Fallback:
			f.applyEvent(Cancellation(action))
		case Finish:
			f.finishes = append(f.finishes, action)
		}
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	end := f.now.Add(duration)
	for next := f.GetNextDeadline(); !next.IsZero() && !next.After(end); next = f.GetNextDeadline() {
		f.now = next
		f.applyEvent(Tick{})
	}
	f.now = end
}

// startRequest returns the latest attempt. Request IDs are multiples of 7, so that they do not rotate the signers.
func (f *fixture) startRequest(scheme keyid.Scheme) Prepare {
	f.applyEvent(Request{ID: f.generateID() * seat.Count, Key: keyid.ID{Scheme: scheme}, Deadline: f.now.Add(RequestTimeout), HasFallback: f.hasFallback})
	return f.getLastAttempt()
}

func (f *fixture) getLastAttempt() (last Prepare) {
	if len(f.prepares) > 0 {
		last = f.prepares[len(f.prepares)-1]
	}
	return last
}

func (f *fixture) sendReplies(a Prepare, senders seat.Set, reply wire.Message) {
	reply.Kind, reply.Scheme, reply.AttemptID = wire.KindReply, f.attempts[a.AttemptID].request.Key.Scheme, a.AttemptID
	for sender := range senders.All() {
		f.applyEvent(Message{sender, &reply})
	}
}

func (f *fixture) completeAttempt(a Prepare, isValid bool) {
	f.sendReplies(a, a.Signers, wire.Message{Status: wire.StatusSigned})
	f.applyEvent(Combined{AttemptID: a.AttemptID, IsValid: isValid})
}

func (f *fixture) reportStall(a Prepare, from seat.Index, round byte, missing ...seat.Index) {
	f.applyEvent(Message{from, &wire.Message{Kind: wire.KindStallReport, AttemptID: a.AttemptID, Payload: []byte{byte(seat.NewSet(missing...)), round}}})
}

func (f *fixture) setCredits(scheme keyid.Scheme, credits int) {
	f.getFlow(flowID{scheme: scheme}).setGrants(credits, f.now)
}

func (f *fixture) setRoundTrip(members seat.Set, roundTrip time.Duration) {
	for member := range members.All() {
		f.peers[member].latency.minimums = [2]time.Duration{roundTrip, roundTrip}
	}
}

func (f *fixture) addFailure(members ...seat.Index) {
	f.failures.addFailure(seat.NewSet(members...), time.Second, f.now)
}

func TestSelection(t *testing.T) {
	first, others := seat.NewSet(0, 1, 2, 3), seat.NewSet(4, 5, 6)
	for name, test := range map[string]struct {
		prepare  func(f *fixture)
		expected seat.Set
	}{
		"equal members":        {func(*fixture) {}, first},
		"within the tolerance": {func(f *fixture) { f.setRoundTrip(seat.NewSet(0), testRoundTrip*5/4) }, first},
		"far member":           {func(f *fixture) { f.setRoundTrip(seat.NewSet(0), 2*testRoundTrip) }, seat.NewSet(1, 2, 3, 4)},
		"round trip does not decay": {func(f *fixture) {
			f.setRoundTrip(others, 2*testRoundTrip)
			f.now = f.now.Add(time.Hour)
		}, first},
		"excess": {func(f *fixture) { f.peers[0].latency.addExcess(time.Second, f.now) }, seat.NewSet(1, 2, 3, 4)},
		"excess of a pause decays": {func(f *fixture) {
			f.peers[0].latency.addExcess(3*time.Second, f.now.Add(-10*time.Second))
		}, first},
		"load":                   {func(f *fixture) { f.peers[0].load = ClientFreeLoad + 1 }, seat.NewSet(1, 2, 3, 4)},
		"failure before latency": {func(f *fixture) { f.setRoundTrip(others, time.Second); f.addFailure(0) }, seat.NewSet(1, 2, 3, 4)},
		"broken link":            {func(f *fixture) { f.addFailure(2, 3) }, seat.NewSet(0, 1, 2, 4)},
		"oldest failure": {func(f *fixture) {
			for _, member := range []seat.Index{6, 0, 1, 2} {
				f.addFailure(member)
			}
		}, seat.NewSet(3, 4, 5, 6)},
		"silence before failure": {func(f *fixture) {
			f.addFailure(6)
			for member := range seat.NewSet(0, 1, 2).All() {
				f.peers[member].recordMiss(f.now)
			}
		}, seat.NewSet(3, 4, 5, 6)},
		"4 silent members": {func(f *fixture) {
			for member := range first.All() {
				f.peers[member].recordMiss(f.now)
			}
		}, 0},
	} {
		f := newFixture()
		f.stopped = seat.Full
		test.prepare(f)
		require.Equal(t, test.expected, f.startRequest(keyid.Ed25519).Signers, name)
	}
}

func TestECDSAKeepsItsLastSetAndReturnsToItAfterAFailure(t *testing.T) {
	f, honest := newFixture(), seat.NewSet(0, 2, 4, 6)
	f.lastSigners = honest
	require.Equal(t, honest, f.startRequest(keyid.ECDSA).Signers)
	f.completeAttempt(f.getLastAttempt(), false)
	require.NotEqual(t, honest, f.getLastAttempt().Signers)
	f.now = f.now.Add(retry.MinBackoff)
	f.completeAttempt(f.getLastAttempt(), false)
	require.Equal(t, honest, f.getLastAttempt().Signers)
}

func TestSearchForAnHonestSetContinuesAcrossRequests(t *testing.T) {
	f, tried := newFixture(), map[seat.Set]bool{}
	// The failures expire between the requests, so each first attempt repeats one set.
	for range 2 {
		firstIndex := len(f.prepares)
		f.startRequest(keyid.ECDSA)
		for offset := range 18 {
			tried[f.prepares[firstIndex+offset].Signers] = true
			f.completeAttempt(f.prepares[firstIndex+offset], false)
		}
		f.applyEvent(Cancellation{RequestID: f.getLastAttempt().RequestID})
		f.now = f.now.Add(MaxFailurePeriod)
	}
	require.Len(t, tried, len(signerSets))
}

func TestStallBlamesOnlyThePeersWhoseRoundIsMissing(t *testing.T) {
	// Seat 0 omits round 1 to seat 1, whose round 2 the others therefore lack.
	for name, reporters := range map[string][]seat.Index{"cause first": {1, 2, 3}, "cause last": {2, 3, 1}} {
		f := newFixture()
		f.setCredits(keyid.ECDSA, 1)
		a := f.startRequest(keyid.ECDSA)
		f.sendReplies(a, a.Signers, wire.Message{Status: wire.StatusAccepted})
		f.advanceTime(2 * testRoundTrip)
		require.Equal(t, []Send{{To: a.Signers, Kind: wire.KindStallQuery, Scheme: keyid.ECDSA, AttemptID: a.AttemptID}}, f.sends, name)
		for _, reporter := range reporters {
			if reporter == 1 {
				f.reportStall(a, 1, wire.RoundCommitment, 0)
			} else {
				f.reportStall(a, reporter, wire.RoundOpening, 1)
			}
		}
		require.Positive(t, f.failures.getRecency(seat.NewSet(0, 1), f.now), name)
		require.Zero(t, f.failures.getRecency(seat.Full.Without(0), f.now), name)
	}
}

func TestStallAfterALateAcceptanceIsQueried(t *testing.T) {
	f := newFixture()
	f.setCredits(keyid.ECDSA, 1)
	a := f.startRequest(keyid.ECDSA)
	f.sendReplies(a, a.Signers.Without(0), wire.Message{Status: wire.StatusAccepted})
	f.advanceTime(2 * testRoundTrip)
	f.sendReplies(a, seat.NewSet(0), wire.Message{Status: wire.StatusAccepted})
	f.advanceTime(2 * testRoundTrip)
	require.Equal(t, wire.KindStallQuery, f.sends[len(f.sends)-1].Kind)
}

func TestLateAttemptIsHedgedOrReplaced(t *testing.T) {
	const hedgeDelay = testRoundTrip * 3 / 2
	for name, test := range map[string]struct {
		credits      int
		hasNoBudget  bool
		expected     retry.Reason
		expectedTime time.Duration
	}{
		"free credit": {4, false, retry.Hedge, hedgeDelay},
		"no budget":   {4, true, retry.Failover, hedgeDelay + retry.MinFailoverTimeout},
		"congested":   {1, false, retry.Failover, hedgeDelay + retry.MinFailoverTimeout},
	} {
		f := newFixture()
		f.stopped = seat.NewSet(0)
		for f.setCredits(keyid.Ed25519, test.credits); test.hasNoBudget && f.config.Budget.TakeHedge(); {
		}
		a := f.startRequest(keyid.Ed25519)
		f.sendReplies(a, a.Signers.Without(0), wire.Message{Status: wire.StatusSigned})
		f.advanceTime(test.expectedTime - 1)
		require.Len(t, f.prepares, 1, name)
		f.advanceTime(retry.MinBackoff * time.Duration(countTrue(test.hasNoBudget)))
		f.advanceTime(1)
		require.Equal(t, []any{test.expected, false}, []any{f.prepares[1].Reason, f.prepares[1].Signers.Has(0)}, name)
		require.Equal(t, test.expected == retry.Hedge, f.IsRunning(a.AttemptID), name)
	}
}

func TestAttemptIsLateOnlyAfterThoseBeforeIt(t *testing.T) {
	f := newFixture()
	for index := range f.peers {
		f.peers[index].load = int(testRoundTrip / QueueTimePerLoad)
	}
	f.startRequest(keyid.Ed25519)
	require.Equal(t, f.now.Add(testRoundTrip+testRoundTrip*3/2), f.GetNextDeadline())
}

func TestOneUnidentifiedCorruptSignerIsLeftWithinThreeAttempts(t *testing.T) {
	for corrupt := range seat.Full.All() {
		f := newFixture()
		for f.startRequest(keyid.ECDSA); f.getLastAttempt().Signers.Has(corrupt); {
			f.completeAttempt(f.getLastAttempt(), false)
		}
		require.LessOrEqual(t, len(f.prepares), 3, "seat %d", corrupt)
	}
}

// The signers answer probes at once, and starts after a second.
func TestSlowSignersGetLongerTimeouts(t *testing.T) {
	f := newFixture()
	f.setCredits(keyid.Ed25519, 1)
	f.startRequest(keyid.Ed25519)
	f.advanceTime(time.Second)
	require.Len(t, f.prepares, 4)
}

// The client has no estimate yet, and redials have used its hedges. Each attempt finds one more stopped member.
func TestRequestWithoutHedgesPassesThreeStoppedMembers(t *testing.T) {
	f := newFixture()
	f.estimates[keyid.Ed25519], f.stopped = estimate{}, seat.NewSet(0, 4, 5)
	f.setRoundTrip(seat.NewSet(5), 2*testRoundTrip)
	f.setRoundTrip(seat.NewSet(6), 3*testRoundTrip)
	for f.config.Budget.TakeHedge() {
	}
	startTime := f.now
	for a := f.startRequest(keyid.Ed25519); a.Signers&f.stopped != 0; a = f.getLastAttempt() {
		f.sendReplies(a, a.Signers&^f.stopped, wire.Message{Status: wire.StatusSigned})
		f.advanceTime(time.Millisecond)
		require.Less(t, f.now.Sub(startTime), RequestTimeout/3)
	}
}

func TestAttemptsSurviveAPauseOfTheQuorum(t *testing.T) {
	f := newFixture()
	f.stopped = seat.Full
	f.setCredits(keyid.Ed25519, 1)
	a := f.startRequest(keyid.Ed25519)
	f.advanceTime(time.Second)
	for member := range seat.Full.All() {
		f.applyEvent(Message{member, &wire.Message{Kind: wire.KindProbeReply}})
	}
	f.advanceTime(retry.MinBackoff)
	f.completeAttempt(a, true)
	require.Equal(t, []Finish{{RequestID: a.RequestID, AttemptID: a.AttemptID}}, f.finishes)
	require.Len(t, f.prepares, 1)
	require.Zero(t, f.GetUsage())
	require.Zero(t, f.GetNextDeadline())
}

func TestRefusal(t *testing.T) {
	for name, test := range map[string]struct {
		stopped     seat.Set
		hasFallback bool
		expected    apierror.Code
		maxLatency  time.Duration
	}{
		"3 stopped":                {seat.NewSet(0, 1, 2), true, apierror.Overloaded, RequestTimeout},
		"4 stopped":                {seat.NewSet(0, 1, 2, 3), false, apierror.NoQuorum, RequestTimeout},
		"4 stopped, with fallback": {seat.NewSet(0, 1, 2, 3), true, apierror.Unavailable, RequestTimeout * 6 / 10},
	} {
		f := newFixture()
		f.stopped, f.hasFallback = test.stopped, test.hasFallback
		f.startRequest(keyid.Ed25519)
		f.advanceTime(test.maxLatency)
		require.Len(t, f.finishes, 1, name)
		require.Equal(t, test.expected, f.finishes[0].Err.Code, name)
		require.Zero(t, f.GetUsage(), name)
	}
}

func TestOutputsOfAReplacedAttemptAreCombined(t *testing.T) {
	f := newFixture()
	f.setCredits(keyid.Ed25519, 1)
	f.stopped = seat.NewSet(0)
	first := f.startRequest(keyid.Ed25519)
	f.sendReplies(first, first.Signers.Without(0), wire.Message{Status: wire.StatusSigned})
	f.advanceTime(2 * retry.MinFailoverTimeout)
	require.False(t, f.IsRunning(first.AttemptID))
	actions := f.HandleEvent(f.now, Message{0, &wire.Message{Kind: wire.KindReply, Scheme: keyid.Ed25519, AttemptID: first.AttemptID, Status: wire.StatusSigned}})
	require.Contains(t, actions, Combine{AttemptID: first.AttemptID})
}

func TestOutageLeavesOneCredit(t *testing.T) {
	f := newFixture()
	f.stopped = seat.NewSet(0, 1, 2, 3)
	f.startRequest(keyid.Ed25519)
	f.advanceTime(RequestTimeout)
	require.Equal(t, 1, f.getFlow(flowID{scheme: keyid.Ed25519}).queue.GetLoad().Credits)
}

func TestClientCutsTheGrantsOfSlowSignersOnlyAfterAnOutage(t *testing.T) {
	f := newFixture()
	f.stopped = seat.NewSet(0, 1, 2, 3)
	f.startRequest(keyid.Ed25519)
	f.advanceTime(RequestTimeout)
	f.stopped = 0
	for index := range seat.Full.All() {
		f.recordMessage(index, &wire.Message{})
	}
	for _, expectedCredits := range []int{25, 25, 100} {
		prepare := f.startRequest(keyid.Ed25519)
		f.now = f.now.Add(100 * time.Millisecond)
		f.sendReplies(prepare, prepare.Signers, wire.Message{Status: wire.StatusSigned, Credits: 100})
		require.Equal(t, expectedCredits, f.getFlow(flowID{scheme: keyid.Ed25519}).queue.GetLoad().Credits)
		f.advanceTime(RequestTimeout)
	}
}

func TestRetryAfterAnOutdatedNonceWaitsForAllReplies(t *testing.T) {
	for _, lastStatus := range []wire.Status{wire.StatusRetry, wire.StatusSigned} {
		f := newFixture()
		first := f.startRequest(keyid.Ed25519)
		f.sendReplies(first, first.Signers.Without(0), wire.Message{Status: wire.StatusRetry})
		require.Len(t, f.prepares, 1)
		f.sendReplies(first, seat.NewSet(0), wire.Message{Status: lastStatus})
		require.Len(t, f.prepares, 2)
	}
}
