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

// modelBody is a topology with the numbers of the steps in its history.
type modelBody struct {
	*topology.Signed
	steps map[string]bool
}

// Each step adds a version to a random earlier one. A credential's ID is the number of its step.
func TestRandomMovesOfTheRootReviveNoRevokedKey(t *testing.T) {
	operator, _ := createEnrolledCluster(t)
	operatorKey, err := operator.loadSingleKey()
	require.NoError(t, err)
	takenCount := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		bodies := []modelBody{{operator.Topology, map[string]bool{}}}
		revocations, seenSteps := map[string]topology.Credential{}, map[string]map[string]bool{}
		for stepIndex := range 25 {
			base, step := bodies[max(0, len(bodies)-1-random.IntN(6))], fmt.Sprint(stepIndex)
			next, steps, key := base.DraftSuccessor(), maps.Clone(base.steps), roster.Key{1, byte(random.IntN(2))}
			steps[step], seenSteps[step] = true, map[string]bool{}
			var others []*topology.Signed
			// revokedKeys holds the keys that another side lacks after it has revoked a credential which base has never had.
			revokedKeys := map[roster.Key]bool{}
			if random.IntN(3) == 0 {
				for range 1 + random.IntN(2) {
					other := bodies[random.IntN(len(bodies))]
					others = append(others, other.Signed)
					maps.Copy(steps, other.steps)
					for revocationStep, revoked := range revocations {
						if other.steps[revocationStep] && !base.steps[revoked.ID] && findCredentialOfKey(other.Topology, revoked.PublicKey) < 0 {
							revokedKeys[revoked.PublicKey] = true
						}
					}
				}
			} else if index := findCredentialOfKey(next, key); index >= 0 {
				revocations[step] = next.Credentials[index]
				next.RemoveCredentials(next.Credentials[index].ID)
			} else {
				next.Credentials = append(next.Credentials, topology.Credential{ID: step, PublicKey: key, Roles: topology.AllRoles, AddedVersion: next.Version})
			}
			next.RecordChanges(base.Signed)
			operator.supersedeBodies(base.Signed, next, 0, others)
			for _, credential := range next.Credentials {
				location, seen := fmt.Sprintf("seed %d, step %s, credential %s", seed, step, credential.ID), seenSteps[credential.ID]
				if others != nil && base.FindCredential(credential.ID) == nil {
					takenCount++
					for revocationStep, revoked := range revocations {
						require.False(t, steps[revocationStep] && revoked.PublicKey == credential.PublicKey && !seen[revocationStep], location)
					}
				} else if require.False(t, revokedKeys[credential.PublicKey], location); seen != nil {
					maps.Copy(seen, steps)
				}
			}
			signed, err := topology.Sign(next, operatorKey)
			require.NoError(t, err)
			bodies = append(bodies, modelBody{signed, steps})
		}
	}
	require.NotZero(t, takenCount)
}

func findCredentialOfKey(t *topology.Topology, key roster.Key) (index int) {
	return slices.IndexFunc(t.Credentials, func(credential topology.Credential) bool { return credential.PublicKey == key })
}

// Both sides add one key under two IDs, and one revokes it. The other side seems to cover that revocation.
func TestMoveOfTheRootTakesNothingFromABodyWithAnInexactHistory(t *testing.T) {
	for name, changeHistory := range map[string]func(own, other *topology.Topology){
		"forked root":              func(own, other *topology.Topology) { other.Root, other.SupersededTerms = own.Root, own.SupersededTerms },
		"term of schema version 3": func(_, other *topology.Topology) { other.SupersededTerms, other.SchemaVersion = nil, 3 },
	} {
		t.Run(name, func(t *testing.T) {
			operator, conflicting := splitRoots(t, appendAndRevokeCredential("own", 1), func(o *Operator) error {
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
