package auth_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const clusterID = "cluster"

var (
	credentialKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	ownerKey      = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32))
	owner         = auth.Owner(ownerKey.Public().(ed25519.PublicKey))
	digest        = bytes.Repeat([]byte{7}, 32)
	sampleID      = keyid.New(1, 2, 3, keyid.BIP340, digest)
)

// buildTopology has two credentials with one key, so that only the statement tells them apart.
func buildTopology(roles ...topology.Role) *topology.Topology {
	publicKey := roster.GetPublicKey(credentialKey)
	return &topology.Topology{ClusterID: clusterID, Credentials: []topology.Credential{
		{ID: "backend", PublicKey: publicKey, Roles: roles}, {ID: "other", PublicKey: publicKey, Roles: roles},
	}}
}

// listSignedRequests returns one request per operation but StartRecovery, with every optional field set.
func listSignedRequests(t testing.TB) map[auth.Operation]auth.Request {
	requests := map[auth.Operation]auth.Request{
		auth.CreateKey:        {Group: 1, Scheme: keyid.BIP340, Count: 5, AllowRedirect: true, Owner: owner},
		auth.GetKey:           {KeyID: sampleID},
		auth.ListKeys:         {KeyID: sampleID, Group: 1, Count: 5},
		auth.Sign:             {KeyID: sampleID, Message: digest, Taproot: true, MerkleRoot: digest, Path: []uint32{1, 23}},
		auth.RefreshKey:       {KeyID: sampleID},
		auth.DisableKey:       {KeyID: sampleID},
		auth.EnableKey:        {KeyID: sampleID},
		auth.ScheduleDeletion: {KeyID: sampleID, DeletionDelayMS: 300_000},
		auth.CancelDeletion:   {KeyID: sampleID},
		auth.SetOwner:         {KeyID: sampleID, Owner: owner},
		auth.GetStatus:        {},
		auth.CancelRecovery:   {KeyID: sampleID},
	}
	for operation, request := range requests {
		request.Operation, request.RequestID, request.ExpiresAtMS = operation, "r1", 1800000000000
		request.Sign(clusterID, "backend", credentialKey)
		require.NoError(t, request.SignAsOwner(clusterID, ownerKey))
		requests[operation] = request
	}
	return requests
}

func TestStatementIsStable(t *testing.T) {
	request := listSignedRequests(t)[auth.Sign]
	require.Equal(t, strings.Join([]string{
		"dilmun-request-v1", "cluster_id=cluster", "expires_at_ms=1800000000000", "credential_id=backend", "request_id=r1",
		"operation=sign", "key_id=" + sampleID.String(),
		"message_sha256=4bb06f8e4e3a7715d201d573d0aa423762e55dabd61a2c02278fa56cc6d294e0",
		"taproot=true", "merkle_root=" + strings.Repeat("07", 32), "path=1/23", "",
	}, "\n"), string(request.BuildStatement(clusterID)))
}

func TestEachFieldChangedAfterSigningIsRefused(t *testing.T) {
	otherBytes := []byte(credentialKey.Public().(ed25519.PublicKey))
	changes := map[string][]any{
		"Operation":           {auth.GetKey, auth.RefreshKey, auth.EnableKey, auth.DisableKey, auth.Sign},
		"KeyID":               {keyid.New(1, 2, 4, keyid.BIP340, digest), keyid.New(1, 2, 3, keyid.BIP340, otherBytes), keyid.ID{}},
		"Group":               {uint16(0), uint16(2)},
		"Scheme":              {keyid.Ed25519},
		"Count":               {uint32(6), uint32(0)},
		"BatchSize":           {uint32(2)},
		"BatchIndex":          {uint32(1)},
		"HomeGroup":           {new(uint16(0)), new(uint16(1))},
		"Label":               {"user"},
		"Import":              {&auth.Import{PublicKey: otherBytes}},
		"Recipient":           {otherBytes},
		"MinShard":            {uint32(1)},
		"Namespace":           {"treasury", "default"},
		"Node":                {new(uint32(0)), new(uint32(1))},
		"FindOnly":            {true},
		"RemoveRecoveryOwner": {true},
		"AllowRedirect":       {true, false},
		"Owner":               {auth.Owner(otherBytes), auth.Owner(nil)},
		"OwnerType":           {auth.OwnerEd25519, auth.OwnerP256},
		"DeletionDelayMS":     {int64(1000)},
		"Message":             {otherBytes},
		"Taproot":             {true, false},
		"MerkleRoot":          {otherBytes, []byte(nil)},
		"Path":                {[]uint32{12, 3}, []uint32{1}, []uint32(nil)},
		"RequestID":           {"r2"},
		"ExpiresAtMS":         {int64(1800000000001)},
		"CredentialID":        {"other"},
	}
	const signatureFieldCount, routingFieldCount = 3, 6
	require.Equal(t, reflect.TypeFor[auth.Request]().NumField(), len(changes)+signatureFieldCount+routingFieldCount, "a field of Request has no test")

	current := buildTopology(topology.AllRoles...)
	for operation, request := range listSignedRequests(t) {
		require.NoError(t, request.VerifyCredential(current))
		require.NoError(t, ownership.VerifyOwner(&request, clusterID, owner))
		require.Error(t, request.VerifyCredential(&topology.Topology{ClusterID: "other", Credentials: current.Credentials}))
		for field, values := range changes {
			for _, value := range values {
				changed := request
				if reflect.ValueOf(&changed).Elem().FieldByName(field).Set(reflect.ValueOf(value)); reflect.DeepEqual(changed, request) {
					continue
				}
				require.Error(t, changed.VerifyCredential(current), "%v with %s = %v", operation, field, value)
				if changed.Operation.RequiresOwner() {
					require.Error(t, ownership.VerifyOwner(&changed, clusterID, owner), "%v with %s = %v", operation, field, value)
				}
				mayChangeOnRetry := field == "ExpiresAtMS" || field == "AllowRedirect" || field == "OwnerType"
				require.Equal(t, mayChangeOnRetry, changed.GetBodyDigest() == request.GetBodyDigest(), "%v with %s = %v", operation, field, value)
			}
		}
	}
}

