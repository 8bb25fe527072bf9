# Bug 5.5: a corrupt leader omitted a cancellation

A model found it by reading, and showed it in the simulator. The leader dropped each `CancelDeletion`, logged its ticks, and stayed the leader until the key was deleted.

**Cause.** Only the leader received a request, and the members supervised nothing but refreshes, rotations and reports.

**Fix.** A member keeps each request that would end a pending deletion or recovery, one per key. After 1 s it passes that to all peers, and sends no report.
Without 4 reports there is no tick, so the request does not expire and no delay ends. After 10 s in one term, the members replace the leader.
A member keeps only what an honest leader would log, so nobody can stop the ticks of such a leader. Another model reviewed the design. No log rule changed.

**Cost.** Each such request is verified a few more times. It can take effect after its call has ended with the outcome `unknown`, but not once it has expired during an outage.
A cancellation needs about 2.5 s before the deadline, and the members keep it only in memory.

**Tests.** `TestCorruptLeaderCannotOmitACancellation` failed before. `TestDeletionWaitsForACancellationThatTheLeaderOmits` covers a leader that cannot be replaced.
