package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

// A corrupt member of the label's home group claims, in the unsigned IDStep, that the request ID's route has led there.
func TestCorruptMemberCannotGiveAnUnusedLabelANewKey(t *testing.T) {
	c := startLogCluster(t)
	options := client.CreateOptions{RequestID: c.findName("funded", 1)}
	expected := c.requireKeyID(options)
	options.Label = c.findName("user", 0)

	step := auth.Request{
		Operation: auth.CreateKey, Scheme: keyid.Ed25519, Count: 1, RequestID: options.RequestID, Label: options.Label,
		ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli(),
	}
	step.Sign(apitest.ClusterID, apitest.CredentialID, apitest.DeriveKey(apitest.CredentialID))
	step.Route, step.StepOptions.IDStep = &auth.Route{BatchSize: 1}, 1
	home := &c.logs[0]
	home.Lock()
	home.applyCommand(currentFormat, &groupstate.Command{Request: &step})
	home.Unlock()

	key, err := c.sdk.CreateKey(t.Context(), client.Ed25519, options)
	testenv.ExpectFailure(t, "A corrupt member takes an unused label", func(t require.TestingT) {
		require.NoError(t, err)
		require.Equal(t, expected, key.ID)
	})
}
