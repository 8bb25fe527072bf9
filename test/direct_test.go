package test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/node/audit"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

// findCoordinator returns the coordinator that a signer's audit log names for a request.
func (c *cluster) findCoordinator(signer int, requestID string) (coordinator string) {
	pattern := regexp.MustCompile(`"request_id":"` + requestID + `".*"coordinator":(-?\d+),"outcome":"signed"`)
	c.waitUntil(func() error {
		log, _ := os.ReadFile(filepath.Join(c.GetDataDirectory(signer), "audit", audit.FileName))
		match := pattern.FindSubmatch(log)
		if match == nil {
			return fmt.Errorf("the audit log of node %d lacks request %s", signer, requestID)
		}
		coordinator = string(match[1])
		return nil
	})
	return coordinator
}

func TestSDKCoordinatesUnlessDisabled(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	throughMember, err := c.OpenClient(c.ctx, client.Options{DisableDirectSigning: true})
	require.NoError(t, err)
	defer throughMember.Close()
	signOnce := func(sdk *client.Client, key client.Key) (coordinator string) {
		options := client.SignOptions{RequestID: rand.Text()}
		signature, err := sdk.Sign(c.ctx, key.ID, make([]byte, history.DigestSize), options)
		require.NoError(t, err)
		return c.findCoordinator(signature.Signers[0], options.RequestID)
	}
	for _, key := range c.createKeys(1) {
		c.waitUntil(func() error {
			if signOnce(c.sdk, key) != "-1" {
				return errors.New("a member coordinated")
			}
			return nil
		})
		require.NotEqual(t, "-1", signOnce(throughMember, key))
	}
}

func TestSignBatch(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	keys := c.createKeys(2)
	c.requireSignatures(keys)
	c.sdk.Connect(c.ctx)
	inputs := make([]client.SignInput, 40)
	for i := range inputs {
		inputs[i] = client.SignInput{KeyID: keys[i%len(keys)].ID, Message: fmt.Appendf(nil, "%032d", i)}
	}
	const invalidIndex = 7
	inputs[invalidIndex].KeyID = "key_invalid"
	for _, sdk := range []*client.Client{c.sdk, c.sdk.WithNode(0)} {
		results, err := sdk.SignBatch(c.ctx, inputs)
		require.NoError(t, err)
		require.Len(t, results, len(inputs))
		for i, result := range results {
			if i == invalidIndex {
				require.Equal(t, client.CodeInvalidArgument, client.GetErrorCode(result.Err))
				continue
			}
			require.NoError(t, result.Err)
			key := keys[i%len(keys)]
			require.NoError(t, history.VerifySignature(key.Scheme, key.PublicKey, inputs[i].Message, result.Signature.Bytes, result.Signature.RecoveryID))
		}
	}
	_, err := c.sdk.SignBatch(c.ctx, nil)
	require.Equal(t, client.CodeInvalidArgument, client.GetErrorCode(err))
}
