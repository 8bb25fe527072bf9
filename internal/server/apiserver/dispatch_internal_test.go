package apiserver

import (
	"context"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
)

// slowBackend fails Sign with code after delay, or like the coordinator at the deadline of ctx.
type slowBackend struct {
	laggingBackend
	delay time.Duration
	code  apierror.Code
}

func (b slowBackend) GetTopology() *topology.Signed {
	current := b.laggingBackend.GetTopology()
	for i := range current.Groups[0].Members {
		current.Groups[0].Members[i].APIAddress = "127.0.0.1:1"
	}
	return current
}

func (slowBackend) CheckCapacity(context.Context, *auth.Request) error { return nil }

func (b slowBackend) Sign(ctx context.Context, _ *auth.Request) (*signing.Result, error) {
	_ = wait.Sleep(ctx, b.delay)
	return nil, apierror.New(b.code, "no signature after %v", b.delay)
}

func TestCredentialWaitCountsAgainstTheSignTimeout(t *testing.T) {
	shard := &keyring.ShardKeys{Curve: curve.Ed25519, Slots: keyring.NewSlots(keyring.Slot{Scheme: keyid.Ed25519}), PublicKeys: make([]byte, 32)}
	// silentDialer blocks before it connects, so no packet is sent.
	silentDialer := &net.Dialer{ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		<-ctx.Done()
		return ctx.Err()
	}}
	for name, test := range map[string]struct {
		backend slowBackend
		keyID   keyid.ID
		code    apierror.Code
	}{
		"signing timeout": {slowBackend{delay: 1650 * time.Millisecond, code: apierror.NoQuorum}, shard.GetKey(0).ID, apierror.NoQuorum},
		// A forward of at most 50 ms cannot show that a member is missing.
		"late forward":  {slowBackend{delay: 1500 * time.Millisecond, code: apierror.Unavailable}, shard.GetKey(0).ID, apierror.Overloaded},
		"short forward": {slowBackend{delay: 1400 * time.Millisecond, code: apierror.Unavailable}, shard.GetKey(0).ID, apierror.Overloaded},
		"key lookup":    {keyID: keyid.New(0, 9, 0, keyid.Ed25519, nil), code: apierror.NoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // The dials end.
				start, ring := time.Now(), keyring.New()
				ring.SetKeys(shard)
				test.backend.adoptionTime = start.Add(credentialWaitTime * 9 / 10)
				server := New(Config{Backend: test.backend, Ring: ring, Dialer: silentDialer, Logger: slog.New(slog.DiscardHandler)})
				request := &auth.Request{Operation: auth.Sign, KeyID: test.keyID, RequestID: "request", ExpiresAtMS: start.Add(time.Minute).UnixMilli()}
				request.Sign("", "new", newCredentialKey)
				_, err := keyService{Server: server}.Sign(t.Context(), &dilmunv1.SignRequest{Authorization: apiwire.EncodeAuthorization(request), KeyId: test.keyID.String()})
				require.Less(t, time.Since(start), routing.DefaultQuorumTimeout)
				require.Equal(t, test.code, apiwire.DecodeError(err).Code, "error: %v", err)
			})
		})
	}
}
