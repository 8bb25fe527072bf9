package provision

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// modelBody is a topology with the numbers of the steps that have revoked a key in its history.
type modelBody struct {
	*topology.Signed
	revocations map[int]roster.Key
}

// Each step adds a version to a random earlier one. A move takes no credential whose key has a revocation that the credential's order has not seen.
func TestRandomMovesOfTheRootReviveNoRevokedKey(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	operatorKey, err := operator.loadSingleKey()
	require.NoError(t, err)
	takenCount := 0
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		bodies, seenRevocations := []modelBody{{operator.Topology, map[int]roster.Key{}}}, map[string]map[int]roster.Key{}
		for step := range 25 {
			base := bodies[max(0, len(bodies)-1-random.IntN(6))]
			next, revocations, key := base.DraftSuccessor(), maps.Clone(base.revocations), roster.Key{1, byte(random.IntN(2))}
			var others []*topology.Signed
			if random.IntN(3) == 0 {
				for range 1 + random.IntN(2) {
					other := bodies[random.IntN(len(bodies))]
					others = append(others, other.Signed)
					maps.Copy(revocations, other.revocations)
				}
			} else if index := slices.IndexFunc(next.Credentials, func(c topology.Credential) bool { return c.PublicKey == key }); index >= 0 {
				next.RemoveCredentials(next.Credentials[index].ID)
				revocations[step] = key
			} else {
				next.Credentials = append(next.Credentials, topology.Credential{ID: fmt.Sprint(step), PublicKey: key, Roles: topology.AllRoles, AddedVersion: next.Version})
				seenRevocations[fmt.Sprint(step)] = map[int]roster.Key{}
			}
			next.RecordChanges(base.Signed)
			operator.supersedeBodies(base.Signed, next, 0, others)
			for _, credential := range next.Credentials {
				// A move keeps its own side's credentials, like a new order.
				if seen := seenRevocations[credential.ID]; others == nil || base.FindCredential(credential.ID) != nil {
					if seen != nil {
						maps.Copy(seen, revocations)
					}
					continue
				}
				takenCount++
				for revocationStep, revokedKey := range revocations {
					if revokedKey == credential.PublicKey {
						require.Contains(t, seenRevocations[credential.ID], revocationStep, "seed %d, step %d, credential %s", seed, step, credential.ID)
					}
				}
			}
			signed, err := topology.Sign(next, operatorKey)
			require.NoError(t, err)
			bodies = append(bodies, modelBody{signed, revocations})
		}
	}
	require.NotZero(t, takenCount)
}

// Both sides add one key under two IDs, and one revokes it. The other side seems to cover that revocation.
func TestMoveOfTheRootTakesNothingFromABodyWithAnInexactHistory(t *testing.T) {
	for name, changeHistory := range map[string]func(own, other *topology.Topology){
		"forked root":              func(own, other *topology.Topology) { other.Root, other.SupersededTerms = own.Root, own.SupersededTerms },
		"term of schema version 3": func(_, other *topology.Topology) { other.SupersededTerms, other.SchemaVersion = nil, 3 },
	} {
		t.Run(name, func(t *testing.T) {
			operator, conflicting := splitRoots(t, func(o *Operator) error {
				require.NoError(t, appendCredential("own", 1)(o))
				return o.RevokeCredential("own")
			}, func(o *Operator) error {
				require.NoError(t, setSpareShards(3)(o))
				require.NoError(t, setSpareShards(4)(o))
				return appendCredential("other", 1)(o)
			})
			changeHistory(operator.Topology.Topology, conflicting.Topology)
			next := operator.Topology.DraftSuccessor()
			operator.supersedeBodies(operator.Topology, next, 0, []*topology.Signed{conflicting})
			require.Nil(t, next.FindCredential("other"))
		})
	}
}
