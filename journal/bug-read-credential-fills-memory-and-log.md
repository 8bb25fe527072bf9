# A read credential filled memory and the log (bug 1.9)

A model that did not write the code found both at 6f5d503.

**Memory.** 3,000 `ListKeys` whose responses were never read took 3 GiB. The limiter charged only the request.
Now a response of `ListKeys` or `CreateKeys` is charged at 4 times its size once it is built, until it is written. Such responses get only half of the 128 MiB.
With the whole limit, 32 unread pages would have excluded every signature through that node. We kept the write timeout of 60 s, because a page of 1 MiB needs more than 10 s on a slow link.

**The log.** A change without its role went to the log whole, so that its rejection is final, and 5 KiB of false signatures in each gave 3 MB/s.
Now each node passes on 64 KiB per credential, and then 128 bytes per second. That is at most 80 MB per day and group.
We did not drop the owners' signatures from such a command, as suggested: if the node's topology is old and the role was granted, the log would reject a valid change.

The tests are `TestUnreadResponsesCountTowardTheMemoryLimit` and `TestFewChangesWithoutTheirRoleReachTheLog`. Both failed without the fix.

The cost: beyond the budget, `permission_denied` has the outcome `unknown`. A creation can get `overloaded` after it took effect, and its repetition returns the keys.

**A fault of the first fix,** which a model found: all credentials shared the 64 MiB, so one that read nothing failed the others' lists and bulk creations.
Now a credential gets two thirds of what the others leave. A fixed eighth would have allowed a lone credential only 4 pages at once; it now has 43 MiB instead of 64.
Each unread request still holds a slot of the common 128 MiB. `TestUnreadResponsesOfOneCredentialLeaveMemoryForOthers` failed without the change.

**Several credentials** could still use up the half. For a credential within its equal share, the node now aborts the oldest responses of those above it that have been unread for 1 s.
`TestOldUnreadResponsesAreAbortedForAnotherCredential` failed before. The cost is that a slow reader can get `unavailable` while that memory is short.

**Renewed responses** were never aborted, and a connection that read nothing kept an aborted one for 10 s, within a limit of 32 MiB.
The first version aborted at any age, and closed the connection after 100 ms. A reviewing model rejected it: busy honest clients would abort each other's responses, and a proxy's connection carries the signatures of all credentials.

Now only a credential's first response aborts young ones, and only those of a credential that has several and more than its share. A connection is closed 2 s later, if it still has not taken the frame in progress.
`TestUnreadResponsesOfSeveralCredentialsLeaveMemoryForOthers` failed before. A second model reviewed this.

**Responses within their share** were never aborted, so 14 credentials with one unread page of 4,300 KiB each refused every page of another. A credential's first response now aborts any that has been unread for 1 s.
The cost is that a slow reader within its share can get `unavailable` while that memory is full. `TestUnreadResponsesWithinTheirSharesExcludeNoCredential` failed before.
