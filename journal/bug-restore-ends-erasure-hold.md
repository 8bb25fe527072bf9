# `restore-keys` ended the erasure hold, and omitted revoked sessions

A model tester found both on real processes, after a fork.

**The hold.** With a log from before the fork, the command added nothing, succeeded and sent `resume_erasure`. The next tick erased a slot that a key of the lost branch also used.
Nothing ties a file to the conflict, so the command no longer sends that order. It prints that `fleet resume-erasure` remains. The cost is one more step for the operator.

**The sessions.** `compareRecord` listed its fields by hand, and the session anchor was missing. A session key that the owner had revoked on the lost branch signed again, and nothing was reported.
It now compares the encodings of whole records, with explicit exclusions. If the branch's anchor differs, the order ends the key's sessions.

The first idea was to copy the branch's anchor. With a wrong file that is an earlier anchor of the kept log, and revives revoked sessions. So the key gets a new anchor, and stores the branch's beside it, so that a repetition ends nothing.
Anchors have no order, so sessions also end if only the kept branch has revoked them again. Their owner then certifies new ones.

`TestRestoreEndsRevokedSessionsOnceAndKeepsTheErasureHold` runs the command. `TestRestoreEndsTheSessionsThatTheLostBranchHasRevoked` shows the fault under format 5, and `TestComparisonCoversEachFieldOfARecord` changes each field by reflection.
