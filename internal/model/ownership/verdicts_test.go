package ownership_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
)

// Members replay stored assertions through the WebAuthn library, so a version with
// another verdict would give them different states. Release 5de5922 wrote the file; never write it again.
func TestAssertionVerdictsAreThoseOfTheLogFormat(t *testing.T) {
	data, err := os.ReadFile("testdata/verdicts.jsonl")
	require.NoError(t, err)
	counts := map[bool]int{}
	for line := range strings.Lines(string(data)) {
		var verdict struct {
			Name, Assertion string
			Owner           []byte
			IsAccepted      bool `json:"accepted"`
		}
		require.NoError(t, json.Unmarshal([]byte(line), &verdict))
		request := &auth.Request{Operation: auth.Sign, RequestID: "r1", OwnerSignature: []byte(verdict.Assertion)}
		require.NoError(t, auth.Owner(verdict.Owner).Validate(), verdict.Name)
		err := ownership.Rules{HasStrictEncoding: true, IgnoresBackupFlags: true}.VerifyOwner(request, clusterID, verdict.Owner)
		assert.Equal(t, verdict.IsAccepted, err == nil, "%s: %v", verdict.Name, err)
		isAcceptedFromFormat4 := verdict.Name == "byte order mark" || verdict.Name == "response: invalid userHandle"
		err = ownership.Rules{IgnoresBackupFlags: true}.VerifyOwner(request, clusterID, verdict.Owner)
		assert.Equal(t, verdict.IsAccepted || isAcceptedFromFormat4, err == nil, "%s in format 4: %v", verdict.Name, err)
		counts[verdict.IsAccepted]++
	}
	require.Greater(t, min(counts[true], counts[false]), 20)
}
