package coordinator

import (
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

const reportInterval = time.Second

// reporter tells a member how a client's requests have ended. Otherwise no server would see the
// refusals of a client's own queue, or could tell a signature from a failed attempt.
type reporter struct {
	owner *Coordinator

	mutex       sync.Mutex
	outcomes    [keyid.ECDSA + 1]wire.Outcomes
	isScheduled bool
}

func (r *reporter) recordResult(scheme keyid.Scheme, _ time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch apierror.GetCode(err) {
	case "":
		r.outcomes[scheme].Signed++
	case apierror.Overloaded:
		r.outcomes[scheme].Overloaded++
	case apierror.NoQuorum:
		r.outcomes[scheme].NoQuorum++
	}
	if !r.isScheduled {
		r.isScheduled = true
		r.owner.config.Scheduler.AfterFunc(reportInterval, r.sendReports)
	}
}

func (r *reporter) sendReports() {
	r.mutex.Lock()
	outcomes := r.outcomes
	r.outcomes, r.isScheduled = [len(outcomes)]wire.Outcomes{}, false
	r.mutex.Unlock()
	var responsive seat.Set
	r.owner.updateState(func() { responsive = seat.Full &^ r.owner.machine.GetSilentMembers(0) })
	for scheme, counts := range outcomes {
		report := &wire.Message{Kind: wire.KindReport, Scheme: keyid.Scheme(scheme), Payload: wire.AppendFixed(nil, counts)}
		for member := range responsive.All() {
			if counts == (wire.Outcomes{}) || r.owner.sendMessage(member, report, 0) {
				break
			}
		}
	}
}
