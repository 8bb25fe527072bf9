# Bug 1.4: a withdrawal applies the replacement

A model found it on real processes. Three members failed just before `node replace`. The leader trusted their last heartbeats and proposed the entry.
`--withdraw` readmitted the former machine, whose acknowledgement committed its own replacement, so no key signed again.

The leader now proposes only after 4 other members have read their shares for this order. A member neither acknowledges nor signs its own replacement.
After a withdrawal, members discard the entry and raise their term.

The first fix kept every committed entry. Another model showed that this halts the log if the fourth acknowledger loses its disk before it signs.
A committed entry is now discarded once fewer than 4 members can sign it and no peer has its certificate. A further model reviewed both rules.
Letting the former machine sign was rejected, because that applies the replacement.

The tests are `TestWithdrawal*` in `scenario/custody_test.go`, and `grouplog/withdrawal_test.go`. They fail without the read, the discarding, the higher term or the wait for silent signers.
No test fails if only the refusal to acknowledge is removed. Both scripts and their controls pass; `declare-lost` as the remedy ran only in the simulator.

A replacement costs one read of all shard files. A member that had applied the entry, showed no log, and later gets that log back, is on a branch of one entry.
By reading, it reports `log_conflict` until both its log files are removed, and keeps its shares.

`TestReplayedMessagesChangeNothing` failed with this fix, but not because of a replay: the refresh that follows the test's new replacement was still due.

**No fix remains for an entry that 4 members have signed.** Their signatures are its certificate. A signer cannot tell delayed votes from a peer that is cut off, and has applied the entry and shown it to clients.
Signing another entry would fork the log, and waiting for all 7 would tolerate no failure. A reviewing model checked this argument.

That is no bug of the serialized orders: a replacement and its withdrawal are one compare-and-swap, and the command of a withdrawal that loses fails. `TestWithdrawalLosesAgainstASignedReplacement` requires that all agree on the winner.
The plan was to delete `grouplog/withdrawal`. Without it, 6 fault sequences of 3 tests in `custody_test.go` fail, and a signed replacement still wins. So it stays.
