# A member with a slow disk was never healed

A model found it on real processes. With an fsync of 0.2 s, a member took part in no refresh, so an old copy of its disks gave its current shares. `key refresh` succeeded without it, also after one stall of 3 s.

**Cause.** Heartbeats wait for the disk. After 1 s of silence the member was not live, so no exchange or request waited for it, and no omission was recorded.

**Fix.** A peer that keeps its connection and was live within 10 s now counts as running. Requests wait for it, its omission is repeated, and one that lasts 30 s raises `member_omitted`.
A repetition waits up to 10 s per round for a recently stalled member, or a twentieth of the interval. The wait ends if a shard is overdue, or after 8 s if a rotation is queued.
Quorums and the replacement of a leader still count live members. A second model reviewed the design and the code.

**Wrong guesses.**

- Waiting for every omitted member let one that abandons each attempt delay refreshes.
- A limit of 3 s per round beside a queued rotation left one of 4 shards unhealed, with an alert, on busy cores.
- A node with a full disk stays connected and restarts every 3 s, which failed each request. A peer must have run for 10 s to count as stalled.

**Cost.** `key refresh` can take 10 s longer after a pause, a partition or a storage failure. A slow member doubles the number of refreshes, and a corrupt one can imitate it until a shard is overdue.

**Tests.** The first three tests in `slowdisk_test.go` fail without the fix. The finder's script passed in its three cases.
The simulator ends the connection of a paused or isolated node at once, so its seeds do not cover the wait after those faults.

**Three more escapes.** On busy cores, `key refresh` still succeeded without the member in 2 of 4 runs of another model. A trace on real processes showed a gap:
a request makes each member rotate, and a peer did not count as running between its rotation and its next heartbeat. A stall above 10 s, or soon after a start, escaped too.

- A peer now needs a recent authorized heartbeat, not a proof of its newest key.
- A member announces that it closes its stores. That replaces the rule of 10 s after a start.
- A request awaits each connected peer that ran at or after its log entry, and names it after 30 s. Counting from the submission would let the SDK's repetition escape.

Four tests in `slowdisk_test.go` failed before. The script passed 6 of 6 runs on busy cores, but also 5 of 5 just before the fix, so only the simulator shows that this gap is closed.
A disk that hangs for good now fails the requests of its first 10 s, which makes `TestHungDisksAreReported` 45 s longer. So does a lost announcement.

**A long stall.** A member that was silent for 10 s before the request counts as down, and nothing can heal it without its disk.
An error of the API would let one hung disk fail every request until an operator acts. So the reply lists each node that was not healed, and those whose process responds.
Only `key refresh` fails for the latter, after 3 attempts, because a node that has just started takes part in a later one.

The same silence gives a change a false `no_quorum` (`TestChangeWaitsForTheStalledDiskOfAFourthMember`). No fix was tried.
Counting running members would delay the refusal after a real pause or partition beyond the promised 2 s.

## A stalled member with few links

A model found on real processes that `key refresh` succeeded after 1 s while a member with only 1 or 2 links was stalled, in 6 of 6 runs. Heartbeats named only the live members,
so the 4 or more members without a link dropped it after 1 s, and attested the success. A heartbeat now names each member that its sender awaits, and counts while its sender runs.

A second model reviewed that. `TestRequestedRefreshAwaitsAStalledMemberWithOneLink` failed before the fix, which costs the wait that the members with a link already had.
By reading, such a member still escapes a request if it stalls for over 10 s and a later request is then logged.

## A stalled member that reconnects

A model found on real processes that `key refresh` succeeded without a stalled member whose [own dials are dropped](bug-one-way-dials-stop-refresh.md), at a round trip of 200 ms. Its peers forgot it while they replaced its connections.
They now keep awaiting it for 4 s after a disconnection, so a member that fails during the request delays the answer by that much. A second model reviewed the change.
`TestRequestedRefreshAwaitsAStalledMemberThatReconnects` failed before it. The tester's script passed with a first value of 2 s.

The first form kept awaiting any peer for 4 s. A member with a full disk reopens its stores every 3 s, so it was awaited for good, and `key refresh` failed. Two tests on real processes showed that. The 4 s now apply only to a disconnected peer.
