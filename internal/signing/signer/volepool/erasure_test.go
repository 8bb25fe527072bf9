//go:build goexperiment.runtimesecret && linux && (amd64 || arm64)

package volepool

import (
	"runtime/secret"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/signing/signingtest"
)

func TestLocalTasksAndMessageHandlersRunUnderErasure(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	pool, setup := New(g.Services[0].Signer), &pairSetup{peer: 1, state: setupReady}
	var isErasing []bool
	recordErasure := func() []byte {
		isErasing = append(isErasing, secret.Enabled())
		return nil
	}
	pool.updateState(func() {
		pool.submitTaskLocked(setup, recordErasure)
		pool.submitMessageLocked(setup, setupReady, []byte{0}, func(*pairSetup, []byte) []byte { return recordErasure() })
	})
	g.AdvanceTime(time.Millisecond)
	require.Equal(t, []bool{true, true}, isErasing)
}
