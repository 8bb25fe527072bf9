package topology

import (
	"bytes"
	"encoding/json"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnsignedListsAreBoundedBeforeTheyAreDecoded(t *testing.T) {
	for _, template := range []string{
		`"handovers":[%s{}]`, `"HANDOVERS":[%s{}]`, `"handovers":[{"operators":{"members":[%s{}]}}]`, `"handovers":[{"approvals":[%s{}]}]`,
		`"approvals":[%s{}]`, `"revoked_credentials":[%s{}]`, `"revocations":[%s{}]`,
	} {
		for _, elementCount := range []int{maxEnvelopeCommaCount - 2, MaxDocumentSize/3 - 100} {
			document := fmt.Appendf(nil, `{"format":2,"topology":{},`+template+"}", strings.Repeat("{},", elementCount))
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := ParseReceived(document, operatorPublicKey)
			runtime.ReadMemStats(&after)
			require.Error(t, err)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(40<<20), "%s with %d elements", template, elementCount)
		}
	}
}

func TestEnvelopeBoundRefusesNoDocumentOfTheOperators(t *testing.T) {
	outer := revokeCredential(t, applyChange(t, buildMigrated(t), setOperators("b", "c", "d"), "b", "c"), "client", "b").envelope
	for _, list := range []any{outer.Chain, outer.Approvals, outer.Revocations} {
		data, err := json.Marshal(list)
		require.NoError(t, err)
		require.Greater(t, len(data)/(bytes.Count(data, []byte{','})+1), MaxDocumentSize/maxEnvelopeCommaCount)
	}
	draft := buildSigned(t).DraftSuccessor()
	draft.CACertificates = strings.Repeat(",", 2*maxEnvelopeCommaCount)
	signed, err := Sign(draft, operatorKey)
	require.NoError(t, err)
	_, err = ParseReceived(signed.Document, operatorPublicKey)
	require.NoError(t, err)
}
