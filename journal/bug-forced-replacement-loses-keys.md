# Bug 5.1, first part: a forced replacement discards the fourth share

A model found it by reading, and another showed it on real processes. After `declare-lost` and `replace --force`, no order could use the former machine's intact shares, and `node install` erased them.

That replacement is now reversible. `node install` archives the disks, and `--withdraw` orders the machine's last member key back into the seat. The command takes that key from the verified roster chain, and refuses if 4 other members are current. The machine stays declared lost until `node readmit`.
From log format 4, the log keeps the records that the former machine lacks until the new one has every shard. A second model reviewed the design, and pointed out that need.

`TestWithdrawalReversesAReplacementThatSkippedTheShareCheck` and `TestFourthShareSignsAfterAForcedReplacementIsWithdrawn` fail without the reversal and without the kept records. The script and its control pass.

The log grows until the new machine runs, and the archived keystore holds shares until an operator shreds it. These limits are from reading:

- A reversal could not be reversed; `bug-applied-replacement-loses-fourth-share.md` has that fix.
- After a later `fleet checkpoint`, the key comes from the order's own roster, which can be older.
- It needs an operator directory that has enrolled the former machine.
