package testenv

import (
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
)

// Reporter is the part of testing.TB that ExpectFailure and ExpectLimit use.
type Reporter interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// ExpectFailure runs the assertions of the correct behaviour for an open bug, and fails the test if all of them hold.
// issue is the bug's title in docs/known-issues.md. Only failures on the argument of
// runAssertions are expected, so a test whose setup fails on t still fails.
func ExpectFailure(t Reporter, issue string, runAssertions func(t require.TestingT)) {
	t.Helper()
	expectFailedAssertion(t, fmt.Sprintf("known issue %q", issue), "ExpectFailure and the entry in docs/known-issues.md", runAssertions)
}

// ExpectLimit is ExpectFailure for a behaviour that no design with the same quorums can provide.
// limit is the title under "Limits without a fix" in docs/security.md, which links the argument.
func ExpectLimit(t Reporter, limit string, runAssertions func(t require.TestingT)) {
	t.Helper()
	expectFailedAssertion(t, fmt.Sprintf("known limit %q", limit), "ExpectLimit and the entry in docs/security.md", runAssertions)
}

func expectFailedAssertion(t Reporter, subject, references string, runAssertions func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	// FailNow ends the goroutine.
	var group sync.WaitGroup
	group.Go(func() { runAssertions(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("the %s does not show; if it is fixed, remove %s", subject, references)
		return
	}
	t.Logf("expected failure of the %s:%s", subject, strings.Join(recorder.messages, ""))
}

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, args ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, args...))
}

func (*failureRecorder) FailNow() { runtime.Goexit() }
