package topology

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionSizeIncludesTheCertificate(t *testing.T) {
	base := buildMigrated(t)
	buildCandidate := func(paddingSize int, change func(*Topology)) *Signed {
		review := proposeChange(t, base, func(next *Topology) {
			change(next)
			next.GetMember(0).APIAddress = strings.Repeat("a", paddingSize) + ":1"
		})
		candidate, err := review.Complete(collectApprovals(t, review, "a", "b"))
		require.NoError(t, err)
		return candidate
	}
	addVersionedCredential := func(next *Topology) {
		addCredential(next)
		next.Credentials[len(next.Credentials)-1].AddedVersion = next.Version
	}
	for maxSize, change := range map[int]func(*Topology){MaxSize: addVersionedCredential, maxVersionSize: func(*Topology) {}} {
		paddingSize := maxSize - len(certifyTopology(t, buildCandidate(0, change)).Document)
		largest := buildCandidate(paddingSize, change)
		require.NoError(t, largest.CheckVersionSize(base))
		require.Len(t, certifyTopology(t, largest).Document, maxSize)
		require.NoError(t, certifyTopology(t, largest).CheckVersionSize(base))
		require.ErrorContains(t, buildCandidate(paddingSize+1, change).CheckVersionSize(base), "revoke the credentials")
	}
}
