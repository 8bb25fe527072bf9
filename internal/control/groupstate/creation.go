package groupstate

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

func (s *State) prepareCreation(request *auth.Request, outcome *Outcome) (func(), error) {
	keyCurve, remaining := request.Scheme.GetCurve(), int(request.Count)
	if free := s.CountFreeSlots(keyCurve); free < remaining {
		if request.AllowRedirect {
			return func() {}, nil
		}
		return nil, apierror.New(apierror.NoCapacity,
			"group %d has %d spare %s keys and %d were requested; generating more needs all 7 members", s.Scope.Group, free, keyCurve, remaining)
	}
	return func() {
		for number, shard := range s.Shards {
			count := min(remaining, shard.SlotCount-len(shard.Slots))
			if shard.Curve != keyCurve || count == 0 {
				continue
			}
			outcome.Slots = append(outcome.Slots, SlotRange{Shard: uint32(number), FirstSlot: uint16(len(shard.Slots)), Count: uint16(count)})
			shard.Slots = append(shard.Slots, slices.Repeat([]keyring.Slot{{Scheme: request.Scheme, Owner: request.Owner}}, count)...)
			s.effects.ChangedShards = append(s.effects.ChangedShards, uint32(number))
			remaining -= count
		}
	}, nil
}
