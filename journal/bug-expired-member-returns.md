# An expired member returns without an order, or a member expires early

Models found these as testers (bugs 4.1 and 4.2). Each broke P4. [Admission by evidence](admission-by-evidence.md) has since replaced this rule, and fixed the open case.

## The rule

A member was last present at the earlier of two times: the first tick or record that it cannot prove to hold, and its last heartbeat or report that the observer admitted.
Entries that a peer serves move the first time for every observer. So there are two thresholds of evidence:

- A peer **serves** the log only if every measurement is within the limit, including those that rest on its wall clock alone (`mayBeOverdue`).
- A peer **flags** a member only by measurements that one wrong clock cannot cause (`getAbsence`).

The limit is the one under which the absence was exceeded. One function, `measureAbsence`, serves both thresholds.

| how it showed | cause | fix |
| --- | --- | --- |
| A restarted peer that reached only the expired member served it the log. | One second after its start, the peer took its last tick for the present. | Uptime dates a tick only if this process has just reported in it. Otherwise the wall clock does. |
| A readmitted member passed each page of its catch-up on. | The same, with the last tick of each page. | The same. |
| `fleet configure --max-absence` ended an expiry. | Every check used the present limit. | The log stores the limit of an expiry (format 4). Each member stores it for an expiry without a quorum. |
| After that fix, a peer that missed a timely raise kept the old limit. A second tester found this. | It compared the absence at its own return. | A catch-up dates the raise by the next tick. |
| Overlapping absences expired a member at half the limit. | Reports were read once per page. | They are read for each tick. |
| Beside one restarted peer, a late member stayed `unproven`. | A wall clock counted only with 3 peers. | It also counts if all reachable peers agree with it. |

Making the log's expiry final was rejected: P4 admits a member that caught up in time from one peer, which the next quorum cannot know.

A model reviewed the design. It found that a peer could withhold the log from the member that its next tick needs; the status now names the clock and the order.

## Tests

`scenario/presence_test.go` has each row, and each failed before the fix. The first test of the readmission passed without the fix, because it ended before the first page.
One seed in 20 runs `RunLinkSeed`, with arbitrary link matrices. With the fixes of 4.1 and 4.3 removed, 5 of 20 such seeds found this bug, and 7 the stopped refresh.
Another model repeated this at 5f0d896 with the seeds 4, 24, … 384, and one fix removed at a time. All 20 passed with both, and 7 failed without `isBetterConnected`.
12 failed without both the worst case in `mayBeOverdue` and the agreement of the reachable clocks. None failed without the first alone.

Flagging first also compared the wall clock with the group time. `TestThreeWrongClocksExpireNobody` showed that 3 clocks that are behind then expire a member, so only serving does.

## Still open

The second tester found another path. Without a quorum, 3 members run, 3 are stopped and one is cut off, beyond the limit. `node readmit` of the stopped ones
also admits the one that was cut off, and it signs. They have no measurement of it, take its word that it has run, and serve it the log. A peer that has rejoined does the same.
`TestReadmissionOfStoppedMembersReadmitsNoIsolatedOne` is expected to fail.

One attempt was withdrawn. A member that had not heard a peer for the limit adopted the refusal of that peer by the larger side of a mutual refusal, and stored it after 1 s.
Without the storing, the admission followed when that side stopped. With it, both scripts of the tester passed, but in 4 of 78 seeds with a short limit (140, 143, 216 and 454)
the checker reported an early expiry. Whether the rule or the checker is wrong there was not traced. The attempt also left the case in which the readmitted members reach only the expired one.

## Cost

- A peer that restarted with its clock ahead serves no lagging member until its next tick. If all reachable peers are like that, the member needs corrected clocks or `node readmit`.
- Two wrong clocks that agree flag a member until a third peer disputes them.
- A peer that was down when the limit was raised in time keeps the old limit for an absent member until one of them has caught up.
- A limit that was lowered by mistake and raised again needs `node readmit` for the members that it expired.

A corrupt peer, or a stale one whose clock is set back, can still serve an expired member.
If two members were both stopped for longer than the limit, they stay `unproven` until 4 run, because 3 clocks may be wrong.
