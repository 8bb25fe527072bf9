package signing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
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
		c := &coordination{service: &Service{}}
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
