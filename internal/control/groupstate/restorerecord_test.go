package groupstate_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/recovery"
)

// applyWithHash applies a command in an entry whose log hash starts with hashByte, which sets any session anchor.
func applyWithHash(t *testing.T, state *groupstate.State, hashByte byte, command groupstate.Command) {
	t.Helper()
	require.Empty(t, state.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{command}), [32]byte{hashByte}).Errors)
}

func getOnlyPart(branch *groupstate.State) *groupstate.RestorePart {
	return &branch.SplitRestoreItems(branch.ListRestoreItems(), groupstate.MaxRestorePartSize)[0]
}

func TestRestoreEndsTheSessionsThatTheLostBranchHasRevoked(t *testing.T) {
	runOnFormats(t, func(t *testing.T, f *fixture, isLatest bool) {
		f.requireCommands(f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("", "phone"), "phone", "phone"))
		getGeneration := func(state *groupstate.State) []byte {
			return new(state.GetShardKeys(0).GetKey(0)).GetSessionGeneration()
		}
		applyWithHash(t, f.State, 1, f.buildOwnerRequest(auth.RevokeSessions, nil, "phone"))
		lost, ancestor := f.cloneState(t), f.cloneState(t)
		require.Empty(t, f.State.CompareBranch(getOnlyPart(lost)))
		applyWithHash(t, lost, 2, f.buildOwnerRequest(auth.RevokeSessions, nil, "phone"))

		require.Equal(t, []recovery.Difference{recovery.HasEndedSessions}, f.listDifferences(lost, f.keyID))
		require.Equal(t, []int{0}, f.State.CompareBranch(getOnlyPart(lost)).RevokedItems)
		applyWithHash(t, f.State, 3, f.buildRestore(codec.Marshal(getOnlyPart(lost))))
		restored := getGeneration(f.State)
		if require.Equal(t, isLatest, !slices.Equal(getGeneration(ancestor), restored)); !isLatest {
			return
		}
		require.Empty(t, f.cloneState(t).CompareBranch(getOnlyPart(lost)))
		f.requireCommands(f.buildRestore([]byte{0xa0}))
		applyWithHash(t, f.State, 4, f.buildRestore(codec.Marshal(getOnlyPart(lost))))
		require.Equal(t, restored, getGeneration(f.State), "a repetition ends the new sessions")

		applyWithHash(t, f.State, 5, f.buildRestore(codec.Marshal(getOnlyPart(ancestor))))
		require.NotEqual(t, getGeneration(ancestor), getGeneration(f.State), "a wrong file revives sessions")
	})
}

// visitFields calls visit with each field below value that is no struct or pointer.
func visitFields(value reflect.Value, path string, visit func(path string, field reflect.Value)) {
	if value = reflect.Indirect(value); value.Kind() != reflect.Struct {
		visit(path, value)
		return
	}
	for field, fieldValue := range value.Fields() {
		if field.Name != "_" {
			visitFields(fieldValue, path+"."+field.Name, visit)
		}
	}
}

func incrementValue(value reflect.Value) {
	switch {
	case value.CanInt():
		value.SetInt(value.Int() + 1)
	case value.CanUint():
		value.SetUint(value.Uint() + 1)
	case value.Kind() == reflect.String:
		value.SetString(value.String() + "x")
	case value.Kind() == reflect.Slice:
		value.SetBytes(append(slices.Clone(value.Bytes()), 1))
	default:
		incrementValue(value.Index(0))
	}
}

func TestComparisonCoversEachFieldOfARecord(t *testing.T) {
	// Both describe a branch's own entries, and no change of a client.
	excludedPaths := []string{".Record.RestoredAnchor", ".Recovery.RecentIndex"}
	f := newRecoveryFixture(t)
	f.requireCommands(f.buildRecoveryRequest("replacement"))
	encoded := codec.Marshal(getOnlyPart(f.State))
	var part groupstate.RestorePart
	require.NoError(t, codec.Unmarshal(encoded, &part))
	require.Empty(t, f.State.CompareBranch(&part))
	fieldCount := 0
	visitFields(reflect.ValueOf(&part.Items[0].Records[0]), "", func(path string, field reflect.Value) {
		original := reflect.ValueOf(field.Interface())
		incrementValue(field)
		comparison := f.State.CompareBranch(&part)
		require.Equal(t, slices.Contains(excludedPaths, path), len(comparison.Differences)+len(comparison.MissingItems) == 0, path)
		field.Set(original)
		fieldCount++
	})
	require.Greater(t, fieldCount, reflect.TypeFor[keyring.Slot]().NumField()+reflect.TypeFor[keyring.Recovery]().NumField())
}
