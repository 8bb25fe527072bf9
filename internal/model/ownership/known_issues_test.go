package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
	"github.com/dilmun-keyvault/dilmun/internal/testing/testenv"
)

func TestPostdatedCertificateNeverBecomesValid(t *testing.T) {
	c, verifier := newSessionCase(t, exchangetest.DeriveKey("session", 0)), &ownership.SessionVerifier{}
	// The owner signs a year before the certificate's last 30 days.
	const year = 365 * 24 * time.Hour
	c.now = c.now.Add(-year)
	require.ErrorContains(t, c.verifyRequest(verifier), "more than 30 days")
	c.now = c.now.Add(year)
	err := c.verifyRequest(verifier)
	testenv.ExpectFailure(t, "A postdated session certificate becomes valid later", func(t require.TestingT) { require.Error(t, err) })
}
