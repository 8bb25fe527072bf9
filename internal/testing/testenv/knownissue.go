package testenv

import (
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
)

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// ExpectFailure runs the assertions of the correct behaviour for an open bug, and fails the test if all of them hold.
// issue is the bug's title under "Known issues" in README.md. Only failures on the argument of
// runAssertions are expected, so a test whose setup fails on t still fails.
func ExpectFailure(t Reporter, issue string, runAssertions func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	// FailNow ends the goroutine.
	var group sync.WaitGroup
	group.Go(func() { runAssertions(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("the known issue %q does not show; if it is fixed, remove ExpectFailure and the entry in README.md", issue)
		return
	}
	t.Logf("expected failure of the known issue %q:%s", issue, strings.Join(recorder.messages, ""))
}

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, args ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, args...))
}

func (*failureRecorder) FailNow() { runtime.Goexit() }
