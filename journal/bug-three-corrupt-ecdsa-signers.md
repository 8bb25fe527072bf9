# Bug 5.7: three corrupt ECDSA signers cause refusals (partly fixed)

A model found it by reading, and the simulated network shows it. It breaks the promise that 3 corrupt members cannot stop the other 4.

**Cause.** An invalid ECDSA signature names no signer, and only 1 of the 35 sets is honest. A request tried one set at a time.

**Fix.** After its third invalid signature, a request tries up to 8 sets at once, within its share of the coordinator's credits.
A first version began after the second. The existing tests showed that one corrupt signer then cost an attempt more.

| round trip | refused first requests among the 35 corrupt triples, before | after |
| --- | --- | --- |
| 40 ms | 15 | 0 |
| 66 ms | 23 | 0 |
| 110 ms | 27 | 0 |
| 200 ms | not measured | 24 |

These runs charge no CPU time. None was repeated on real processes, which would need a changed build.

**Test.** `TestThreeCorruptECDSASignersCauseNoRefusalOfAFirstRequest` failed before.

**Cost.** Up to 7 needless sessions per search. Without invalid signatures nothing changes.

**Second fix.** At 200 ms a request has time for 4 attempts in sequence. After its second invalid signature it now divides the untried sets by the attempts that still fit, and runs that many at once if those are more than 4.
None of the 35 triples then refused a first request, at 140, 200 and 260 ms. A search can cost a distant client 33 sessions. `TestThreeCorruptECDSASignersCauseNoRefusalOfADistantClient` was an expected failure.

**Open.** A busy coordinator is still refused until it has found the honest set. So is any, if the corrupt signers delay or abort each attempt instead. Honest members without setups abort too, so a search after aborts would multiply the load of every restart.
`TestThreeECDSASignersThatAbortLateCauseNoRefusalOfADistantClient` is expected to fail. Naming the sender needs identifiable abort, which is another protocol.
Opening the nonces after a failure would reveal the key.
