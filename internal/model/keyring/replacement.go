package keyring

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// Replacements describes the last replacement of each seat, for one shard.
type Replacements struct {
	// Serials is roster.Roster.Serials.
	Serials [seat.Count]uint64
	// Epochs holds the highest epoch of which a former machine of the seat may have shares, or 0 if there is none.
	Epochs [seat.Count]uint64
}

// FindReplacedSeats returns those of seats whose former machine may have shares of the shard's epoch. serialSum covers all of
// seats. Serials only grow, so two members with the same serialSum have applied the same replacements of those seats.
func (r *Ring) FindReplacedSeats(shard uint32, epoch uint64, seats seat.Set) (replaced seat.Set, serialSum uint64) {
	r.mutex.RLock()
	keys := r.keys[shard]
	r.mutex.RUnlock()
	if keys == nil {
		return 0, 0
	}
	for index := range seats.All() {
		if lastEpoch := keys.Replacements.Epochs[index]; lastEpoch != 0 && epoch <= lastEpoch {
			replaced = replaced.With(index)
		}
		serialSum += keys.Replacements.Serials[index]
	}
	return replaced, serialSum
}

// GetSerials returns the value for the errors of the member in seat self. For the other seats it includes the
// pending orders of current, because this member may have certified a replacement without applying it.
func (r *Ring) GetSerials(self seat.Index, current *topology.Topology) apierror.Serials {
	r.mutex.RLock()
	keys := r.latestKeys
	r.mutex.RUnlock()
	if keys == nil {
		return ""
	}
	serials := keys.Replacements.Serials
	if int(keys.Group) < len(current.Groups) {
		for i := range seat.Full.Without(self).All() {
			if order := &current.Groups[keys.Group].Members[i].Replacement; order.IsPending(serials[i]) {
				serials[i] = order.Serial
			}
		}
	}
	return apierror.FormatSerials(serials)
}
