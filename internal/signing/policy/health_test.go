package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestRequestProbesOnlyTheMembersThatDoNotSign(t *testing.T) {
	f := newFixture()
	f.advanceTime(sampleInterval)
	signers := f.startRequest(keyid.Ed25519).Signers
	require.Len(t, f.sends, 1)
	require.Equal(t, wire.KindProbe, f.sends[0].Kind)
	require.Equal(t, seat.Full&^signers, f.sends[0].To)
}
