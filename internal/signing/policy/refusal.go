package policy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// This file alone turns the members' reasons into a code. A specific one needs 4 members, so 3 corrupt ones cannot choose it.

// recordReason takes a wire.StatusDenied or wire.StatusUnavailable. A lost shard is confirmed as a denial is, because 4 members without a share leave no 4 signers.
func (r *request) recordReason(from seat.Index, reply *wire.Message) {
	if reply.Status == wire.StatusDenied {
		r.denials[from], r.causes[from] = wire.DecodeDenial(reply.Payload, reply.KeyRecord), 0
		return
	}
	if r.causes[from] = wire.DecodeCause(reply.Payload); r.causes[from] == wire.CauseShardLost {
		r.denials[from] = apierror.NewShardLost(r.Key.Group, r.Key.Shard)
		r.denials[from].Serials = wire.DecodeSerials(reply.KeyRecord)
	}
}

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

// showsOutage reports whether 4 members are missing for every request like r. A reason that concerns r or its key does not count. Nor does
// a decline without a reason, unless such declines have lasted, because a refresh causes single ones.
func (m *Machine) showsOutage(r *request) bool {
	missing := m.GetSilentMembers(RequestTimeout/2) | seat.Full.Filter(func(i seat.Index) bool { return r.causes[i] == wire.CauseNotServing })
	if last := len(r.attempts) - 1; last > 0 && r.attempts[last].isOver && m.now.Sub(r.attempts[0].startTime) >= retry.MaxHedgeDelay {
		missing |= m.getMissingMembers(r).Filter(func(i seat.Index) bool { return r.causes[i] == 0 && r.denials[i] == nil })
	}
	return (missing &^ m.getBusyMembers()).GetSize() > seat.Count-seat.Threshold
}

// isShedByOutage reports whether a client has shed r while its flow still had the single credit of an outage. No 4 signers have granted more since.
func (m *Machine) isShedByOutage(r *request) bool {
	return r.isShed && m.isClient() && m.now.Sub(m.outageTime) < RequestTimeout && r.flow.queue.GetLoad().Credits == 1
}

// buildRefusal explains why a request got no signature in time. A quorum that has returned too late for it is no overload.
func (m *Machine) buildRefusal(r *request) *apierror.Error {
	missing := m.getMissingMembers(r) &^ m.getBusyMembers()
	hasQuorum := m.hasQuorum(r, missing)
	if hasQuorum && !r.startTime.Before(m.outageTime) && !m.isShedByOutage(r) {
		err := apierror.NewOverloaded(admission.RetryAfter, "group %d cannot sign all %v requests of credential %q in time", r.Key.Group, r.Key.Scheme, r.CredentialID)
		return m.markMemberCause(err, m.now.Sub(m.resumeTime) < RequestTimeout)
	}
	err := apierror.New(apierror.NoQuorum, "no %d members of group %d gave a valid signature in time (seats %v are silent or declined%s); retry, and check `dilmun status`",
		seat.Threshold, r.Key.Group, missing, r.describeReasons())
	return m.markMemberCause(err, hasQuorum || m.GetSilentMembers(0).GetSize() > seat.Count-seat.Threshold)
}

// markMemberCause tells the caller of a member that was paused, or is or was without 3 peers, that another member may succeed.
func (m *Machine) markMemberCause(err *apierror.Error, isOwnCause bool) *apierror.Error {
	if isOwnCause && !m.isClient() {
		return err.WithMemberCause()
	}
	return err
}

func (r *request) describeReasons() string {
	var text strings.Builder
	for index, denial := range r.denials {
		if cause := r.causes[index]; cause != 0 {
			fmt.Fprintf(&text, ", and seat %d %v", index, cause)
		} else if denial != nil {
			fmt.Fprintf(&text, ", and seat %d reported %s", index, denial.Code)
		}
	}
	return text.String()
}
