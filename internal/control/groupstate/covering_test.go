package groupstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

func TestCopyWithOtherOwnerSignaturesVoidsNoChange(t *testing.T) {
	for name, alterCopy := range map[string]func(*auth.Request){
		"owner removed":     func(r *auth.Request) { r.OwnerSignature = nil },
		"owner replaced":    func(r *auth.Request) { r.OwnerSignature = make([]byte, 64) },
		"new owner removed": func(r *auth.Request) { r.NewOwnerSignatures = nil },
		"new owner added":   func(r *auth.Request) { r.NewOwnerSignatures = [][]byte{{1}} },
	} {
		owned, ownerless := newRecoveryFixture(t), newFixture(t, testScope)
		covered := owned.buildOwnerRequest(auth.SetOwner, owned.encodeOwners("backup", "tablet"), "phone", "tablet")
		covered.Request.SignWithOwnerSignatures(testScope.ClusterID, credentialKey)
		for f, change := range map[*fixture]groupstate.Command{owned: covered, ownerless: ownerless.buildDeletion(ownerless.keyID)} {
			altered := *change.Request
			alterCopy(&altered)
			f.State.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Request: &altered}, change}), [32]byte{})
			require.NotNil(t, f.State.FindDecision(change.Request).Outcome, "%s in %v", name, change.Request.Operation)
		}
	}
}
