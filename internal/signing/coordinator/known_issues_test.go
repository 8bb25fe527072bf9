package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// expectRefusals asserts that all outcomes are signatures, which the known issue prevents.
func expectRefusals(t *testing.T, g *signingtest.Group, issue string, outcomes []*signingtest.Outcome) {
	refusalCounts := map[apierror.Code]int{}
	for _, outcome := range outcomes {
		if err := g.AwaitOutcome(outcome).Err; err != nil {
			refusalCounts[apierror.GetCode(err)]++
		}
	}
	testenv.ExpectFailure(t, issue, func(t require.TestingT) { require.Empty(t, refusalCounts) })
}

func TestVeryDistantMembersSignAtTheStartOfAPartition(t *testing.T) {
	g, outcomes := startBurstInPartition(t, 150*time.Millisecond, signingtest.FirstSigners, 1)
	expectRefusals(t, g, "ECDSA is refused at the start of a partition", outcomes)
}
