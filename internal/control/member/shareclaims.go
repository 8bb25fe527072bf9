package member

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// maxShareClaimCount bounds the claims that are sent at once. The last claim for a shard costs each member tens of milliseconds.
const maxShareClaimCount = 4

// shareClaims announces the shard files that are ahead of the log.
type shareClaims struct {
	// subjects holds, by shard, the subject of this process's last claim.
	subjects      map[uint32]groupstate.Subject
	sendAt        time.Duration
	rosterVersion uint64
}

func (m *Member) sendShareClaims() {
	c := &m.repairs.claims
	// A rotation voids the claims, and 4 of them must be logged before the next.
	if !m.shareStore.HasMissing() || !m.IsProven() || !m.isDue(&c.sendAt, deadline.ResendInterval) && c.rosterVersion == m.state.Roster.Version {
		return
	}
	c.rosterVersion = m.state.Roster.Version
	peers, claimCount := m.authority.getIntactPeers(), 0
	for _, number := range m.shareStore.ListMissing() {
		if claimCount == maxShareClaimCount || !m.shareStore.HasLaterFile(number) || m.state.HasShareClaim(m.config.Seat, number) ||
			(peers&^m.filterHolders(peers, number)).GetSize() < seat.Threshold-1 || m.repairs.pipeline.IsRunning(number) {
			continue
		}
		claimCount++
		if claim := m.shareStore.BuildShareClaim(number); claim != nil {
			if c.subjects == nil {
				c.subjects = map[uint32]groupstate.Subject{}
			}
			c.subjects[number], claim.Signature = claim.Subject, m.signAsMember(claim.ComputeDigest(m.scope))
			m.sendCommand(&groupstate.Command{ShareClaim: claim})
		}
	}
}

// isClaimed reports whether a claim of this member may still take effect, so that no repair may replace its file.
func (m *Member) isClaimed(number uint32) bool {
	return m.repairs.claims.subjects[number] == m.state.GetSubject(number) || m.state.HasShareClaim(m.config.Seat, number)
}
