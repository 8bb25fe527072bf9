package topology

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// startTerms returns the last of count terms after base, which no node has seen. change applies to each draft.
func startTerms(t *testing.T, base *Signed, count int, change func(*Topology)) *Signed {
	for range count {
		base = applyChange(t, base, func(next *Topology) {
			next.Root = base.Root
			next.StartTerm(0)
			change(next)
		}, "a", "b")
	}
	return base
}

func addDatedCredential(id string, key byte) func(*Topology) {
	return func(next *Topology) {
		next.Credentials = append(next.Credentials, Credential{ID: id, PublicKey: roster.Key{key}, AddedVersion: next.Version})
	}
}

func revokeStolen(next *Topology) { next.RemoveCredentials("stolen") }

func buildBackup(t *testing.T) *Signed {
	return applyChange(t, buildMigrated(t), func(next *Topology) {
		addDatedCredential("stolen", 1)(next)
		next.SchemaVersion = 3
	}, "a", "b")
}

func requireRefusal(t *testing.T, holder, offered *Signed, cause string) {
	t.Helper()
	merged, err := holder.Merge(offered)
	require.ErrorIs(t, err, ErrConflict)
	require.ErrorContains(t, err, cause)
	require.Equal(t, holder.ID, merged.ID)
}

func requireAdoption(t *testing.T, offered *Signed, holders ...*Signed) {
	t.Helper()
	for _, holder := range holders {
		merged, err := holder.Merge(offered)
		require.NoError(t, err)
		require.Equal(t, offered.ApprovedID, merged.ApprovedID)
	}
}

func TestTermsOfABackupUndoNoOrder(t *testing.T) {
	backup := buildBackup(t)
	terms := startTerms(t, backup, 4, func(*Topology) {})
	requireAdoption(t, terms, backup)
	for cause, change := range map[string]func(*Topology){
		`revoked credential "stolen"`: revokeStolen,
		"has 2 groups":                func(next *Topology) { next.Groups = []Group{next.Groups[0], next.Groups[0]} },
		"its author did not have":     func(next *Topology) { next.Settings.SpareShards++ },
	} {
		requireRefusal(t, applyChange(t, backup, change, "a", "b"), terms, cause)
	}
}

func TestTermsOfRelease82e9f125UndoNoRevocationAndDropNoGroup(t *testing.T) {
	backup := buildBackup(t)
	terms := startTerms(t, backup, 4, func(next *Topology) { next.SupersededTerms = nil })
	requireAdoption(t, terms, backup)
	requireAdoption(t, startTerms(t, terms, 1, func(*Topology) {}), backup, terms)
	for cause, change := range map[string]func(*Topology){
		`revoked credential "stolen"`: func(next *Topology) {
			revokeStolen(next)
			addDatedCredential("stolen", 2)(next)
		},
		"has 2 groups":         func(next *Topology) { next.Groups = []Group{next.Groups[0], next.Groups[0]} },
		"has schema_version 4": func(next *Topology) { next.SchemaVersion = 4 },
	} {
		requireRefusal(t, applyChange(t, backup, change, "a", "b"), terms, cause)
	}
}

func TestForkedRootUndoesNoRevocation(t *testing.T) {
	backup := buildBackup(t)
	fork := applyChange(t, applyChange(t, backup, addDatedCredential("first", 2), "a", "b"), addDatedCredential("second", 3), "a", "b")
	requireRefusal(t, applyChange(t, backup, revokeStolen, "a", "b"), fork, `revoked credential "stolen"`)
}

func TestHolderOfOneOperatorsRevocationAdoptsAConcurrentSuccessor(t *testing.T) {
	backup := buildBackup(t)
	holder, err := backup.RevokeCredential("stolen", getKey("c"))
	require.NoError(t, err)
	merged, err := holder.Merge(startTerms(t, backup, 2, func(*Topology) {}))
	require.NoError(t, err)
	require.NotEqual(t, holder.ApprovedID, merged.ApprovedID)
	require.Nil(t, merged.FindCredential("stolen"))
}

func TestSecondMoveNamesTheCredentialsThatItKeeps(t *testing.T) {
	backup := buildBackup(t)
	conflicting := applyChange(t, backup, revokeStolen, "a", "b")
	for range 4 {
		conflicting = applyChange(t, conflicting, func(next *Topology) { next.Settings.SpareShards++ }, "a", "b")
	}
	base := applyChange(t, startTerms(t, backup, 1, func(*Topology) {}), addDatedCredential("own", 2), "a", "b")
	base = startTerms(t, base, 1, func(*Topology) {})
	requireRefusal(t, conflicting, applyChange(t, base, func(next *Topology) { next.StartTerm(0, conflicting) }, "a", "b"), `revoked credential "stolen"`)

	supersede := func(next *Topology) {
		next.StartTerm(0, conflicting)
		next.KeepChangesOf(base, conflicting)
	}
	changes := strings.Join(proposeChange(t, base, supersede).DescribeChanges(), "\n")
	for _, expected := range []string{`KEEP credential "own"`, `Revoke credential "stolen"`, "DISCARD"} {
		require.Contains(t, changes, expected)
	}
	united := applyChange(t, base, supersede, "a", "b")
	requireAdoption(t, united, backup, base, conflicting)
	require.NotNil(t, united.FindCredential("own"))

	revoked, err := base.RevokeCredential("own", getKey("c"))
	require.NoError(t, err)
	merged, err := revoked.Merge(united)
	require.NoError(t, err)
	require.True(t, slices.Contains(merged.ListRevocations(), "own"), "a concurrent revocation applies to a kept credential")
}

func TestApproverSeesEveryTermThatADraftSupersedes(t *testing.T) {
	base := startTerms(t, buildBackup(t), 1, func(*Topology) {})
	describeMove := func(change func(*Topology)) (string, error) {
		draft := base.DraftSuccessor()
		draft.StartTerm(0)
		draft.SchemaVersion = SchemaVersion
		change(draft)
		review, err := new(NewProposal(base.rootKey, base, draft)).Verify()
		if err != nil {
			return "", err
		}
		return strings.Join(review.DescribeChanges(), "\n"), nil
	}
	changes, err := describeMove(func(*Topology) {})
	require.NoError(t, err)
	require.NotContains(t, changes, "DISCARD")
	changes, err = describeMove(func(draft *Topology) { draft.SupersededTerms["first"]++ })
	require.NoError(t, err)
	require.Contains(t, changes, "DISCARD")
	_, err = describeMove(func(draft *Topology) { draft.SupersededTerms = nil })
	require.ErrorContains(t, err, "does not follow its base")
	_, err = describeMove(func(draft *Topology) { draft.Root, draft.Parent = base.Root, base.ApprovedID })
	require.ErrorContains(t, err, "does not follow its base")
}
