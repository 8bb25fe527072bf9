//go:build goexperiment.runtimesecret && linux && (amd64 || arm64)

package volepool

import (
	"runtime/secret"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

func TestLocalTasksAndMessageHandlersRunUnderErasure(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	pool := New(g.Services[0].Signer)
	recorder := new(erasureRecorder)
	e := &exchange{party: recorder}
	pool.updateState(func() {
		pool.submitStepLocked(e, func() ([]assisted.Message, []vole.Half, error) { return recorder.HandleMessage(0, 0, nil) }, false)
		pool.submitMessageLocked(e, 1, 0, []byte{0})
	})
	g.AdvanceTime(time.Millisecond)
	require.Equal(t, []bool{true, true}, recorder.isErasing)
}

type erasureRecorder struct {
	party
	isErasing []bool
}

func (r *erasureRecorder) HandleMessage(seat.Index, assisted.Kind, []byte) ([]assisted.Message, []vole.Half, error) {
	r.isErasing = append(r.isErasing, secret.Enabled())
	return nil, nil, assisted.ErrInvalid
}
