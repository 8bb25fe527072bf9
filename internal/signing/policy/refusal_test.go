package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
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
		r := &request{}
		for i, code := range testCase.codes {
			r.denials[i] = apierror.New(code, "denied")
		}
		var actual apierror.Code
		if denial := new(Machine).findDenial(r); denial != nil {
			actual = denial.Code
		}
		require.Equal(t, testCase.expected, actual, "%v", testCase.codes)
	}
}
