package format4_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format4"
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
		for f, change := range map[*fixture]format4.Command{owned: covered, ownerless: ownerless.buildDeletion(ownerless.keyID)} {
			altered := *change.Request
			alterCopy(&altered)
			f.State.ApplyEntry(format4.EncodeEntry(nil, []format4.Command{{Request: &altered}, change}), [32]byte{})
			require.NotNil(t, f.State.FindDecision(change.Request).Outcome, "%s in %v", name, change.Request.Operation)
		}
	}
}

func TestEntryOfFormat3RefusesASignatureThatCoversTheOwners(t *testing.T) {
	f := newRecoveryFixture(t)
	f.State.Format = 3
	change := f.buildOwnerRequest(auth.SetOwner, f.encodeOwners("backup", "phone"), "phone")
	change.Request.SignWithOwnerSignatures(testScope.ClusterID, credentialKey)
	errs := f.State.ApplyEntry(codec.Marshal(format4.Entry{Format: 3, Commands: []format4.Command{change}}), [32]byte{}).Errors
	require.Len(t, errs, 1)
	require.ErrorContains(t, errs[0], "unauthenticated")
}