func TestEachRoleAllowsOnlyItsOperations(t *testing.T) {
	for role, expected := range map[topology.Role][]auth.Operation{
		topology.RoleCreate:  {auth.CreateKey},
		topology.RoleSign:    {auth.Sign, auth.SetOwner, auth.CancelRecovery},
		topology.RoleRead:    {auth.GetKey, auth.ListKeys, auth.GetStatus},
		topology.RoleOperate: {auth.RefreshKey, auth.DisableKey, auth.EnableKey, auth.ScheduleDeletion, auth.CancelDeletion},
	} {
		var allowed []auth.Operation
		for operation, request := range listSignedRequests(t) {
			if err := request.VerifyCredential(buildTopology(role)); err == nil {
				allowed = append(allowed, operation)
			} else {
				require.Equal(t, apierror.PermissionDenied, apierror.GetCode(err))
			}
		}
		require.ElementsMatch(t, expected, allowed, "role %s", role)
	}
}

func TestIdentifierCannotInjectStatementLines(t *testing.T) {
	request := auth.Request{Operation: auth.GetStatus, RequestID: "r1\noperation=sign"}
	request.Sign(clusterID, "backend", credentialKey)
	require.Equal(t, apierror.InvalidArgument, apierror.GetCode(request.VerifyCredential(buildTopology(topology.AllRoles...))))
}

func TestExpiryIsBoundedOnBothSides(t *testing.T) {
	now := time.UnixMilli(1800000000000)
	limitMS := now.Add(auth.MaxLifetime).UnixMilli()
	for expiresAtMS, expected := range map[int64]apierror.Code{
		math.MinInt64: apierror.RequestExpired, now.UnixMilli(): apierror.RequestExpired, now.UnixMilli() + 1: "",
		limitMS: "", limitMS + 1: apierror.InvalidArgument, math.MaxInt64: apierror.InvalidArgument,
	} {
		require.Equal(t, expected, apierror.GetCode((&auth.Request{ExpiresAtMS: expiresAtMS}).CheckExpiry(now)), "expiry %d", expiresAtMS)
	}
}

func TestP256OwnerSignsInDEROrFixedWidth(t *testing.T) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	p256Owner, err := auth.NewOwner(privateKey.Public())
	require.NoError(t, err)
	request := listSignedRequests(t)[auth.Sign]
	require.Error(t, ownership.VerifyOwner(&request, clusterID, p256Owner))
	require.NoError(t, request.SignAsOwner(clusterID, privateKey))
	require.NoError(t, ownership.VerifyOwner(&request, clusterID, p256Owner))

	statementDigest := sha256.Sum256(request.BuildStatement(clusterID))
	r, s, err := ecdsa.Sign(rand.Reader, privateKey, statementDigest[:])
	require.NoError(t, err)
	request.OwnerSignature = append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...)
	require.NoError(t, ownership.VerifyOwner(&request, clusterID, p256Owner))
	require.Error(t, ownership.VerifyOwner(&request, "other", p256Owner))
}

func TestUnusableOwnerIsRefused(t *testing.T) {
	identity := append([]byte{1}, make([]byte, 31)...)
	for _, encoded := range [][]byte{identity, make([]byte, 32), make([]byte, 33), {0}, make([]byte, 65)} {
		require.Equal(t, apierror.InvalidArgument, apierror.GetCode(auth.Owner(encoded).Validate()), "%x", encoded)
	}
	otherCurve, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	require.NoError(t, err)
	_, err = auth.NewOwner(otherCurve.Public())
	require.Error(t, err)
}

// FuzzVerifyCredential requires that only the signed statements verify.
func FuzzVerifyCredential(f *testing.F) {
	signed, current := listSignedRequests(f), buildTopology(topology.AllRoles...)
	for _, request := range signed {
		f.Add(codec.Marshal(request))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var request auth.Request
		if codec.Unmarshal(data, &request) != nil {
			return
		}
		_ = ownership.VerifyOwner(&request, clusterID, request.Owner) // It must not panic.
		if request.VerifyCredential(current) == nil {
			expected := signed[request.Operation]
			expected.OwnerSignature = request.OwnerSignature
			require.Equal(t, codec.Marshal(expected), codec.Marshal(request))
		}
	})
}

func BenchmarkRequest(b *testing.B) {
	request, current := listSignedRequests(b)[auth.Sign], buildTopology(topology.AllRoles...)
	for name, run := range map[string]func(){
		"BuildStatement":   func() { request.BuildStatement(clusterID) },
		"Sign":             func() { request.Sign(clusterID, "backend", credentialKey) },
		"VerifyCredential": func() { require.NoError(b, request.VerifyCredential(current)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
