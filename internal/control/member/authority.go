package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/control/absence"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// certifiedLog is the part of grouplog.Store that an authority reads.
type certifiedLog interface {
	GetCertifiedIndex() uint64
}

// authority decides which peers a member accepts: by their member keys, the operators' orders and their absence.
// It writes only its own cache.
type authority struct {
	self     seat.Index
	log      certifiedLog
	topology *topologyStore
	peers    *peerTable
	// state and absences are nil while the member rejoins. No peer is authorized then.
	state    *groupstate.State
	absences *absence.Tracker
	// admittedSerials holds the replacements that absences has counted.
	admittedSerials [seat.Count]uint64
	// returnedSerials holds the last readmission after which this process has heard that each peer is current. Only the status reads it.
	returnedSerials [seat.Count]uint64

	rosterCache rosterCache
}

// rosterCache serves getRoster, which would otherwise hash the roster for each message.
type rosterCache struct {
	logged, recovered roster.Roster
	topology          *topology.Signed
}

// getAuthorizedKey returns the key that is authorized for a seat, or zero if none is.
func (a *authority) getAuthorizedKey(index seat.Index) roster.Key {
	if a.state == nil || a.topology.getOrders(index).Lost || a.isBeingReplaced(index) || a.getExclusion(index) != "" {
		return roster.Key{}
	}
	return a.getRoster().Keys[index]
}

func (a *authority) isAuthorized(index seat.Index, provenKeys []roster.Key) bool {
	return a.getAuthorizedKey(index).IsProvenBy(provenKeys)
}

// isBeingReplaced reports whether the topology has a replace order that the log lacks.
func (a *authority) isBeingReplaced(index seat.Index) bool {
	return a.topology.getOrders(index).Replacement.IsPending(a.getRoster().GetDecidedSerial(index))
}

// getExclusion returns the state of a seat that is refused, and otherwise "". StateUnproven is a lack of evidence that a wrong clock may cause.
func (a *authority) getExclusion(index seat.Index) State {
	switch {
	case a.isBeingReplaced(index):
		return ""
	case a.state.Seats[index].IsFenced:
		return StateFenced
	case a.absences.IsAdmitted(index):
		return ""
	case a.absences.IsExpired(index):
		return StateExpired
	}
	return StateUnproven
}

func (a *authority) isPeerAuthorized(index seat.Index) bool {
	return a.peers.isReachable(index) && a.isAuthorized(index, a.peers.rows[index].provenKeys)
}

// getIntactPeers returns the reachable, authorized peers that have their log.
func (a *authority) getIntactPeers() seat.Set {
	return a.peers.getWithLog().Filter(func(i seat.Index) bool { return a.isAuthorized(i, a.peers.rows[i].provenKeys) })
}
