package format4

import "github.com/dilmun-keyvault/dilmun/internal/model/auth"

// firstBatch is batch 0 of a creation of format 1 on another branch of Group's log. That format stores each batch under an unrelated hash.
type firstBatch struct {
	_          struct{} `cbor:",toarray"`
	IDHash     auth.IDHash
	BodyDigest [16]byte
	Group      uint16
}

// laterBatch locates another batch of the creation of First in the part that has its keys.
type laterBatch struct {
	_                       struct{} `cbor:",toarray"`
	First                   firstBatch
	FirstPosition, KeyCount int
}

// hasReusedRequestID reports whether this group has given the request ID of first other keys, or has routed it away from first.Group.
func (s *State) hasReusedRequestID(first firstBatch) bool {
	pass, keys := s.Placements[computePlacementKey(first.IDHash, nil, 0, 0)], s.Placements[computePlacementKey(first.IDHash, nil, 0, finalStep)]
	if pass != nil && (keys == nil || keys.Outcome.Index >= pass.Outcome.Index) {
		return pass.NextGroup != first.Group
	}
	// Only the placement that an import has made of first has its digest.
	return keys != nil && keys.Outcome.BodyDigest != first.BodyDigest
}

// reportLaterBatches marks the keys of each later batch whose creation has lost its request ID in this group.
func (s *State) reportLaterBatches(exported *exportedKeys, records importedRecords) {
	for key, first := range exported.FirstBatches {
		if s.hasReusedRequestID(first) {
			records.markFailure(exported.Format1Outcomes[key].Slots, ImportHasNameConflict)
		}
	}
}
