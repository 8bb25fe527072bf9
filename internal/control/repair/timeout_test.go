package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestTimeoutGrowsOnlyIfTheSlowHelpersCannotBeAvoided(t *testing.T) {
	f, timer := newFixture(t, curve.Ed25519), RoundTimer{}
	runAttempt := func(silent seat.Set) {
		f.alterResponse = func(from seat.Index, response *Response) {
			if silent.Has(from) {
				*response = Response{}
			}
		}
		_, err := f.runRepair(recipientSeat, helperSeats, seat.Full.Without(recipientSeat))
		require.Equal(t, silent != 0, err != nil)
		timer.RecordAttempt(f.recipient)
	}
	for _, silent := range []seat.Index{0, 0, 1, 0} {
		runAttempt(seat.NewSet(silent))
		require.Equal(t, roundTimeout, timer.GetTimeout())
	}
	runAttempt(seat.NewSet(2))
	require.Equal(t, 2*roundTimeout, timer.GetTimeout())
	runAttempt(0)
	require.Equal(t, roundTimeout, timer.GetTimeout())
}
