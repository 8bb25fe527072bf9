package groupstate

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// signatureCheck is the whole input of one verification.
type signatureCheck struct {
	key       roster.Key
	digest    [32]byte
	signature []byte
}

func (s *State) verifySeatSignature(members *roster.Roster, signer seat.Index, digest [32]byte, signature []byte) error {
	if signer.IsValid() && members.Keys[signer].Verify(digest, signature) {
		return nil
	}
	return fmt.Errorf("invalid signature of seat %d under roster version %d", signer, members.Version)
}

// VerifyAhead verifies in parallel the members' seals, reports and key origins in the entries that follow s.Index, so
// that roster.Key.Verify remembers them for ApplyEntry. It assumes
// that each rotation is valid; where that is wrong, a signature is merely verified again under the right key.
func (s *State) VerifyAhead(entries [][]byte) {
	checks := s.listSignatureChecks(entries)
	processors.RunInParallel(len(checks), func(i int) { checks[i].key.Verify(checks[i].digest, checks[i].signature) })
}

func (s *State) listSignatureChecks(entries [][]byte) (checks []signatureCheck) {
	keys := s.Roster.Keys
	addCheck := func(signer seat.Index, digest [32]byte, signature []byte) {
		if signer.IsValid() {
			checks = append(checks, signatureCheck{keys[signer], digest, signature})
		}
	}
	for _, data := range entries {
		entry, _ := DecodeEntry(data) // A malformed entry is empty.
		if record := entry.Record; record != nil && record.HasAllParts() {
			planDigest := record.Plan.ComputeDigest(s.Scope)
			for signer := range record.Plan.Participants.All() {
				addCheck(signer, record.computeSealDigest(planDigest, signer), record.Seals[record.Plan.GetRank(signer)].Signature)
			}
		}
		nextKeys := keys
		for _, command := range entry.Commands {
			for _, report := range command.Tick {
				addCheck(report.Seat, report.ComputeDigest(s.Scope), report.Signature)
			}
			if origin := command.KeyOrigin; origin != nil {
				addCheck(origin.Seat, origin.ComputeDigest(s.Scope), origin.Signature)
			}
			if rotation := command.Rotation; rotation != nil && rotation.Seat.IsValid() {
				nextKeys[rotation.Seat] = rotation.NewKey
			}
		}
		keys = nextKeys
	}
	return checks
}
