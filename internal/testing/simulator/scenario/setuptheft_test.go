package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// The copy before the refresh is the control: it shows that the signature used a setup, and that the thief can exploit one.
func TestCopyAfterARefreshHoldsNoEarlierOTSetup(t *testing.T) {
	const mark = "theft: ECDSA sender unmasked by " + string(adversary.OriginSetup)
	require.Zero(t, simulator.RunSetupTheft(t, 1, true).Marks["theft: ECDSA signer unmasked"])
	require.Positive(t, simulator.RunSetupTheft(t, 1, false).Marks[mark])
}
