# Clients failed healthy calls, or exceeded their timeout

A model that tested the fixes of bugs 2.6 and 4.10 found these. The first was a regression of 4.10.

| how it showed | cause | fix |
| --- | --- | --- |
| After 2.1 s of synchronous work, all inputs of a healthy `signBatch` got `unavailable`. | The probe's timer started before its frame was written. | Each call's timer starts at the write. A probe that failed while the event loop was blocked is repeated once. |
| One silent owner let the other inputs of a batch expire. | The batch awaited every owner. | Approved inputs leave after 50 ms, in consecutive batches per group. |
| An owner signature of 5 MiB failed its whole batch. | Only the agent checked its size. | The client refuses that input. |
| `sign` with an `ownerSigner` took 3.3 s. | The request for the agent's identity had its own timeout. | Its wait is deducted. |
| With an old topology, Go's `Sign` and `GetKey` took 2.8 s. | The lookup of the group had its own timeout. | Its time is deducted, also in a list and in the agent. In a batch it delays only the inputs that need it. |
| After `SIGTERM`, connected clients failed for 5 s although a successor listened. | The agent stopped reading without a notice. | It sends the number of frames that it has read, and the client sends the others to the successor. |
| More than 10 calls with one `signal` printed a warning. | Each added a listener. | They share one. |

The tests of `sdk/typescript/test/waiting.test.ts` and `TestGroupLookupCountsTowardTheTimeout` failed before the fix. Another model reviewed the notice.

Starting the timer at the write was not enough: a probe behind 4 MiB of messages still needs the event loop. So a process that is busy over half of the time notices a stopped agent one timeout later.
A change still has a whole timeout after a lookup of its group, and so has each further group of a page of keys.
Not changed: 1,500 concurrent reads for a group that does not exist delay a signature by about 1 s, because each polls the members.

**A tester's find in this fix.** Without a quorum, a `signBatch` whose owners answered 100 ms apart took two timeouts. An input that has waited for an earlier one now shares its `no_quorum`.
The test "an input that waited for an earlier one does not wait for a quorum again" failed without the fix.
