# Recovery orders that may be wrong

## Problem

Release 5de5922 took `declare-intact` as a proof, and a new machine's answer as that of a wiped disk. An operator in an outage follows
the printed remedy and cannot know whether a disk was restored. Four faults were reproduced on real processes:

| input | result | cause |
| --- | --- | --- |
| 3 stale members, a restored one, and `declare-intact` | A second owner got the first one's key. | The order let the member vote. |
| 2 stale members, 4 lost logs, 1 informed member down; both orders, truthfully | A shard never signed again. | The same: the log forked before the informed member returned. |
| 4 unmounted volumes, `adopt-state`, mount | No key could be created. | The new spare shards were stored under the mount points, so they had 3 holders. |
| An erased machine beside rebooted ones; 3 restored keystores beside one | `node replace` and the restart check waited for each other. | A local machine is installed only after the order is confirmed. |

A fifth was found by reading: 3 replacements beside a restored disk passed the restart check with no order for it, and closed no slot.

## Decisions

| question | options | choice |
| --- | --- | --- |
| What `declare-intact` permits | Voting with closed slots would keep refresh running, but still forks the log and can lose a refresh. | Signing only. It costs the refresh until the absent return or are replaced. |
| Who decides that a replacement ends the wait | The member that uses it could send a command, but then one corrupt member could close slots and forget request IDs. | The order says so, and its entry closes the slots even if the replacement is withdrawn. A routine replacement closes none. |
| How it is stored | A field of its own needs its own rules for merging and for an overwritten order. | As an adoption, whose rules exist. |
| Evidence of a later state | Refusing `adopt-state` for a later shard file stops all shards although all 7 machines have answered and no later log exists. | A shard file blocks only an abandonment. A later stored log blocks both, because it can be adopted. |
| Unmounted volumes | Requiring every shard file would strand a group of 4 old directories. | A member adopts only if at least one file opens. The first version had no exception, so a group that had really lost 4 volumes blocked every order of the fleet. A flag that no remedy prints now covers that. |
| A forked log | Replaying the other branch needs the state at the fork and both roster chains. | An order appends its slots and request IDs, read from its `log.db`. It never overwrites. |

## A late order

The first 200 seeds with an operator who follows any printed order had 3 failures. In the one that was traced, an `adopt-state` was logged after the group had
resumed without it, and its entry forgot a request ID after the adopted index. 5de5922 does that to acknowledged creations too, and an order that waits for approvals makes it likely.

Only a creation that was uncertified when the order was first used must be forgotten. Bounding the range by the tails at signing, or to the last entry, leaves a race.
Instead a member settles nothing while it holds an unlogged order, and the leader logs a tick with the order. Whatever any member has settled precedes the use.
The settled index is in memory, so a creation of the last tick period is still forgotten if all of its acknowledgers that report restart before the order is logged.

That happened in 2 of 20,000 seeds. A stored settled index would not suffice: the tick need not include the one acknowledger that kept its disk.
Since a key depends on its creation, two requests on one slot get different keys, so **no creation of format 3 is forgotten**. The pause of acknowledgements, the tick and the rebuilding of replies are deleted.
Creations of format 2 keep the rule of 5de5922, except those that an earlier tick has reported, because a key that is given twice is worse. `TestAdoptionOrderForgetsNoCreationOfTheLastTickPeriod` failed before.

Seed 277 then failed for the operator's own mistake: it followed the remedy of a member that the test had silenced, and replaced 3 of the 4 that were to recover alone.

## Random runs

In the usual seeds a replaced machine counts as one of the 3 lost disks, so the log never forks and the whole checker applies. One seed in 10 first runs `RunForkSeed`, whose operator
replaces intact machines without that limit. Of 300 such runs, 294 abandoned a log, 113 had an `adopt-state`, and 73 lost a key's assignment and imported it.
Two earlier runs failed in the harness: one restored a fourth disk beside 3 machines that were not yet repaired, and one never replaced a frozen new machine. With the closing of slots removed, seed 107 gives a key twice.

A member that had not seen the order could still answer with a creation that it withdrew. Two rules prevented that, until nothing was withdrawn any more.

## A replacement that leaves 3 holders

Seed 14037 was taken for a fork, and is none. Two intact machines were replaced on a printed remedy, and the command counted a member with a restored keystore as the fourth holder.
Once that was frozen, the leader rightly kept the order out of the log, and printed nothing. It now names `node replace --withdraw`, which recovers the group
(`TestLeaderNamesTheWithdrawalThatReturnsTheFourthShare`). The first version hid that remedy on a leader that itself waited for a repair.

In a throwaway scenario the returning machine had a later log, which the election's empty entry had forked. It served the repairs, `log_conflict` named it, and it rejoined after its log was deleted.
The random operator does not act on that alert. One of 225 fork runs, the seed itself, reached a withdrawal.

## Model review

A model that did not write the design found no way to give a key twice. Its findings:

| finding | outcome |
| --- | --- |
| Members that sign by order could confirm that a wallet does not exist. | Reproduced on real processes. They no longer count for `key_not_found`, and list no keys. |
| They could serve repair. | Only proven members do. |
| A new generation could overwrite a shard that only the abandoned branch has. | A member with shares refuses it. An offered key without shares is overwritten, so a shard that 3 abandoned machines alone hold is lost. |
| Approvers must see that slots close, and what an import holds. A stale import could delete a key. | Both are described. A pending deletion is imported as disabled, and the data leaves the topology with the next order. |
| Changes of keys that both branches have should be listed. | Not built; the audit logs have them. |

## Not solved

Surviving logs that lack a refresh or the member keys of 4 members. Both need 4 lost logs. A slot that both branches assigned keeps the surviving branch's owner.

## An adoption that its first adopters ended

`TestAdoptionAndDeclareIntact…` failed in 1 of 2 runs once adopted states were verified. Two members adopted first, which made 4 logs, so the other two asked for an ordinary rejoin.
Members that wait in the restart check cannot certify one. An ordered adoption now continues until 4 members vote (`TestOrderedAdoptionContinuesAfterFourMembersHaveALog`).
