package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// The flood exceeds what a client runs and queues, and the test ends before any timeout.
func TestClientRefusesTheExcessOfAFloodOfAnyRequest(t *testing.T) {
	const requestCount = client.MaxWaitingCount + 300
	cluster := startImportCluster(t, 1, func(ctx context.Context, _ int, _ *auth.Request) error {
		<-ctx.Done()
		return ctx.Err()
	})
	sdk := cluster.NewClient(client.Options{Timeout: time.Minute})
	keyID := keyid.New(0, 0, 0, keyid.Ed25519, make([]byte, 32)).String()
	for name, send := range map[string]func(context.Context, int) (any, error){
		"sign-up": func(ctx context.Context, index int) (any, error) {
			return sdk.CreateKey(ctx, client.Ed25519, client.CreateOptions{Label: fmt.Sprint("user-", index)})
		},
		"change": func(ctx context.Context, _ int) (any, error) { return sdk.DisableKey(ctx, keyID) },
		"list":   func(ctx context.Context, _ int) (any, error) { return sdk.ListKeys(ctx, client.ListOptions{}) },
	} {
		t.Run(name, func(t *testing.T) {
			timeoutCtx, cancelTimeout := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancelTimeout()
			ctx, cancel := context.WithCancelCause(timeoutCtx)
			defer cancel(nil)
			var requests sync.WaitGroup
			for index := range requestCount {
				requests.Go(func() {
					_, err := send(ctx, index)
					cancel(err)
				})
			}
			requests.Wait()
			refusal, isRefusal := errors.AsType[*client.Error](context.Cause(ctx))
			require.True(t, isRefusal, context.Cause(ctx))
			require.Equal(t, client.CodeOverloaded, refusal.Code)
			require.Contains(t, refusal.Message, "of this client")
		})
	}
}

// Neither kind of change fills its own queue.
func TestWaitingChangesDoNotFillTheAgent(t *testing.T) {
	t.Parallel()
	sdk := startImportCluster(t, 1, func(ctx context.Context, _ int, _ *auth.Request) error {
		<-ctx.Done()
		return ctx.Err()
	}).NewClient(client.Options{Timeout: time.Minute})
	agent, keyID := sdk.NewAgent(1), keyid.New(0, 0, 0, keyid.Ed25519, make([]byte, 32)).String()
	timeoutCtx, cancelTimeout := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancelTimeout()
	ctx, cancel := context.WithCancelCause(timeoutCtx)
	defer cancel(nil)
	var requests sync.WaitGroup
	for range 1800 {
		for _, send := range []func(context.Context, *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error){agent.DisableKey, agent.EnableKey} {
			requests.Go(func() {
				_, err := send(ctx, &dilmunv1.UpdateKeyRequest{KeyId: keyID})
				cancel(err)
			})
		}
	}
	requests.Wait()
	require.ErrorContains(t, context.Cause(ctx), "of this client")
}
