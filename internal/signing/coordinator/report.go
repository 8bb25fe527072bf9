package coordinator

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const reportInterval = time.Second

// countOutcomeLocked makes a client tell a member how its requests have ended. Otherwise no server would see the
// refusals of a client's own queue, or could tell a signature from a failed attempt.
func (s *Coordinator) countOutcomeLocked(scheme keyid.Scheme, err *apierror.Error) {
	if s.outcomes == nil {
		s.outcomes = new([keyid.ECDSA + 1]wire.Outcomes)
		s.config.Scheduler.AfterFunc(reportInterval, func() { s.updateState(s.sendReportsLocked) })
	}
	switch {
	case err == nil:
		s.outcomes[scheme].Signed++
	case err.Code == apierror.Overloaded:
		s.outcomes[scheme].Overloaded++
	case err.Code == apierror.NoQuorum:
		s.outcomes[scheme].NoQuorum++
	}
}

func (s *Coordinator) sendReportsLocked() {
	responsive := seat.Full &^ s.machine.GetSilentMembers(0)
	for scheme, counts := range s.outcomes {
		report := &wire.Message{Kind: wire.KindReport, Scheme: keyid.Scheme(scheme), Payload: wire.AppendFixed(nil, &counts)}
		s.addTaskLocked(func() {
			for member := range responsive.All() {
				if counts == (wire.Outcomes{}) || s.sendMessage(member, report, 0) {
					break
				}
			}
		})
	}
	s.outcomes = nil
}
