package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestRemainingSharesOfALostShardAreRefreshed(t *testing.T) {
	c := startWithLostShard(t, linkSettings)
	holder := c.Nodes[6]
	epoch := c.getFileEpoch(holder)
	c.AdvanceTime(linkSettings.GetRefreshInterval())
	laterEpoch := c.getFileEpoch(holder)
	testenv.ExpectFailure(t, "A shard that is declared lost is never refreshed", func(t require.TestingT) { require.Greater(t, laterEpoch, epoch) })
}
