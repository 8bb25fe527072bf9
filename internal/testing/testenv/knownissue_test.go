package testenv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingReporter struct{ failureRecorder }

func (*recordingReporter) Helper()             {}
func (*recordingReporter) Logf(string, ...any) {}

func TestExpectFailureFailsOnceTheAssertionsHold(t *testing.T) {
	for document, expectFailure := range map[string]func(Reporter, string, func(require.TestingT)){"docs/known-issues.md": ExpectFailure, "docs/security.md": ExpectLimit} {
		var reporter recordingReporter
		expectFailure(&reporter, "open", func(t require.TestingT) { require.Equal(t, 1, 2) })
		require.Empty(t, reporter.messages)
		expectFailure(&reporter, "fixed", func(t require.TestingT) { require.Equal(t, 1, 1) })
		require.Len(t, reporter.messages, 1)
		require.Contains(t, reporter.messages[0], `"fixed"`)
		require.Contains(t, reporter.messages[0], document)
	}
}
