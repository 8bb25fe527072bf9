package routing

import (
	"context"
	"strconv"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// maxFollowedLinkCount is the number of links that cost about as much as a proof.
	maxFollowedLinkCount = 8
	// rosterProofTimeout leaves a call time to follow the links instead.
	rosterProofTimeout = 500 * time.Millisecond
	// branchCheckInterval bounds the proofs that a corrupt member can cause with invalid links or attestations.
	branchCheckInterval = time.Second
)

// skipLinks advances the group's roster by a proof if many links precede minVersion. Concurrent calls share one proof.
func (r *Router) skipLinks(ctx context.Context, group uint16, minVersion uint64) {
	if known, cache := r.loadRoster(group); known.Version+maxFollowedLinkCount < minVersion {
		select {
		case <-r.proofs.DoChan(strconv.Itoa(int(group)), func() (any, error) {
			return r.mergeRoster(group, cache, r.FetchProvenRoster(context.Background(), group, known, rosterProofTimeout)), nil
		}):
		case <-ctx.Done():
		}
	}
}

// replaceAbandonedRoster asks for a proof after a member has contradicted known, which is on an abandoned
// branch of the log if a recovery order has adopted an earlier state. It reports whether the group now has another roster.
func (r *Router) replaceAbandonedRoster(ctx context.Context, group uint16, known roster.Roster) bool {
	state := r.getGroup(group)
	current, cache := r.loadRoster(group)
	if current != known {
		return true
	}
	select {
	case <-r.proofs.DoChan("branch "+strconv.Itoa(int(group)), func() (any, error) {
		if time.Since(cache.branchCheckTime) < branchCheckInterval {
			return nil, nil
		}
		cache.branchCheckTime = time.Now()
		proven := r.FetchProvenRoster(context.Background(), group, known, rosterProofTimeout)
		state.mutex.Lock()
		defer state.mutex.Unlock()
		// Another roster of the same version replaces known. An earlier one never does, because its keys may have been stolen since.
		if proven != known && proven.Version >= cache.roster.Version {
			cache.roster = proven
		}
		return nil, nil
	}):
	case <-ctx.Done():
	}
	return r.GetRoster(group) != known
}

// FetchProvenRoster returns the roster that 4 members prove, or else trusted.
func (r *Router) FetchProvenRoster(ctx context.Context, group uint16, trusted roster.Roster, timeout time.Duration) roster.Roster {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	type answer struct {
		index seat.Index
		data  []byte
	}
	answers := make(chan answer, seat.Count)
	for _, node := range r.ListMembers(group, 0) {
		go func() {
			// An error gives no data, which does not decode.
			response, _ := node.Cluster.ProveRoster(ctx, &dilmunv1.ProveRosterRequest{MemberKey: trusted.Keys[node.GetSeat()][:]})
			answers <- answer{node.GetSeat(), response.GetPart()}
		}()
	}
	verifier := rosterproof.Verifier{Scope: roster.Scope{ClusterID: r.config.GetTopology().ClusterID, Group: group}, Trusted: trusted}
	for answerCount, failureCount := 0, 0; answerCount < seat.Count && seat.Count-failureCount >= seat.Threshold; answerCount++ {
		next, part := <-answers, &rosterproof.Part{}
		if codec.Unmarshal(next.data, part) != nil {
			failureCount++
		} else if isProven, err := verifier.AddPart(next.index, part); err != nil {
			failureCount++
		} else if isProven {
			return part.Roster
		}
	}
	return trusted
}
