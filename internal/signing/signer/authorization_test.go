package signer_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// requireNoPeerSigned checks the audit records of all members but the coordinator, seat 0.
func requireNoPeerSigned(g *signingtest.Group) {
	for _, records := range g.AuditRecords[1:] {
		for _, record := range records {
			require.NotEqual(g.T, signer.OutcomeSigned, record.Outcome)
		}
	}
}

// TestSignersRefuseAlteredRequest lets the coordinator change a field after the client has signed.
func TestSignersRefuseAlteredRequest(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	alterations := map[string]func(*auth.Request){
		"message":     func(r *auth.Request) { r.Message[0] ^= 1 },
		"key":         func(r *auth.Request) { r.KeyID = g.GetKey(keyid.BIP340, 1).ID },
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
		"cluster":     func(r *auth.Request) { r.Sign("another-cluster", signingtest.CredentialID, g.CredentialKey) },
		"operation": func(r *auth.Request) {
			other := auth.Request{Operation: auth.GetKey, KeyID: r.KeyID, RequestID: r.RequestID, ExpiresAtMS: r.ExpiresAtMS}
			other.Sign(signingtest.ClusterID, signingtest.CredentialID, g.CredentialKey)
			r.Signature = other.Signature
		},
	}
	for _, name := range slices.Sorted(maps.Keys(alterations)) {
		t.Log(name)
		request := g.NewRequest(keyid.BIP340, 0, func(r *auth.Request) { r.Taproot, r.MerkleRoot, r.Path = true, make([]byte, 32), []uint32{1} })
		alterations[name](request)
		require.Less(t, g.RequireRefusal(0, request, apierror.Unauthenticated).Latency, 20*time.Millisecond)
	}
	requireNoPeerSigned(g)
	g.RequireIdle()
}

func TestSignersCheckRoleAndExpiry(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		request := g.NewRequest(scheme, 0)
		request.Sign(signingtest.ClusterID, "reader", g.CredentialKey)
		g.RequireRefusal(0, request, apierror.PermissionDenied)

		// The coordinator's own check sees a valid request, and the signers an expired one.
		expired := g.NewRequest(scheme, 0)
		g.AdvanceTime(time.Minute)
		require.Zero(t, g.RequireRefusal(0, expired, apierror.RequestExpired).Latency)
		g.Intercept = func(e *signingtest.Envelope) bool {
			if e.Kind == wire.KindStart {
				e.Request = expired
			}
			return true
		}
		g.RequireRefusal(0, g.NewRequest(scheme, 0), apierror.RequestExpired)
		requireNoPeerSigned(g)
	})
}

func TestSignersCheckOwner(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
		owner, ownerKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		g.SetSlots(scheme, seat.Full.Without(0), keyring.Slot{Scheme: scheme, Owner: owner})
		request := g.NewRequest(scheme, 0)
		g.RequireRefusal(0, request, apierror.PermissionDenied)
		require.NoError(t, request.SignAsOwner(signingtest.ClusterID, g.CredentialKey))
		g.RequireRefusal(0, request, apierror.PermissionDenied)
		requireNoPeerSigned(g)
		require.NoError(t, request.SignAsOwner(signingtest.ClusterID, ownerKey))
		g.RequireSignature(0, request)
	})
}

// TestKeyStateOfFourMembersDecides applies each change on exactly 4 members, without the coordinator.
func TestKeyStateOfFourMembersDecides(t *testing.T) {
	signingtest.RunSchnorrTest(t, func(t *testing.T, g *signingtest.Group, scheme keyid.Scheme) {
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
			g.SetSlots(scheme, seat.Full, keyring.Slot{Scheme: scheme})
			g.SetSlots(scheme, acknowledged, test.slots...)
			g.RequireRefusal(0, g.NewRequest(scheme, 0), test.expected)

			g.SetSlots(scheme, seat.Full, test.slots...)
			g.Killed = acknowledged.Without(1)
			g.RequireRefusal(0, g.NewRequest(scheme, 0), test.expected)

			// 3 lagging members give a retryable error at most.
			g.SetSlots(scheme, acknowledged, keyring.Slot{Scheme: scheme})
			g.RequireRefusal(0, g.NewRequest(scheme, 0), apierror.NoQuorum)
			g.Killed = 0
			require.Equal(t, acknowledged, g.RequireSignature(0, g.NewRequest(scheme, 0)).Signers)
		}
		g.RequireRefusal(0, g.NewRequest(scheme, 0, func(r *auth.Request) { r.KeyID.Binding[0] ^= 1 }), apierror.KeyNotFound)
	})
}

