package provision

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestMoveOfTheRootRevivesNoKeyWhoseRevocationHasNoEntry(t *testing.T) {
	for name, test := range map[string]struct {
		laterRevocationCount byte
		isEarlierRelease     bool
	}{
		"32 later revocations": {laterRevocationCount: 32},
		"a body of 82e9f125":   {isEarlierRelease: true},
	} {
		t.Run(name, func(t *testing.T) {
			operator, conflicting := splitRoots(t, appendCredential("own", 1), func(o *Operator) error {
				for index := range test.laterRevocationCount + 1 {
					require.NoError(t, appendAndRevokeCredential(fmt.Sprint(index), index+1)(o))
				}
				return nil
			})
			if test.isEarlierRelease {
				conflicting.ChangeVersions = nil
			}
			next := operator.Topology.DraftSuccessor()
			operator.supersedeBodies(operator.Topology, next, 0, []*topology.Signed{conflicting})
			testenv.ExpectFailure(t, "A move of the root can revive a revoked key", func(t require.TestingT) { require.Nil(t, next.FindCredential("own")) })
		})
	}
}
