# A single node returned an older record

It was a documented limit. A model tester counted 59 of 7,284 such reads under faults that lacked an acknowledged change.

**Cause.** `GetKey`, a lookup and a repetition were answered from the member's own state, which may lag. Only lists and unused labels passed `requests.Barrier`.

**Fix.** Every record passes that barrier, and is read afterwards. A change is submitted first, so the barrier delays no disabling. Signing never waits for it.
A caller that compares 4 members' records skips it with `Dilmun-Compared`, because one of those 4 has each acknowledged change. So the SDKs pay nothing, and keep their unconfirmed record without a quorum.
Skipping it for `Dilmun-Direct` would have needed no header, but users send that one and trust a single answer. A second model reviewed the design.

**Cost.** A caller that asks one node waits for one more round trip within the group, and gets no record without a quorum or from an unproven member. These waits have [their own limit](bug-backlog-refuses-reads.md).
A change that is not yet acknowledged may still appear on one node before another.

On loopback, the median of one node's `GetKey` was 1.0, 1.1 and 1.7 ms before, and 3.3, 1.9 and 2.7 ms after, in alternating runs of 1,000 calls on 4 cores of a busy host. The SDK's was 4.5, 3.7 and 7.0 ms before, and 4.8, 3.5 and 6.3 ms after.

**Test.** `TestSingleNodeReturnsNoOlderRecord` fails without the fix. In 120 s of the tester's load under network and process faults, 3 of 1,098 checked reads were older before, and 0 of 1,205 after.
