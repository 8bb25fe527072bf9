package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestMemberThatDeclinesAHandshakeAsBusyIsAlive(t *testing.T) {
	for busyMembers, expected := range map[seat.Set]apierror.Code{seat.NewSet(0, 1): apierror.Overloaded, seat.NewSet(0): apierror.NoQuorum} {
		f := newFixture()
		f.stopped = seat.NewSet(0, 1, 2, 3, 4)
		for member := range f.stopped.All() {
			f.applyEvent(Disconnection{Member: member})
			f.applyEvent(Condition{Member: member, IsDegraded: true, IsBusy: busyMembers.Has(member)})
		}
		f.startRequest(keyid.Ed25519)
		f.advanceTime(RequestTimeout)
		require.Equal(t, expected, f.finishes[0].Err.Code, "seats %v are busy", busyMembers)
	}
}
