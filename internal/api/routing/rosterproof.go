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
)

// skipLinks advances the group's roster by a proof if many links precede minVersion,
// and returns the newest known roster. Concurrent calls share one proof.
func (r *Router) skipLinks(ctx context.Context, group uint16, minVersion uint64) roster.Roster {
	if known := r.GetRoster(group); known.Version+maxFollowedLinkCount < minVersion {
		select {
		case <-r.proofs.DoChan(strconv.Itoa(int(group)), func() (any, error) { return r.mergeRoster(group, r.fetchProvenRoster(group, known)), nil }):
		case <-ctx.Done():
		}
	}
	return r.GetRoster(group)
}

// fetchProvenRoster returns the roster that 4 members prove, or else trusted.
func (r *Router) fetchProvenRoster(group uint16, trusted roster.Roster) roster.Roster {
	ctx, cancel := context.WithTimeout(context.Background(), rosterProofTimeout)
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
