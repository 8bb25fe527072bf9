# Bug 1.4, third part: an applied replacement strands the fourth share

A model found five faults on real processes:

1. A member that returned with its log signed a withdrawn replacement. The frozen machine had the fourth share, and only a forced replacement was reversible.
2. While that entry was uncertified, no status named `--withdraw`.
3. `--withdraw` reversed a completed replacement whose machine was the fourth holder, and nothing undid that.
4. A second forced replacement overwrote the record of the first machine.
5. `fleet submit` took a reversal for `declare-lost`, and refused it while the other machine ran.

Another model showed that a directory restored from before the order could not reverse it. Such a directory now lists the machine that it knew.

The cause of 1, 3 and 4 was that the manifest remembered at most one former machine, and only for a skipped share check.
It now lists the last 8 of each seat, including one that a reversal displaces. `--withdraw` returns the newest, and `--request` any of them, under its last member key.
A pending reversal is withdrawn by naming the displaced machine. A reversal is refused while the present machine is current, and its submission repeats that check.
The status names `--withdraw` when a pending order leaves fewer than 4 other logs, or an unrepairable shard has not been refreshed since a replacement.

No log rule changed. Refusing to sign a withdrawn entry was rejected: peers cannot know who has signed, and a disk can fail just after the certificate.
A further model reviewed the design. It asked that every returning machine stay declared lost until `node readmit`, which it does.
It also asked to refuse a reversal while a repairing machine is the fourth holder of any shard. The status has no such data, so that reversal is allowed, and can be undone.

The tests are `TestEachFormerMachineCanGetItsSeatBack`, `TestReversalThatDisplacesTheFourthShareCanBeUndone`, `TestRemediesReturnTheFourthShareAfterAPlainReplacement`,
`TestStatusNamesTheWithdrawalOfAnUncertifiedReplacement` and `provision/former_test.go`. The first four fail without the fix.
The scripts of 1 and 4 pass with an added `node readmit`. That of 3 stops at the refusal of its order.

The manifest grows by up to 8 requests and rosters a seat. These limits are from reading:

- A reversal needs a directory that has enrolled the machine. A backup from before several replacements also needs the roster chain since then, which `fleet checkpoint` deletes.
- After a plain replacement, the log does not keep the records that the former machine had missed.
- If only 3 other logs remain, the reversal needs `adopt-state` first, with the new machine running in place of the frozen one. This ran only in the simulator.

A model found by reading that the check before a reversal took any error of the status for permission. It now needs an answer of the group. `TestReversalNeedsAStatusOfItsGroup` fails without that.

Another model showed on real processes that a returning machine stayed `frozen` if its peers had compacted their logs. Its own log refused it, and a refusal prevented the rejoin.
It now rejoins if the pending order names its key. `TestFormerMachineRejoinsAfterAReversalBehindCompaction` fails without that.
The finder's script then still failed, because of an [early refresh](bug-early-refresh-voids-former-share.md).
