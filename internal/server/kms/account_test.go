package kms

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An application that is configured for another account must not sign with this cluster's key of the same label.
func TestARNOfAnotherAccountNamesNoKey(t *testing.T) {
	vault, signWithName := newSigner(t)
	keyID := vault.addKey("alice")
	for _, resource := range []string{"alias/alice", "key/" + keyID} {
		require.Equal(t, keyID, signWithName("arn:aws:kms:eu-west-1:000000000000:"+resource))
		for _, account := range []string{"111122223333", "", "0"} {
			require.Equal(t, "NotFoundException", signWithName("arn:aws:kms:eu-west-1:"+account+":"+resource), account)
		}
	}
}
