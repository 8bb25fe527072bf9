package client_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

// observedOwner calls onSign before each signature.
type observedOwner struct {
	crypto.Signer
	onSign func()
}

func (o observedOwner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	o.onSign()
	return o.Signer.Sign(random, message, options)
}

// An input that waited for the approvals of all others would expire.
func TestBatchSignsApprovedInputsBeforeItAsksASlowOwnerAgain(t *testing.T) {
	_, sdk := startCluster(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	approvalCount := 0
	owner := observedOwner{apitest.DeriveKey("owner"), func() {
		if approvalCount++; approvalCount == 1 {
			time.Sleep(time.Second)
		} else {
			cancel()
		}
	}}
	key, err := sdk.CreateKey(ctx, client.Ed25519, client.CreateOptions{Owner: owner.Public().(ed25519.PublicKey)})
	require.NoError(t, err)
	results, err := sdk.SignBatch(ctx, slices.Repeat([]client.SignInput{{KeyID: key.ID, SignOptions: client.SignOptions{Owner: owner}}}, 3))
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	require.ErrorIs(t, results[1].Err, context.Canceled)
	require.ErrorIs(t, results[2].Err, context.Canceled)
	require.Equal(t, 2, approvalCount)
}
