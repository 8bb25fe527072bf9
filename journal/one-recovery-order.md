# One recovery order, and no merge

## Problem

Release 9fe3d9d had three recovery orders, each for one group, and merged a forked log afterwards. After a power cut with one dead machine per group, nothing could be changed until each had been replaced.
The merge tried to replay what the lost branch had meant: cancelled deletions, passes between groups, batches of the first release. It took 1,500 lines in `groupstate`, and left six known issues.
Because a power cut looks like the restore of 4 disks, each one postponed erasure by 30 days, and so did the upgrade from 51e2c67.
A corrupt leader could also mark different entries as committed on two sets of 3. No 4 members then signed one entry, no alert fired, and no order helped.

## Decisions

| question | options | choice |
| --- | --- | --- |
| What ends the wait for a silent member | Its replacement, as before; or an order that only gives up its log. | The order. The member returns by itself if its log is a prefix, which is the usual case. |
| A deletion that the lost branch may have cancelled | Complete it, keep the shares for 30 days, and let an import undo it; or suspend it. | Suspend it, and end it if a log is lost. A wrong cancellation loses no key, and no record is ever rewritten. |
| A member that returns with a conflicting log | Archive the log and rejoin by itself; or wait for a replacement. | Replacement. Its member key and its shares may belong to the other branch, so a rejoin works only sometimes. Its log stays until `node install` archives it. |
| Which erasures wait after an order | All until an order; none; or those of shards that assigned a slot between the shared state and the order's entry. | The last. The order closes every other slot, so only the survivors' uncertified entries can share one with the lost branch. |
| What a restore sends | The entries after a shared index, with a proof that nothing is omitted; or whatever the group lacks. | The command reads the whole log and asks the members what is missing. So there is no index to guess, no order of parts, and no report in the state. |
| Where the advice is written | In `control/member`, parsed again by the command. | Members return a typed status. One function plans the order from it, for the command and the simulator. |
| A halted log | Discard uncertified entries after a timeout. | Only by the order. The leader may hold a certificate, so those entries are an abandoned branch. |

## Review

A second model reviewed the rules before they were built, and found four faults in them:

| finding | fix |
| --- | --- |
| A loss ended the wait for all abandoned seats. Their conflict replies then counted again, and halted a group of 4. | A seat stays awaited until its own return, rejoin or replacement. |
| A returning member with a longer log and a higher term could win the election. | Its log messages count only once it has caught up past the order's entry. |
| The hold began at the loss. A key could be deleted and erased before the branch returned. | It begins at the order's entry. |
| A member that postponed the discarding of its entries could discard ones that it had signed since. | It decides once, when it gets the order. |

## What the simulator's forks found

Of the 150 runs of `RunForkSeed` in 1,500 seeds, 3 never ended with 7 current members.

| cause | fix |
| --- | --- |
| The order named a member whose share was lost, or of an epoch that only the abandoned logs had. The log forked with 3 shares on each branch. The former orders had the share check of a replacement. | The status lists each shard's epoch, and the plan requires 4 matching shares. A flag per member was tried first, and missed a member without a log that opened only some of its files. A list of missing shards missed a later file. |
| Four members were halted by the conflict of a fifth. Its replacement has no log and never withdraws the conflict, so they could not log that order. | The conflict of a replaced or lost machine halts nothing. A second model found that it would then be forgotten, so a member stores it until the log holds every erasure. |
| The member that signed both branches returned to the abandoned one, and halted the recovered log. Some members ran ahead, so its replacement was refused. | While a log awaits abandoned seats, no peer on another certified branch halts it. An abandoned peer's roster freezes none of its members. |
| Each branch had 3 members, and the seventh had no log. No status had a remedy. | The status names the branch to stop. If that member has also lost its share, the other branch's members rejoin with theirs. |

## The share check

The first check compared epoch numbers. It counted equal epochs of two branches, and a restored member's earlier file that could not open the later records (fork seed 668 at 46f454a).
Tests then showed three more misses: later files of two branches, an uncertified record that the order would commit, and every order for which no member ran the log, which had no check.

| option | result |
| --- | --- |
| Count no earlier file | It refused three recoveries that tests require. |
| A sharing ID in each shard file | A new file format, and no answer for an earlier file or one of a released format. |
| The log's holder lists the update keys that fit | An absent member's key cannot be computed backwards, because its factor hashes the key. |
| Only check after the members have taken the state | Exact, but it needs an order before each refusal, and misses a halted log and a fifth member without a log. |
| **A survey** (`control/sharesurvey`) | Each member describes its files by public keys and a checksum. A member with the log advances those keys through its records. The planner reads the result, and each member checks it again before it votes. |

A second model reviewed the rules. It found that a checksum on a curve of the asker's choice would show through its error whether a share is below that curve's order; the shares are now reduced instead.
It also found that a halted log's tail must not count, and that the tail to check is the one that the member will adopt.
The first version also surveyed during each catch-up without a witness, which doubled its CPU time.
One existing test had recovered a shard with 3 shares without `--allow-no-shares`.

## Fork seeds

Of seeds 1 to 3,000 of `RunForkSeed` at 0ecdbd7, 5 never reached 7 current members. Seeds 940287, 950127, 950187 and 950287, which once failed, passed.

| seeds | cause | outcome |
| --- | --- | --- |
| 835, 2760 | Replacements and withdrawals alternate for good. | The seat orders are to be serialized. |
| 983, 2725 | Each branch has 3 members, and the seventh is a new machine. | Removing one branch's logs ends it. The runbook said so only for too few shares, and the simulated operator still does it only then. |
| 1328 | One seat refreshed on both branches, with a restore and an order between, and was restored again. Each branch kept 3 shares. | A limit. Holding each refresh of 4 until the abandoned members return would avoid it, and break P7 for 4 members. A second model could not refute that. |

With the survey, 3 of 3,000 seeds failed: 282, 1250 and 2093, all like 1328. In the first two, a replacement seems to have caused the second branch's refresh. Postponing that early refresh would shorten the time at risk, and prolong the life of the abandoned shares.
Seed 3094, of 200 more, ended with branches of 4 and 3. One of the 4 was restored and unproven, and the later files of the 3 blocked the order. A member now ignores the disks of peers on another branch, which show no progress of its log.
The share survey still protects the keys. `TestLaterFilesOfAnotherBranchBlockNoRecovery` has that sequence, which needs the abandoned branch to be the longer one.

After the serialized orders, 999 of seeds 1 to 1,000 passed (`-fork`). In seed 744 each branch had 3 members beside a new machine. The planner refused because that had no shard files,
but did not type this as a lack of shares, so the simulated operator never removed the other branch's logs. The status now names that step too. Seeds 1,001 to 2,200 then passed.

CI once saw an order without effect, 85 ms after a survivor's start. A survivor named its earlier checkpoint only once it had heard a peer without a log, and the planner took its silence to mean
that the present one suffices. It now names it whenever it lacks a quorum. The simulator showed that omission; 28 more runs on real processes did not show the failure, so the cause is inferred.

## What it costs

- Erasure follows a deletion by one tick, and waits while only 4 members run.
- If every disk with a branch is restored, no member notices, and a deletion can erase a key of that branch. Before, the 30 days after each power cut covered that.
- A restore no longer undoes a deletion that only the lost branch cancelled, if it has completed before any order or reported conflict.
- The first report of a conflict ends every pending deletion and owner recovery. So one corrupt member can do that once per `fleet resume-erasure`, with two alerts.
- A restore lists every record that differs, also those that the surviving branch has changed since.
- Adoption can no longer be ordered without giving up the silent members' logs.
