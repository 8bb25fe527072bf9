# A kept readmission is reported as discarded

A model found it on real processes, under a single operator. `node readmit 6` was saved while all nodes were down, and another directory gave an order. With nodes 5 and 6 down,
`fleet push` said that the saved orders were discarded. The expired node 6 then started, and was `current`.

**Cause.** A readmission exits with 0 on 2 receipts, so a resolution keeps it while 2 members are silent. The message claimed a discard of every order regardless.

**Fix.** The resolution lists the readmissions that it keeps, and both messages name them and the opposite order. `fleet push` exits with 1 before it sends the resolution. Under several operators the proposal already named them.

The node is still admitted, so the finder's script, which checks only the state, still fails. Dropping the readmission would undo an acknowledged order: a backup made between saving and sending it
sees the same answers if the 2 silent members have confirmed it. `TestResolutionDiscardsOnlyAnUnsentReadmission` requires that it stays.

**Test.** `TestResolutionReportsAKeptReadmission`. The messages were read in one run of the script. The fix has no cost.
