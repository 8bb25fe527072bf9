package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUntilEndsWithTheConditionItsErrorOrTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errExpected, startTime := errors.New("expected"), time.Now()
		require.NoError(t, Until(t.Context(), time.Second, func() (bool, error) { return time.Since(startTime) > time.Second, nil }))
		require.Equal(t, 2*time.Second, time.Since(startTime))

		require.ErrorIs(t, Until(t.Context(), time.Second, func() (bool, error) { return false, errExpected }), errExpected)

		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Minute, errExpected)
		defer cancel()
		require.ErrorIs(t, Until(ctx, time.Hour, func() (bool, error) { return false, nil }), errExpected)
		require.Equal(t, time.Minute+2*time.Second, time.Since(startTime))
	})
}
