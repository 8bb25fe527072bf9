package codec

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountValuesCountsEachValueAndSkipsStrings(t *testing.T) {
	for expected, value := range map[int]any{
		1:    make([]byte, 70_000),
		4:    []any{uint64(1) << 40, strings.Repeat("a", 300), -1.5},
		6:    map[int][]bool{1: {true}, 300: nil},
		8001: make([]struct{}, 8000),
	} {
		data := Marshal(value)
		require.Equal(t, expected, CountValues(data))
		for length := range min(len(data), 400) {
			require.LessOrEqual(t, CountValues(data[:length]), min(length, expected))
		}
	}
}