func TestEachSignerWritesAuditRecord(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	epoch := g.RefreshShard(keyid.BIP340, seat.Full)
	g.AdvanceTime(time.Second)
	request := g.NewRequest(keyid.BIP340, 0, func(r *auth.Request) { r.Path, r.Taproot, r.MerkleRoot = []uint32{0, 5}, true, make([]byte, 32) })
	outcome := g.RequireSignature(2, request)
	expected := signer.AuditRecord{
		CredentialID: signingtest.CredentialID, RequestID: request.RequestID, KeyID: request.KeyID,
		MessageHash: sha256.Sum256(request.Message), Epoch: epoch, Coordinator: 2, Outcome: signer.OutcomeSigned,
		Path: []uint32{0, 5}, Taproot: true, MerkleRoot: make([]byte, 32),
	}
	for index := range seat.Full.All() {
		if outcome.Signers.Has(index) {
			require.Equal(t, []signer.AuditRecord{expected}, g.AuditRecords[index])
		} else {
			require.Empty(t, g.AuditRecords[index])
		}
	}
	g.SetSlots(keyid.BIP340, seat.Full, keyring.Slot{Scheme: keyid.BIP340, State: keyring.KeyDisabled})
	g.RequireRefusal(2, request, apierror.KeyDisabled)
	require.EqualValues(t, apierror.KeyDisabled, g.AuditRecords[2][1].Outcome)
}
func TestSignersCheckEveryRequestOfAClient(t *testing.T) {
	signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
		for _, code := range []apierror.Code{apierror.Unauthenticated, apierror.RateLimited} {
			c.Denial = apierror.New(code, "denied by the test")
			c.RequireRefusal(scheme, code)
		}
		c.Denial = nil
		setSlots := func(slot keyring.Slot) { g.SetSlots(scheme, seat.Full, slot, slot) }
		setSlots(keyring.Slot{Scheme: scheme, State: keyring.KeyDisabled})
		c.RequireRefusal(scheme, apierror.KeyDisabled)
		setSlots(keyring.Slot{Scheme: scheme, Owner: g.Topology.Credentials[0].PublicKey[:]})
		c.RequireRefusal(scheme, apierror.PermissionDenied)
		setSlots(keyring.Slot{Scheme: scheme})
		for _, records := range g.AuditRecords {
			require.False(t, slices.ContainsFunc(records, func(record signer.AuditRecord) bool { return record.Outcome == signer.OutcomeSigned }))
		}
		start := c.CaptureStart(scheme)
		start.Request.ExpiresAtMS = g.Now().UnixMilli()
		require.Equal(t, wire.StatusDenied, c.ExchangeStart(c.Connections[signingtest.SignerSeat], &start))
		c.RequireSignature(scheme)
	})
}

// The refused member reports that it is serving, as an expired one does while it is cut off from its peers.
func TestClientCannotUseARefusedOrNonServingMember(t *testing.T) {
	signingtest.RunClientTest(t, func(t *testing.T, g *signingtest.Group, c *signingtest.Client, scheme keyid.Scheme) {
		g.AuthorizePeers(seat.Full.Without(0))
		g.Rings[1].SetServing(false)
		for range 20 {
			require.Zero(t, c.RequireSignature(scheme).Signers&seat.NewSet(0, 1))
		}
		g.Killed = seat.NewSet(5, 6)
		c.RequireRefusal(scheme, apierror.NoQuorum)
		require.Empty(t, g.AuditRecords[1])
	})
}
