# Serialized orders

## Problem

At 9fe3d9d any operator directory could sign the next topology, and nodes acted on it before a log had it. Two directories made rival versions, and about 1,200 lines chose and merged them.
Eleven known issues were ties, resolutions and saved orders. Every order needed every group, and each replacement was an order of its own: 240 approvals for a region of 280 nodes.

## Design

[architecture.md](../docs/architecture.md#fleet) has the result. A model reviewed the design before it was built, and asked for 8 changes, which are marked below.

| question | choice | rejected, and why |
| --- | --- | --- |
| The carrier | One document with three signed parts, and a view that applies the orders to the body. | Three documents. Released SDKs read only this one, and gossip, storage, log entries and snapshots would each have needed three paths. |
| What certifies a version | 4 shares of the root's group key, whose public key is in the approved body. | Endorsements by the checkpoint's keys, as in a roster proof: they can be missing, which would block the checkpoint that repairs them. Member keys: they rotate every 12 minutes, and approvals take hours. A secret that the directory reveals after the log's answer: whoever holds the directory could release a version that lost. |
| Who collects the certificate | The root's members. | The command. If it died, the accepted candidate would block the next order. |
| Terms | A random name, and the last version that the term supersedes. | A counter. A move that was approved long ago, or without sight of the former root, would then undo later versions everywhere. Now their holders refuse it, and a second move names them. |
| A stored replacement | It refuses the former machine at once. Only the log decides the seat. | No effect before the commit, as first designed. `--force` promises the refusal, and a log that a conflict has halted needs it. |
| `grouplog/withdrawal` | It stays, with the rule that no member signs its own replacement. | Deleting it, as first designed. A withdrawal admits the former machine again, which would then sign its own replacement while it has the fourth share. The remedy would grow from one order to a recovery with `--allow-no-shares`, a reversal and a readmission. |
| Clients | They read only the body. A replacement or recovery has a second body in its proposal, which is submitted after the group has logged it. | Orders for clients. Released SDKs ignore them, and a client could not tell a replacement that lost from one that won. |
| A group that misses an added group | Only the root confirms that a group does not exist. | Waiting for every group, which was a known issue. An SDK of 9fe3d9d believes any group, and can get a false `key_not_found` from one that no other group has reached since the enrollment. |

From the review: a member keeps a lost machine and a revocation through a handover that missed them. A later restore, declaration or admission removes the earlier one, so the set stays small while the root is down.
The root's log checks everything that a group will check, or it could accept a candidate that nobody adopts. `resume-signing` names its recovery. The compare-and-swap reads only the roster, because members sign that before they apply the entry.

A review of the code found that approvers do not see most serials, so a proposal may raise each by at most 1,024.
A test found one more fault: two readmissions of a former machine overrode a concurrent `declare-lost` of the new one. A replacement now resets the seat's counter.

## A group whose machines are all gone

No log can confirm its replacements, so the root certifies them as a version. One recovery order then names the copied snapshot, and a key recovery for that snapshot's roster, which counts the replacements as applied.
As two orders they fail: the holder of the copy takes itself for the machine that it replaces. A new group in its place was rejected, because the hash of a name selects a group number for good.

## Lost shards

A group with fewer than 4 shares of a shard stayed `repairing`, never compacted its log, and refused every plain replacement. `fleet declare-shards-lost` marks the shard's epoch, so its next refresh ends the mark.

| rejected | why |
| --- | --- |
| No order: a member is current if nothing can be repaired | 4 unmounted volumes look the same, and a replacement would then erase one of the other shares. |
| A part of `fleet recover --allow-no-shares` | A shard is also lost without a recovery, and members without a log cannot list what they lack. |
| Skipping the share check while fewer than 4 members report the shard | A review's counterexample: the fourth volume returns, its node reboots, and another holder is replaced. So 4 members must report that they lack it. |
| Comparing the shard's last record with the order's index for good | Indexes go backwards in a recovery. |

## Evidence

| check | result |
| --- | --- |
| `TestRandomOrdersUndoNothing`: 14 processes, restored directories, a stopped root and moves of the root | 8 seeds with 190 steps; 20 of the steps had partitions, and 20 paused nodes. Seed 6 found the fault below. At 38cb8b3b, seed 31 passed with partitions and seed 32 with kills. |
| `TestRandomFaultsCertifyOneCandidatePerVersion` | 30 seeds |
| `TestOrdersOfTwoDirectoriesUndoNothingInAModel` | 60 seeds of 30 orders |
| Removing the check of the parent, the certificate, the seat's serial or an accepted candidate | Each fails a test. The last passed all tests until the simulator withheld the signatures and compared the log's candidates. |

Three members had confirmed a `declare-lost`, and the other 4 then logged a handover without it. The 3 refused that node for good, no status said so, and a readmission lost the tie of serials.
The log cannot take the order, because former operators could then declare every node lost. So those members ask for a new order, whose serial exceeds theirs.

The random test exempts a credential that only the root had when the root moved. Its command warns of that.

## Faults that a test with real processes found

| fault | fix | rejected, and why |
| --- | --- | --- |
| After the former root returned with a version of its own, only `fleet push` named the conflict. `credential add` succeeded, and a credential of the other side could not be revoked. | `status` compares the groups' logs. The commands refuse each version except a revocation, and fail if a group refuses one. One operator's revocation is signed for each side. | Refusing revocations too. They hold on the root's side at once, and the second move keeps them. |
| Two directories replaced the same two seats, and each won one. Both commands reported only the loss, and `node install` failed for the whole host. | The command lists the parts that hold. The host skips a staged node whose order is withdrawn, or whose serial another machine has taken. | An atomic order for several groups, which would need the root. |
| The root moved to a rebuilt group, which has its group key's public half and no share. Each later order timed out with "repeat the command". | A receipt says that the share is missing. `move-root` refuses such a group, and a root that loses its shares later gets the true remedy. | A new group key, which changes a rule of the log. |

## A restored directory

| fault | fix | rejected, and why |
| --- | --- | --- |
| It learned a group's orders, but asked the former addresses, so `fleet recover` took the new machines for dead. | The survey repeats until the document is stable, and the client uses its orders. | |
| While no node answered, `fleet renew` certified a machine that had been replaced. | A node gets a certificate only if it or 4 members of its group answer, with any certificate. So a node starts with an expired one. | Requiring 4 answers: 3 survivors with expired certificates could then take no order. |
| `node install` failed for a whole host after another directory's forced replacement, which looks like a reversal. | A reversal needs two later serials. A node of which the manifest knows nothing fails alone. | A flag in the order, which those of earlier releases lack. |

## The known issues of 9fe3d9d

Rows 25, 31, 39, 40, 42 and 65 keep their tests, which must pass. The others have these:

| row or bug | test |
| --- | --- |
| 4 | `TestDeletionBeforeARestoreErasesNoKeyOfTheOtherBranch`. A fork that no member sees is a known limit. |
| 5, 6 | `TestKeyWhoseDeletionTheLostBranchCancelledIsNotDeleted`, `TestRestoreKeepsADeletionThatWasScheduledAfterTheFork` |
| 7, 20 | `TestRestoreNamesEveryBatchOfACreationOfRelease51e2c67`, `TestRestoreReportsANameThatOneBranchPassedToAnotherGroup` |
| 9 | [`TestWithdrawalLosesAgainstASignedReplacement`](bug-withdrawal-applies-replacement.md) |
| 10, bug 1.10 | `TestRebootOfEveryMemberPostponesNoErasure`, `TestKeyDeletedUnderFormat1IsErasedAfterTheUpgrade` |
| 30, bug 3.9 | `TestOrderForAMemberOfAnUnstartedGroupDelaysNoOther`, `TestOrdersNeedOnlyTheGroupsThatTheyConcern` |
| 32, 33 | `TestLogDecidesBetweenTwoReplacements`, `TestLogOfItsGroupDecidesAReplacement` |
| 34, 35 | `TestConcurrentAdmissionsConverge`, `TestChecksOfAnOrderFindARunningNode` |
| 36, 37 | `TestLogEndsATieOfAnEarlierRelease`, `TestSecondMoveOfTheRootUnitesAHandoverAndAConflictingBody` |
| 38 | `TestRestoredDirectoryWithAFailedOrderReachesNodesOfANewCA` |
| bug 1.9 | `TestRecoveryOrderEndsASplitCommit` |

## Large fleets

`orders.sh` ran on one machine with Zen 5 cores, beside other work. Each row is one run of 280 nodes with 300,000 keys, at 2,000 Schnorr signatures/s.

| cores, commit | order for 120 nodes | their start | their repair | refused | `fleet recover` with 14 dead | then a lookup, a signature and a change in each group | return of the 14 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18, 8db2208c | 6.0 s | 3.5 s | 15.5 s | **7** of 200,000 | 4.8 s | 1.9 s | 9.1 s |
| 24, 99ab1da9 | 4.4 s | 2.7 s | 5.8 s | 0 of 140,000 | 2.2 s | 1.5 s | 7.0 s |

In the first run the repairs saturated the cores, of which other programs took a part, and a failed bulk creation had left 186,000 further keys. The refusals' codes were not recorded. Both runs listed every key at the end.

Three earlier runs did not get past the creation of the keys. With one spare shard per curve, a bulk creation passes its batches from group to group, and those calls and their handshakes starve the key generation.
With 63 nodes on 4 cores, 67,500 keys took over 110 s. The script now has enough spare shards, and creates the keys in steps.

Every node holds the whole fleet's topology, so a version costs the square of the fleet's size. With 1,001 nodes the document has 170 KB.

| change | CPU time per node and version |
| --- | --- |
| 4b0bb5a8 | 155 ms |
| Decode a body once, and skip equal groups in the audit log's comparison with `reflect.DeepEqual` | 140 ms. That function visits each byte of an array, so it was as slow as the conversion that it replaced. |
| Compare their JSON, share the decoded body, and let only the leader pass a document on | 85 ms |

On 24 cores, of which the idle nodes took about 10 and other programs 4 to 6, three `credential add` in a row took 20.1, 10.3 and 8.5 s before the sharing and the leader's relay, and 11.2, 6.4 and 7.2 s after. `status` took 0.9 to 2.9 s.
Each of those commands warned that dozens of groups had not confirmed, because it took one timeout of 4 members for an outage. It now asks again.

A quiet machine with 32 cores then ran 4b0bb5a8 and c80901f0 alternately, 3 times each, with two commands per run. The later commit also has other changes to the nodes' CPU time.

| 1,001 nodes | 4b0bb5a8 | c80901f0 |
| --- | --- | --- |
| `credential add` | 13.9, 9.5; 9.7, 8.1; 7.7, 7.3 s | 3.8, 3.5; 3.7, 4.0; 3.6, 3.1 s |
| nodes that had confirmed it | 302 to 636 | 1,000 or 1,001 |
| `status` | 0.6 to 0.8 s | 0.5 to 0.7 s |

## Size

The target was 2,000 lines fewer than at 9fe3d9d. These are the physical lines, without tests, of the files whose main job is an order or a recovery.

| part | 9fe3d9d | 4b0bb5a8 | now |
| --- | --- | --- | --- |
| Commands, `client/order.go` and `delivery.go`, `ordering`, `rosterchain` | 3,029 | 3,837 | 3,860 |
| `provision` | 3,589 | 3,467 | 3,486 |
| `topology` | 1,955 | 2,823 | 2,907 |
| `model/recovery`, the planner and the advice | 0 | 706 | 787 |
| The log's rules for topologies, membership, recovery, erasure and restores | 1,944 | 1,276 | 1,302 |
| A member's part, with its status and restart check | 1,156 | 1,624 | 1,662 |
| The share survey | 0 | 432 | 432 |
| total | 11,673 | 14,165 | 14,436 |

So 4,800 lines, a third, would have to go. The redesign did delete what it named, except `grouplog/withdrawal`, but its estimate counted nothing for the replacement: the certification, the merge of orders, moves of the root and their conflicts.
About 1,100 of the lines are features that 9fe3d9d lacked: the share survey, recovery from snapshots, lost groups and shards, earlier checkpoints, and the approvers in the audit log.
A search found no function there that only tests call, apart from the SDK's `PushNodeTopology`. One reader of roster chains, one polling loop and one typed reason saved only about 40 lines.

The largest remaining candidate is the manifest's record of former machines, with about 750 lines. If each replace order carried the machine's request, any directory could derive that record.
It was not built: the orders of earlier releases lack the request, so the present path would stay beside the new one, and applied replacements could no longer leave the topology.

## What remains

- An order waits up to 4 s longer for a group whose packets are dropped: for its unverified documents, and for a second attempt.
- Outside `migration`, converted names keep the flags `IsIndependent` and `HasUnboundKeys`, `placement` routes the batches of format 1, and `topology` decodes the orders of earlier releases.
- A withdrawal loses against a replacement that 4 members have signed. Its command then fails, and a second `--withdraw` reverses the replacement.
- After a recovery or a move of the root, a revocation waits for a group that has never started, because the record of its start may be lost.
- A move of the root discards a version that only the former root has, unless that returns first. [Terms now name what they supersede](superseded-terms.md).
- A withdrawal, a recovery, or another directory's replacement that no log has when the operators change is dropped, and must be repeated. [The command now waits](bug-orders-discard-changes-silently.md) for each that it can see.
