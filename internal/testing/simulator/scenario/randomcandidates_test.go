package scenario

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

var candidateSeedCount = flag.Uint64("candidate-seeds", 3, "the number of seeds of TestRandomFaultsCertifyOneCandidatePerVersion")

// candidateRun gives random members one of several conflicting candidates for each version.
type candidateRun struct {
	*cluster
	random *rand.Rand
	// adoptedIDs holds the first ID that the log has accepted, or any member has adopted, for each version.
	adoptedIDs map[uint64]topology.ID
}

func TestRandomFaultsCertifyOneCandidatePerVersion(t *testing.T) {
	for seed := range *candidateSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c := &cluster{Group: simulator.NewGroup(t, simulator.Options{Seed: seed, Settings: onDemandSettings}), t: t}
			r := &candidateRun{c, rand.New(rand.NewPCG(seed, 0)), map[uint64]topology.ID{}}
			c.startWithKeys()
			c.certifyTopology(seat.Full, setSpareShards(2))
			for range 4 {
				r.certifyNextVersion()
			}
		})
	}
}

func (r *candidateRun) drawSeats(count int) (seats seat.Set) {
	for _, index := range r.random.Perm(seat.Count)[:count] {
		seats = seats.With(seat.Index(index))
	}
	return seats
}

// certifyNextVersion ends the crashes and partitions after 20 steps. The corrupt members stay until the certificate.
func (r *candidateRun) certifyNextVersion() {
	base, corrupt := r.Topology, r.drawSeats(r.random.IntN(seat.Threshold))
	var candidate *topology.Signed
	proposeCandidate := func() {
		maxAbsence := time.Duration(200+r.random.IntN(3)) * time.Hour
		candidate = r.ProposeTopology(r.drawSeats(1), func(next *topology.Topology) { next.Settings.MaxAbsenceMS = maxAbsence.Milliseconds() })
	}
	// Without signatures, the accepted candidate stays open for conflicting ones.
	lossChance := []float64{0.5, 1}[r.random.IntN(2)]
	r.interceptMessages(func(packet *simulator.Packet, message *member.Message) bool {
		if message.CandidateSignature != nil && corrupt.Has(packet.From.Seat) {
			logged := r.GetCertifiedState().GetCandidate()
			if logged == nil {
				return false
			}
			// The signature is valid for a share that is not the member's.
			share := make([]byte, 32)
			share[16] = byte(1 + packet.From.Seat)
			signature, err := rosterproof.SignWithShare(logged.ComputeCertifiedDigest(), share)
			message.CandidateSignature = &signature
			return err == nil
		}
		return message.CandidateSignature == nil || r.random.Float64() >= lossChance
	})
	for range 20 {
		proposeCandidate()
		r.applyRandomFault()
		r.RunUntil(r.DrawDuration(0, 400*time.Millisecond), r.checkAdoptedIDs)
	}
	lossChance = 0
	r.HealPartitions()
	startNodes(r.Nodes[:]...)
	isCertified := func() bool { return r.GetCertifiedState().GetLoggedTopology().Version > base.Version }
	for deadline := r.GetTime() + recoveryTimeout; !isCertified(); r.RunUntil(time.Second, r.checkAdoptedIDs) {
		require.Less(r.t, r.GetTime(), deadline, "no successor of version %d is certified\n%s", base.Version, r.FormatStatus())
		proposeCandidate()
	}
	r.Topology = r.GetCertifiedState().GetLoggedTopology()
	require.Equal(r.t, candidate.Version, r.Topology.Version)
	r.requireRecovery()
	r.checkAdoptedIDs()
}

func (r *candidateRun) applyRandomFault() {
	switch node, leader := r.Nodes[r.random.IntN(seat.Count)], r.GetLeader(); r.random.IntN(8) {
	case 0:
		node.Kill()
	case 1:
		if leader != nil {
			leader.Kill()
		}
	case 2:
		r.IsolateSeats(r.drawSeats(1 + r.random.IntN(seat.Threshold-1)))
	case 3:
		if leader != nil {
			leader.StartCall(r.newRefreshRequest())
		}
	case 4, 5:
		r.HealPartitions()
	default:
		startNodes(r.Nodes[:]...)
	}
}

// checkAdoptedIDs returns false, so that RunUntil calls it after each event.
func (r *candidateRun) checkAdoptedIDs() bool {
	recordID := func(id topology.ID) {
		if first, ok := r.adoptedIDs[id.Version]; ok && first != id {
			r.Failf("version %d has the IDs %v and %v", id.Version, first, id)
		}
		r.adoptedIDs[id.Version] = id
	}
	if candidate := r.GetCertifiedState().GetCandidate(); candidate != nil {
		recordID(candidate.ApprovedID)
	}
	for _, node := range r.Nodes {
		if node.Member != nil {
			recordID(node.GetTopologyID())
		}
	}
	return false
}
