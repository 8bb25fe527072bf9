package signing

import (
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// requireNoPeerSigned checks the audit records of all members but the coordinator, seat 0.
func (g *testGroup) requireNoPeerSigned() {
	for _, records := range g.auditRecords[1:] {
		for _, record := range records {
			require.NotEqual(g.t, OutcomeSigned, record.Outcome)
		}
	}
}

// TestSignersRefuseAlteredRequest lets the coordinator change a field after the client has signed.
func TestSignersRefuseAlteredRequest(t *testing.T) {
	g := newTestGroup(t, 1)
	alterations := map[string]func(*auth.Request){
		"message":     func(r *auth.Request) { r.Message[0] ^= 1 },
		"key":         func(r *auth.Request) { r.KeyID = g.getKey(keyid.BIP340, 1).ID },
		"group":       func(r *auth.Request) { r.KeyID.Group++ },
		"taproot":     func(r *auth.Request) { r.Taproot, r.MerkleRoot = false, nil },
		"merkle root": func(r *auth.Request) { r.MerkleRoot[0] ^= 1 },
		"no tree":     func(r *auth.Request) { r.MerkleRoot = nil },
		"path":        func(r *auth.Request) { r.Path[0]++ },
		"no path":     func(r *auth.Request) { r.Path = nil },
		"request ID":  func(r *auth.Request) { r.RequestID += "x" },
		"expiry":      func(r *auth.Request) { r.ExpiresAtMS++ },
		"credential":  func(r *auth.Request) { r.CredentialID = "reader" },
		"signature":   func(r *auth.Request) { r.Signature[0] ^= 1 },
		"cluster":     func(r *auth.Request) { r.Sign("another-cluster", testCredentialID, g.credentialKey) },
		"operation": func(r *auth.Request) {
			other := auth.Request{Operation: auth.GetKey, KeyID: r.KeyID, RequestID: r.RequestID, ExpiresAtMS: r.ExpiresAtMS}
			other.Sign(testClusterID, testCredentialID, g.credentialKey)
			r.Signature = other.Signature
		},
	}
	for _, name := range slices.Sorted(maps.Keys(alterations)) {
		t.Log(name)
		request := g.newRequest(keyid.BIP340, 0, func(r *auth.Request) { r.Taproot, r.MerkleRoot, r.Path = true, make([]byte, 32), []uint32{1} })
		alterations[name](request)
		require.Less(t, g.requireRefusal(0, request, apierror.Unauthenticated).latency, retryInterval)
	}
	g.requireNoPeerSigned()
	g.requireIdle()
}

func TestSignersCheckRoleAndExpiry(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		request := g.newRequest(scheme, 0)
		request.Sign(testClusterID, "reader", g.credentialKey)
		g.requireRefusal(0, request, apierror.PermissionDenied)

		// The coordinator's own check sees a valid request, and the signers an expired one.
		expired := g.newRequest(scheme, 0)
		g.advanceTime(time.Minute)
		require.Zero(t, g.requireRefusal(0, expired, apierror.RequestExpired).latency)
		g.intercept = func(e *envelope) bool {
			if e.kind == kindStart {
				e.request = expired
			}
			return true
		}
		g.requireRefusal(0, g.newRequest(scheme, 0), apierror.RequestExpired)
		g.requireNoPeerSigned()
	})
}

func TestSignersCheckOwner(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		owner, ownerKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		g.setSlots(scheme, seat.Full.Without(0), keyring.Slot{Scheme: scheme, Owner: owner})
		request := g.newRequest(scheme, 0)
		g.requireRefusal(0, request, apierror.PermissionDenied)
		require.NoError(t, request.SignAsOwner(testClusterID, g.credentialKey))
		g.requireRefusal(0, request, apierror.PermissionDenied)
		g.requireNoPeerSigned()
		require.NoError(t, request.SignAsOwner(testClusterID, ownerKey))
		g.requireSignature(0, request)
	})
}

// TestKeyStateOfFourMembersDecides applies each change on exactly 4 members, without the coordinator.
func TestKeyStateOfFourMembersDecides(t *testing.T) {
	runSchnorrTest(t, func(t *testing.T, g *testGroup, scheme keyid.Scheme) {
		acknowledged := seat.NewSet(1, 3, 5, 6)
		for _, test := range []struct {
			slots    []keyring.Slot
			expected apierror.Code
		}{
			{[]keyring.Slot{{Scheme: scheme, State: keyring.KeyDisabled}}, apierror.KeyDisabled},
			{[]keyring.Slot{{Scheme: scheme, State: keyring.KeyPendingDeletion}}, apierror.KeyDisabled},
			{[]keyring.Slot{{Scheme: scheme, State: keyring.KeyDeleted}}, apierror.KeyDeleted},
			{nil, apierror.KeyNotFound},
		} {
			g.setSlots(scheme, seat.Full, keyring.Slot{Scheme: scheme})
			g.setSlots(scheme, acknowledged, test.slots...)
			g.requireRefusal(0, g.newRequest(scheme, 0), test.expected)

			g.setSlots(scheme, seat.Full, test.slots...)
			g.killed = acknowledged.Without(1)
			g.requireRefusal(0, g.newRequest(scheme, 0), test.expected)

			// 3 lagging members give a retryable error at most.
			g.setSlots(scheme, acknowledged, keyring.Slot{Scheme: scheme})
			g.requireRefusal(0, g.newRequest(scheme, 0), apierror.NoQuorum)
			g.killed = 0
			require.Equal(t, acknowledged, g.requireSignature(0, g.newRequest(scheme, 0)).Signers)
		}
		g.requireRefusal(0, g.newRequest(scheme, 0, func(r *auth.Request) { r.KeyID.Binding[0] ^= 1 }), apierror.KeyNotFound)
	})
}

func TestEachSignerWritesAuditRecord(t *testing.T) {
	g := newTestGroup(t, 1)
	epoch := g.refreshShard(keyid.Ed25519, seat.Full)
	g.advanceTime(time.Second)
	request := g.newRequest(keyid.Ed25519, 0)
	outcome := g.requireSignature(2, request)
	expected := AuditRecord{
		CredentialID: testCredentialID, RequestID: request.RequestID, KeyID: request.KeyID,
		MessageHash: sha256.Sum256(request.Message), Epoch: epoch, Coordinator: 2, Outcome: OutcomeSigned,
	}
	for index := range seat.Full.All() {
		if outcome.Signers.Has(index) {
			require.Equal(t, []AuditRecord{expected}, g.auditRecords[index])
		} else {
			require.Empty(t, g.auditRecords[index])
		}
	}
	g.setSlots(keyid.Ed25519, seat.Full, keyring.Slot{Scheme: keyid.Ed25519, State: keyring.KeyDisabled})
	g.requireRefusal(2, request, apierror.KeyDisabled)
	require.EqualValues(t, apierror.KeyDisabled, g.auditRecords[2][1].Outcome)
}
