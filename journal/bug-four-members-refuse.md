# Four intact members refused after a pause, and at the start of a partition (bug 4.6)

A model that did not write the code found both with ECDSA on real processes.

**The pause.** The attempts that had waited for the fourth member gave their duration to two estimates. One shed the backlog, and the other refused each request with less than half of its timeout left.
A [burst](bug-idle-group-refuses-burst.md) is no longer shed, and an attempt that has waited for a quorum gives no sample.
`TestWaitingRequestsAreSignedAfterAPauseOfTheFourthMember` failed before. The script signed 300 of 300 on 4 idle cores, and still failed on 2 saturated ones.

**The partition.** Only 1 of the 35 sets works, and the search was slow.

| cause | fix |
| --- | --- |
| A stall report shortened its attempt's timeout, but did not wake the request. | It does. |
| All stalled requests tried the same few sets. | They prefer sets without a running attempt. |
| The partition also stops the helpers' batches, so members that reach each other lacked VOLEs and blamed each other. | A signer that waits for VOLEs probes its peers. Its report names silent peers first, and says whether they are silent. Sets with a silent link rank last, and the others get 500 ms to change to OT. |

`TestFourMembersSignABurstAtTheStartOfAPartition` failed before, as did the splits of `TestFourMembersSignABatchAtTheStartOfAPartitionBetweenRegions`.
The probes have no test of their own: on real processes they took a batch of 100 from 0.76–1.22 s to 0.65–0.82 s, in 10 runs each.

The finder's script cut links by port, and the nodes now share one port number, so it often left no 4 members connected. With a cut by address, the old code refused 1 input in 16 batches, and the new code none.

**A side effect.** `TestCorruptSignersCauseNoRefusalUnderLoad` then failed its p99 with one signer that omits round 2. The old code failed 2 of 12 other seeds too.
A hedge left before the stall reports arrived, often included that signer again, and emptied the budget. It now waits for them, and 16 of 16 seeds pass.

**Cost.** The hedge of an ECDSA attempt that all 4 have accepted leaves one round trip later. A corrupt signer that omits round 1 but sends other messages delays an unhedged request by 500 ms instead of 100.
The report's flag is a bit that earlier clients ignore.

**Distant members.** A model found that at round trips of 110 ms or more, ECDSA was refused for the first 1 to 2 s of such a partition. A report named only the links within its set, and each set that failed cost about 400 ms.
A signer that reports a silent peer now probes all 6, and 300 ms later reports each silent one. It then also counts the helpers' batches as late, so that its OT setups are ready. A second model reviewed both rules.

| simulated case | before | with the second report | and the early setups |
| --- | --- | --- | --- |
| One request at 110 ms, and at 150 ms: splits of 35 that refuse it | 33 | 0 | 0 |
| 20 requests at 110 ms: refused in each of 12 splits | 16 or 17 | 1 | 1 |
| 100 requests at 50 ms, with half of the batches lost: refused in 3 of 7 splits | 36 | 33 | 0 |

`TestDistantMembersSignAtTheStartOfAPartition` failed before. This was not run with delays on real processes. The cost, only after a stall with a silent peer, is 6 probes per 300 ms, one report per session, and the OT setups.

**Open.** At 150 ms, 20 of a burst of 50 are still refused, as `TestDistantMembersSignABurstAtTheStartOfAPartition` shows. The working set is known after 750 ms, which leaves the time for one window of 32.
