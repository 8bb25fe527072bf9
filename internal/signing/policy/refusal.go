package policy

import (
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// findDenial returns a denial whose code 4 members have given. Fewer may all be
// lagging: a change of a key is acknowledged by 4.
func (m *Machine) findDenial(r *request) *apierror.Error {
	for _, denial := range r.denials {
		agreeing := seat.Full.Filter(func(i seat.Index) bool {
			return denial != nil && r.denials[i] != nil && r.denials[i].Code == denial.Code
		})
		if !apierror.HasAgreeingQuorum(agreeing, &r.denials) {
			continue
		}
		// The coordinator's own text cannot come from a corrupt peer.
		for self := range (agreeing & m.config.OwnSeat).All() {
			return r.denials[self]
		}
		return denial
	}
	return nil
}

// getMissingMembers needs a longer silence than any queue on an overloaded member causes.
func (m *Machine) getMissingMembers(r *request) seat.Set {
	missing := r.declined&^r.overloaded | m.GetSilentMembers(RequestTimeout/2)
	for _, suspects := range r.suspects {
		missing |= suspects
	}
	return missing
}

// hasQuorum reports whether some set has no missing member and no silent link, and has not failed r.
func (m *Machine) hasQuorum(r *request, missing seat.Set) bool {
	return slices.ContainsFunc(signerSets, func(signers seat.Set) bool {
		return signers&missing == 0 && r.exclusions[signers].count == 0 && (!r.hasRounds() || !m.failures.hasSilentLink(signers, m.now))
	})
}

// isShedByOutage reports whether a client has shed r while its flow still had the single credit of an outage. No 4 signers have granted more since.
func (m *Machine) isShedByOutage(r *request) bool {
	return r.isShed && m.isClient() && m.now.Sub(m.outageTime) < RequestTimeout && r.flow.queue.GetLoad().Credits == 1
}

// buildRefusal explains why a request got no signature in time. A quorum that has returned too late for it is no overload.
func (m *Machine) buildRefusal(r *request) *apierror.Error {
	missing := m.getMissingMembers(r) &^ m.getBusyMembers()
	if m.hasQuorum(r, missing) && !r.startTime.Before(m.outageTime) && !m.isShedByOutage(r) {
		return apierror.NewOverloaded(admission.RetryAfter, "group %d cannot sign all %v requests of credential %q in time", r.Key.Group, r.Key.Scheme, r.CredentialID)
	}
	detail := ""
	for index, denial := range r.denials {
		if denial != nil {
			detail = fmt.Sprintf(", and seat %d reported %s", index, denial.Code)
		}
	}
	return apierror.New(apierror.NoQuorum, "no %d members of group %d gave a valid signature in time (seats %v are silent or declined%s); retry, and check `dilmun status`",
		seat.Threshold, r.Key.Group, missing, detail)
}
