package proposal

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

func buildEntry(commands ...groupstate.Command) grouplog.Entry {
	return grouplog.Entry{Data: groupstate.EncodeEntry(nil, commands)}
}

// An empty signature is a value of 1 byte.
func buildDenseCommand(valueCount int) groupstate.Command {
	return groupstate.Command{Request: &auth.Request{Message: make([]byte, 1000), NewOwnerSignatures: make([][]byte, valueCount)}}
}

func TestLongestTailOfTheDensestEntriesIsAccepted(t *testing.T) {
	valueCount := 0
	for FitsQueue(new(buildDenseCommand(valueCount + 1))) {
		valueCount++
	}
	require.Less(t, valueCount, maxCommandSize/4)
	entry := buildEntry(buildDenseCommand(valueCount))
	count, err := CountValues(slices.Repeat([]grouplog.Entry{entry}, grouplog.MaxEntrySize/(len(entry.Data)+grouplog.PageOverhead)))
	require.NoError(t, err)
	require.Greater(t, count, MaxValueCount*99/100)
}

func TestCountValuesCountsOnlyTheSeparatorsOfDocuments(t *testing.T) {
	commas := bytes.Repeat([]byte{','}, MaxValueCount)
	quoted := slices.Concat([]byte(`["\"`), commas, []byte(`"]`))
	for name, test := range map[string]struct {
		command    groupstate.Command
		isAccepted bool
	}{
		"signature":          {groupstate.Command{Request: &auth.Request{OwnerSignature: commas}}, true},
		"string":             {groupstate.Command{Topology: quoted}, true},
		"after a string":     {groupstate.Command{Topology: slices.Concat([]byte(`["\\"`), commas)}, false},
		"topology":           {groupstate.Command{Topology: commas}, false},
		"candidate":          {groupstate.Command{Candidate: commas}, false},
		"values of the CBOR": {buildDenseCommand(MaxValueCount), false},
	} {
		_, err := CountValues([]grouplog.Entry{buildEntry(test.command)})
		require.Equal(t, test.isAccepted, err == nil, name)
	}
}
