package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

func TestHelperErasesTheKeyOfAnUnfinishedAttempt(t *testing.T) {
	f := newFixture(t, curve.Ed25519)
	s := f.startForgedSession(helperSeats)
	helper := &f.helpers[0]
	f.uptime += 2 * roundTimeout
	helper.EraseExpiredKeys()
	require.NotZero(t, helper.attempts[recipientSeat][0].key)

	f.uptime += roundTimeout
	helper.EraseExpiredKeys()
	require.Zero(t, helper.attempts[recipientSeat][0].key)
	_, err := helper.HandleRequest(recipientSeat, &Request{Round: RoundParts, Session: s.Session, HelperKeys: &s.helperKeys})
	require.ErrorContains(t, err, "expired")
}
