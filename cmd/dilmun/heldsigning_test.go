package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

func TestErrorThatNamesAnOrderGetsNoOtherRemedy(t *testing.T) {
	held := apierror.New(apierror.KeyDisabled, "group 0 signs nothing until an operator runs `dilmun fleet resume-signing`")
	require.Equal(t, held.Error(), describeError(held))
	require.Contains(t, describeError(apierror.New(apierror.KeyDisabled, "the key is disabled")), "dilmun key enable")
}
