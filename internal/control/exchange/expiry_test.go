package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
)

func TestParticipantErasesTheSeedsOfAnUnfinishedAttempt(t *testing.T) {
	seeds := []sharing.Seed{{1}}
	participant := Participant{attempts: []*attempt{{seeds: seeds, last: Response{Round: RoundDeal}}}}
	participant.EraseExpiredAttempts(0)
	participant.EraseExpiredAttempts(4 * keygenTimeout)
	require.NotZero(t, seeds[0])

	participant.EraseExpiredAttempts(attemptLifetime)
	require.Zero(t, seeds[0])
	response, err := participant.HandleRequest(&Request{Round: RoundSeal})
	require.NoError(t, err)
	require.True(t, response.IsRefusal)
}
