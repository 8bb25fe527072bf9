package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/frost"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestLaggingMembersDoNotDecideTheDenial(t *testing.T) {
	const notFound, disabled, denied = apierror.KeyNotFound, apierror.KeyDisabled, apierror.PermissionDenied
	for _, testCase := range []struct {
		codes    []apierror.Code
		expected apierror.Code
	}{
		{[]apierror.Code{notFound, notFound, notFound, denied}, ""},
		{[]apierror.Code{disabled, disabled, disabled, denied, denied, denied}, ""},
		{[]apierror.Code{disabled, disabled, notFound, denied, denied, denied, denied}, denied},
		{[]apierror.Code{notFound, notFound, notFound, notFound, denied}, notFound},
	} {
		c := &coordination{owner: &Coordinator{}}
		for i, code := range testCase.codes {
			c.denials[i] = apierror.New(code, "denied")
		}
		var actual apierror.Code
		if denial := c.findDenial(); denial != nil {
			actual = denial.Code
		}
		require.Equal(t, testCase.expected, actual, "%v", testCase.codes)
	}
}

func TestNoncePoolIsBounded(t *testing.T) {
	var pool noncePool
	for index := range uint64(wire.NonceWindow / wire.MaxOfferCount) {
		pool.addBatch(&wire.NonceBatch{FirstID: index * wire.MaxOfferCount, Commitments: make([]byte, wire.MaxOfferCount*frost.CommitmentSize)}, 0)
	}
	require.Len(t, pool.active, maxPoolSize)
}
