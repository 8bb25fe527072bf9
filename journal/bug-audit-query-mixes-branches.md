# The audit query printed both branches of a fork as one history

A model found it [in the journal](journal-only-bugs.md), and reproduced it with written files.

**Cause.** The query joined equal lines, and never compared the members with each other.

**Fix.** Members of one log record the same changes. Consecutive sequence numbers show the log indexes that a member has passed without a loss of lines.
If it lacks a change that another has in that range, the query reports a gap. From that index, each change of the group has `nodes`.
It needs no new field in the files, and works with `--key` and on existing files.

Comparing only the lines of one index was rejected: most entries change no key, so two branches rarely have lines at the same index.

**Cost.** Each change is decoded twice, and takes a second map entry. Neither was measured. A member that ran for a while without its audit log can cause the same report.

**Tests.** `TestQueryReportsTheBranchesOfAFork` failed before. `TestMissingLinesAreNoFork` covers 6 kinds of missing lines. No real fork was run.

**Open.** A branch without a change since the fork looks like a member that lags. Only each entry's hash in the lines could tell them apart.
