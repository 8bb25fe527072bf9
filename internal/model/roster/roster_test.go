package roster

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/codectest"
)

var (
	testScope = Scope{ClusterID: "cluster"}
	quorum    = seat.NewSet(0, 2, 4, 6)
)

func deriveKey(version uint64, index seat.Index) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(version), byte(index)}, ed25519.SeedSize/2))
}

func buildRoster(version uint64) Roster {
	members := Roster{Version: version}
	for i := range seat.Full.All() {
		members.Keys[i] = GetPublicKey(deriveKey(version, i))
	}
	return members
}

// buildLink certifies a roster version with the keys of signingVersion.
func buildLink(version, signingVersion uint64, signers seat.Set) Link {
	link := Link{Roster: buildRoster(version)}
	link.Certificate.Position = Position{Index: 10 * version, RosterDigest: link.Roster.ComputeDigest()}
	digest := link.Certificate.Position.ComputeDigest(testScope)
	for i := range signers.All() {
		link.Certificate.Signatures[i] = ed25519.Sign(deriveKey(signingVersion, i), digest[:])
	}
	return link
}

func TestChainLeadsToTheLastRoster(t *testing.T) {
	last, err := buildRoster(0).FollowChain(testScope, []Link{buildLink(1, 0, quorum), buildLink(2, 1, seat.Full)})
	require.NoError(t, err)
	require.Equal(t, buildRoster(2), last)
}

func TestInvalidChainIsRefused(t *testing.T) {
	repeated := buildLink(1, 0, quorum.Without(6))
	repeated.Certificate.Signatures[6] = repeated.Certificate.Signatures[0]
	for name, links := range map[string][]Link{
		"3 signers":          {buildLink(1, 0, quorum.Without(0))},
		"repeated signature": {repeated},
		"signed by itself":   {buildLink(1, 1, quorum)},
		"replaced keys":      {buildLink(1, 0, quorum), buildLink(2, 0, quorum)},
		"skipped version":    {buildLink(2, 0, quorum)},
	} {
		_, err := buildRoster(0).FollowChain(testScope, links)
		require.Error(t, err, name)
	}
	for _, scope := range []Scope{{ClusterID: "other"}, {ClusterID: testScope.ClusterID, Group: 1}} {
		_, err := buildRoster(0).FollowChain(scope, []Link{buildLink(1, 0, quorum)})
		require.Error(t, err)
	}
}

func TestNoMutatedLinkLeadsToAnotherRoster(t *testing.T) {
	for index, count := 0, 1; index < count; index++ {
		link := buildLink(1, 0, quorum)
		count = codectest.MutateValue(&link, index)
		if last, err := buildRoster(0).FollowChain(testScope, []Link{link}); err == nil {
			require.Equal(t, buildRoster(1), last)
		}
	}
}

func TestKeyTextRoundTrips(t *testing.T) {
	key := buildRoster(0).Keys[0]
	text, err := key.MarshalText()
	require.NoError(t, err)
	var decoded Key
	require.NoError(t, decoded.UnmarshalText(text))
	for _, invalid := range []string{"", string(text[2:]), string(text) + "00", "zz" + string(text[2:])} {
		require.Error(t, decoded.UnmarshalText([]byte(invalid)))
	}
	require.Equal(t, key, decoded)
}
