package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

func TestBatchWithoutASuccessIsRepeatedWhileItsGroupIsBusy(t *testing.T) {
	for name, test := range map[string]struct {
		isBulk               bool
		firstCode, laterCode apierror.Code
		expected             time.Duration
	}{
		"busy":              {true, apierror.Overloaded, apierror.Overloaded, batchOverloadTimeout},
		"busy, then down":   {true, apierror.Overloaded, apierror.NoQuorum, batchRetryTimeout},
		"late":              {true, apierror.Unavailable, apierror.Unavailable, batchRetryTimeout},
		"down":              {true, apierror.NoQuorum, apierror.NoQuorum, 0},
		"busy, then denied": {true, apierror.Overloaded, apierror.PermissionDenied, 0},
		"a single batch":    {false, apierror.Overloaded, apierror.Overloaded, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				retries, start, attemptCount := batchRetries{isBulk: test.isBulk}, time.Now(), 1
				for delay, mayRetry := retries.recordFailure(test.firstCode, 0, false); mayRetry; attemptCount++ {
					time.Sleep(delay)
					delay, mayRetry = retries.recordFailure(test.laterCode, 0, false)
				}
				require.InDelta(t, test.expected.Seconds(), time.Since(start).Seconds(), 5)
				require.Less(t, attemptCount, 200)
			})
		})
	}
}
