// Package codectest alters encoded values field by field. Only tests may import it.
package codectest

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// maxElementCount is the number of leading array elements that are mutated.
const maxElementCount = 16

// Mutation is an encoding in which one field differs from the original.
type Mutation struct {
	// Path holds the map keys and array indexes that lead to the field.
	Path string
	Data []byte
}

// ListMutations returns, in a fixed order, several mutations of each field of
// data. It panics unless data is valid CBOR.
func ListMutations(data []byte) []Mutation {
	var root any
	if err := codec.Unmarshal(data, &root); err != nil {
		panic(err)
	}
	var mutations []Mutation
	visitFields("", root, func(value any) { root = value }, func(path string) {
		if mutated := codec.Marshal(root); !bytes.Equal(mutated, data) {
			mutations = append(mutations, Mutation{Path: path, Data: mutated})
		}
	})
	return mutations
}

// visitFields calls emit once for each replacement of value or of a field in it, and then restores value.
func visitFields(path string, value any, set func(any), emit func(path string)) {
	for _, replacement := range append(listReplacements(value), nil) {
		set(replacement)
		emit(path)
	}
	set(value)
	switch container := value.(type) {
	case []any:
		for i := range min(len(container), maxElementCount) {
			visitFields(fmt.Sprintf("%s/%d", path, i), container[i], func(element any) { container[i] = element }, emit)
		}
	case map[any]any:
		compareKeys := func(a, b any) int { return bytes.Compare(codec.Marshal(a), codec.Marshal(b)) }
		for _, key := range slices.SortedFunc(maps.Keys(container), compareKeys) {
			visitFields(fmt.Sprintf("%s/%v", path, key), container[key], func(element any) { container[key] = element }, emit)
		}
	}
}

func listReplacements(value any) []any {
	switch v := value.(type) {
	case bool:
		return []any{!v}
	case uint64:
		return []any{0, v - 1, v + 1, -1, seat.Count, math.MaxUint8, uint64(math.MaxUint32), int64(math.MaxInt64), uint64(math.MaxUint64)}
	case int64:
		return []any{0, v + 1, int64(math.MinInt64)}
	case string:
		return []any{"", v + "x"}
	case []byte:
		if len(v) == 0 {
			return []any{[]byte{1}}
		}
		last := len(v) - 1
		return []any{v[:last], make([]byte, len(v)), slices.Concat(v, []byte{1}), slices.Concat([]byte{v[0] ^ 1}, v[1:]), slices.Concat(v[:last], []byte{v[last] ^ 1})}
	case []any:
		if len(v) == 0 {
			return []any{[]any{nil}}
		}
		return []any{[]any{}, v[1:], slices.Concat(v, v[:1]), slices.Concat(v[:1], v[:len(v)-1])}
	case map[any]any:
		return []any{map[any]any{}}
	}
	return nil
}

// MutateValue applies the mutation with the given index to value, if it exists
// and decodes. It returns the number of mutations.
func MutateValue[T any](value *T, index int) int {
	mutations := ListMutations(codec.Marshal(value))
	var mutated T
	if index < len(mutations) && codec.Unmarshal(mutations[index].Data, &mutated) == nil {
		*value = mutated
	}
	return len(mutations)
}
