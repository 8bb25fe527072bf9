package apierror_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The serials of a member before and after the replacement of seat 0, and of any member without a shard.
const (
	initialSerials  apierror.Serials = "0,0,0,0,0,0,0"
	replacedSerials apierror.Serials = "1,0,0,0,0,0,0"
	missingSerials  apierror.Serials = ""
)

// isConfirmed takes the serials of the errors from seat 0 on.
func isConfirmed(serials ...apierror.Serials) bool {
	var senders seat.Set
	var failures [seat.Count]*apierror.Error
	for index, value := range serials {
		senders, failures[index] = senders.With(seat.Index(index)), &apierror.Error{Serials: value}
	}
	return apierror.HasAgreeingQuorum(senders, &failures)
}

func TestFormerMachineWithoutSerialsConfirmsNoError(t *testing.T) {
	assert.False(t, isConfirmed(missingSerials, initialSerials, initialSerials, replacedSerials))
	assert.False(t, isConfirmed(missingSerials, missingSerials, missingSerials, replacedSerials))
}

func TestMembersWithAndWithoutSerialsConfirmAnError(t *testing.T) {
	assert.True(t, isConfirmed(missingSerials, missingSerials, missingSerials, missingSerials))
	assert.True(t, isConfirmed(missingSerials, missingSerials, initialSerials, initialSerials))
	assert.True(t, isConfirmed(replacedSerials, missingSerials, replacedSerials, replacedSerials))
	assert.True(t, isConfirmed(missingSerials, missingSerials, replacedSerials, replacedSerials, replacedSerials))
}
