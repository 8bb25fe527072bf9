package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/memberkey"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Each rotation makes every client open a new connection during RenewalTime.
func TestScheduledRotationsOfMembersThatStartedTogetherDoNotOverlap(t *testing.T) {
	settings := pacedSettings
	settings.RefreshIntervalMS, settings.MaxAbsenceMS = (10 * time.Minute).Milliseconds(), time.Hour.Milliseconds()
	c := startCluster(t, settings)
	c.RenewalTime = 2 * time.Second
	c.AdvanceTime(5 * time.Second)
	firstKeys := c.GetCertifiedState().Roster.Keys
	var rotatedSeats seat.Set
	var rotationTimes []time.Duration
	c.WaitUntil(memberkey.GetLifetime(settings), "a rotation of each seat", func() bool {
		for i := range (seat.Full &^ rotatedSeats).All() {
			if c.GetCertifiedState().Roster.Keys[i] != firstKeys[i] {
				rotatedSeats, rotationTimes = rotatedSeats|seat.NewSet(i), append(rotationTimes, c.GetTime())
			}
		}
		return rotatedSeats == seat.Full
	})
	for index, rotationTime := range rotationTimes[1:] {
		require.Greater(t, rotationTime-rotationTimes[index], c.RenewalTime/2, "the times of the rotations are %v", rotationTimes)
	}
}
