//go:build goexperiment.runtimesecret && linux && (amd64 || arm64)

package volepool

import (
	"runtime/secret"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEverySliceOfASetupJobRunsUnderErasure(t *testing.T) {
	var isErasing []bool
	job := &setupJob{compute: func(yield func()) func() {
		for range 3 * sliceStepCount {
			yield()
			isErasing = append(isErasing, secret.Enabled())
		}
		return nil
	}}
	for isRunning := true; isRunning; {
		secret.Do(func() { isRunning = job.resumeJob() })
	}
	require.Len(t, isErasing, 3*sliceStepCount)
	require.NotContains(t, isErasing, false)
}
