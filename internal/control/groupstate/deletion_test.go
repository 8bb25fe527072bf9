package groupstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// A leader applies a request 8 days after its expiry, before a tick that it collected in time.
func TestDeletionThatIsAppliedLateIsPendingForItsWholeDelay(t *testing.T) {
	f := newFixture(t, testScope)
	deletion, outdatedTick := f.buildKeyRequest(auth.ScheduleDeletion), f.buildTick(seat.Full)
	f.ClockMS += (8 * day).Milliseconds()
	f.requireCommands(deletion)
	f.requireCommands(outdatedTick)
	f.State = f.cloneState(t)
	f.requireCommands(f.buildTick(seat.Full))
	require.Equal(t, f.ClockMS+day.Milliseconds(), f.getKey().DeleteAtMS)
	f.runTicks(day-20*time.Millisecond, seat.Full)
	require.Equal(t, keyring.KeyPendingDeletion, f.getKey().State)
	f.runTicks(20*time.Millisecond, seat.Full)
	require.Equal(t, keyring.KeyDeleted, f.getKey().State)
	require.Empty(t, f.State.RecentDeletions)
}

func TestTimelyTicksMoveNoDeletion(t *testing.T) {
	f := newFixture(t, testScope)
	deletion := f.buildKeyRequest(auth.ScheduleDeletion)
	f.requireCommands(deletion)
	f.runTicks(10*time.Minute, seat.Full)
	require.Equal(t, deletion.Request.ExpiresAtMS+day.Milliseconds(), f.getKey().DeleteAtMS)

	f.requireCommands(f.buildKeyRequest(auth.CancelDeletion), f.buildKeyRequest(auth.ScheduleDeletion), f.buildKeyRequest(auth.CancelDeletion))
	f.runTicks(2*day, seat.Full)
	require.Equal(t, keyring.KeyDisabled, f.getKey().State)
	require.Zero(t, f.getKey().DeleteAtMS)
}
