package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// A corrupt leader can certify both branches just after an upgrade from release 5de5922.
func TestBranchesOfFormat2GiveNoKeyToTwoOwners(t *testing.T) {
	f := newFixture(t, testScope)
	var publicKeys [][]byte
	for _, name := range []string{"first owner", "second owner"} {
		branch := f.cloneState(t)
		creation := f.buildRequest(auth.Request{Operation: auth.CreateKey, HomeGroup: &testScope.Group, Scheme: keyid.Ed25519, Count: 1, Owner: f.encodeOwners("", name), OwnerType: auth.OwnerEd25519})
		exchangetest.ApplyEarlierEntry(t, branch, 2, creation)
		publicKeys = append(publicKeys, branch.ListKeys(branch.FindOutcome(creation.Request))[0].PublicKey)
	}
	testenv.ExpectLimit(t, "A fork gives a key of an earlier release twice", func(t require.TestingT) { require.NotEqual(t, publicKeys[0], publicKeys[1]) })
}
