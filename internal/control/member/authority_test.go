package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/absence"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

const testPeer = 1

// fixture is the clock and the log of seat 0.
type fixture struct {
	*authority
	uptime time.Duration
}

func (f *fixture) GetUptime() time.Duration  { return f.uptime }
func (f *fixture) GetWallTime() time.Time    { return time.UnixMilli(0).Add(f.uptime) }
func (f *fixture) GetCertifiedIndex() uint64 { return 1 }

func newFixture(t *testing.T) *fixture {
	f, state := &fixture{}, exchangetest.NewGroup(t, roster.Scope{}).State
	f.authority = &authority{
		log: f, state: state, peers: &peerTable{clock: f, seats: seat.Full.Without(0)},
		absences: absence.NewTracker(0, f, topology.NewSettings(), absence.Record{}, 0, 0),
		topology: &topologyStore{Signed: &topology.Signed{Topology: &topology.Topology{Settings: topology.NewSettings(), Groups: make([]topology.Group, 1)}}},
	}
	f.absences.AddPresence(testPeer)
	return f
}

// advanceTime ends with a second in which the member runs.
func (f *fixture) advanceTime(duration time.Duration) {
	f.uptime += duration - time.Second
	f.absences.Advance(f.topology.Settings)
	f.uptime += time.Second
}

func TestAuthorityRefusesPeersByOrderLogAndAbsence(t *testing.T) {
	missEntry := func(f *fixture) { f.advanceTime(topology.DefaultMaxAbsence) }
	waitLonger := func(f *fixture) { f.advanceTime(f.topology.Settings.GetTickPeriod() + time.Millisecond) }
	readmit := func(f *fixture) { f.absences.AddOrder(testPeer, 1) }
	fence := func(f *fixture) { f.state.Seats[testPeer].IsFenced = true }
	type changes []func(*fixture)
	for name, test := range map[string]struct {
		changes      changes
		isAuthorized bool
		expected     State
	}{
		"current":               {isAuthorized: true},
		"absent for the limit":  {changes: changes{missEntry}, isAuthorized: true},
		"absent for longer":     {changes: changes{missEntry, waitLonger}, expected: StateExpired},
		"readmitted":            {changes: changes{missEntry, waitLonger, readmit}, isAuthorized: true},
		"caught up":             {changes: changes{missEntry, func(f *fixture) { f.absences.AddContact(testPeer, 0, 0) }, waitLonger}, isAuthorized: true},
		"frozen and readmitted": {changes: changes{fence, readmit}, expected: StateFenced},
		"declared lost":         {changes: changes{func(f *fixture) { f.topology.getOrders(testPeer).Lost = true }}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, change := range test.changes {
				change(f)
			}
			require.Equal(t, test.expected, f.getExclusion(testPeer))
			require.Equal(t, test.isAuthorized, f.isAuthorized(testPeer, f.state.Roster.Keys[testPeer:][:1]))
			require.False(t, f.isAuthorized(testPeer, f.state.Roster.Keys[testPeer+1:]))
		})
	}
}

func TestPeerTableRecordsNewerHeartbeatsAndReturns(t *testing.T) {
	for name, test := range map[string]struct {
		bootID, sequence                       uint64
		silence                                time.Duration
		hasReplacedKey, isRecorded, isUnstable bool
	}{
		"the next one":        {bootID: 1, sequence: 6, isRecorded: true},
		"an earlier one":      {bootID: 1, sequence: 4},
		"after a restart":     {bootID: 2, sequence: 1, isRecorded: true, isUnstable: true},
		"after a silence":     {bootID: 1, sequence: 6, silence: reachableTimeout, isRecorded: true, isUnstable: true},
		"with a replaced key": {bootID: 1, sequence: 6, hasReplacedKey: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, envelope := newFixture(t), Envelope{From: testPeer}
			require.True(t, f.peers.recordHeartbeat(envelope, &Heartbeat{BootID: 1, Sequence: 5}, false, true))
			f.uptime += test.silence
			require.Equal(t, test.isRecorded, f.peers.recordHeartbeat(envelope, &Heartbeat{BootID: test.bootID, Sequence: test.sequence}, true, !test.hasReplacedKey))
			require.Equal(t, test.isUnstable, f.peers.getUnstable(seat.Full).Has(testPeer))
			require.Zero(t, f.peers.getUnstable(seat.NewSet(0, 1, 2, 3)), "a quorum needs the peer")
			f.uptime += refresh.ExclusionTime
			require.Zero(t, f.peers.getUnstable(seat.Full))
		})
	}
}
