package provision

import (
	"fmt"
	"reflect"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// keepUnappliedImports copies to next each key import of base that its group is not known to have applied,
// because a log can skip base. A repeated import adds no key or name twice.
func (o *Operator) keepUnappliedImports(base *topology.Signed, next *topology.Topology) error {
	if base == nil || base.ApprovedID == o.confirmedID {
		return nil
	}
	loggedCounts := map[int]int{}
	for node, id := range o.LoggedIDs {
		if id == base.ApprovedID {
			loggedCounts[node/seat.Count]++
		}
	}
	for group := range base.Groups {
		saved := base.Groups[group].KeyImport
		if saved == nil || loggedCounts[group] >= seat.Threshold {
			continue
		}
		if order := next.Groups[group].KeyImport; order != nil && !reflect.DeepEqual(order, saved) {
			return fmt.Errorf("this import would replace a saved one that %d members of group %d report as applied, expected at least %d; run `dilmun fleet push`, and repeat this command",
				loggedCounts[group], group, seat.Threshold)
		}
		next.Groups[group].KeyImport = saved
	}
	return nil
}
