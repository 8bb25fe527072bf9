# Bugs that have no fix, reviewed again

A model's review found no fix for 13 known issues with quorums of 4 of 7. A second model, which wrote none of the arguments, tried to refute each by reading the control plane.
It built no prototype. Twelve arguments held, and one held only in part. Those that held are now [known limits](../docs/security.md#limits-without-a-fix).
Their tests keep their assertions, under `testenv.ExpectLimit`. The tables list only attempts that the linked files lack.

## The argument that failed in part

"An unnoticed restore forks the log" had two triggers. [Its argument](bug-restored-disks.md) covers a memory snapshot, but not an original that starts after its copy has run.

The copy has no witness, so 4 proven peers or all 6 answer its restart check. Any 3 peers include one of those. The stale members that fork with the original therefore had the information, and did not store it.
`TestRequestIDKeepsItsKeyAfterACopyOfANodeHasRun` showed the fork. The review proposed start numbers, and [start-numbers.md](start-numbers.md) has the corrected design that fixed it.

## Restored disks and devices

| limit | attempt | result |
| --- | --- | --- |
| [A recovery order undoes changes](bug-restored-disks.md) | Disable every key at the order, since a refusal is better than a wrong answer. | The operator must then enable each key with no more knowledge, and a lost change of owner stays lost. |
| | Store each change in further files. | It makes the loss rarer. An abandoned machine takes all its files with it. |
| [A false `declare-intact`](bug-restored-disks.md) | Accept the order only if the 3 peers confirm the member's last write counter. | They left before the change, so the restored disk has the counter that they know. |
| [A memory snapshot](bug-restored-disks.md) | Use the start numbers above. | The resumed machine never started again, so no peer has a later number. |
| | Read the hypervisor's generation ID. | It is state outside the machine, like a TPM counter. Only some hypervisors change it, so it would be no guarantee. |
| [A device keeps erased shares](bug-device-keeps-erased-keys.md) | Derive the sealing keys from a secret that an operator enters at each boot. | A kept block and that secret still give the share, unless the secret changes with each refresh. A power cut would also need an operator. |

## Corrupt members

| limit | attempt | result |
| --- | --- | --- |
| [Signing against a change](bug-acknowledgements.md) | Sign only after 4 peers have recently confirmed the log. | That needs 5 members, against P6. With 3 peers, the corrupt one confirms it. |
| [A fork](bug-corrupt-member-forks.md) | Acknowledge a creation at all 7 members, since the threat model lets a corrupt member halt creations. | Request IDs would hold, and no other change would. Each member that is down would stop all creations of its group, which is 30% of the time with 5% of the servers down. Spare keys exist to avoid that. |
| | Wait for 5 acknowledgements only while 5 members are reachable. | Each side of the partition reaches 4. |
| [A destroyed shard](bug-corrupt-member-forks.md) | In a refresh of 4, let each participant split its new shares among the other 6, encrypted. | The absent side must keep its decryption key past its own refreshes, and the corrupt member's parts need a proof of encryption for each of 1,024 keys. It might cover one corrupt member. It is a new protocol without a security argument, and does nothing against 3. |
| | Keep the earlier share until a fifth member has the record. | It breaks P3, and P7 for as long as 3 members are down. |
| [A frozen seat](bug-stolen-member-keys.md) | Ignore the proof if the seat has reported in every tick since that key was replaced. | A thief that took the seat of an absent member reports in every tick too. |
| | Let a frozen seat sign until its shares are outdated. | Its holder may be the thief, and the next refresh ends it anyway. |
| [A readmission](bug-stolen-member-keys.md) | Require 2 witnesses of a catch-up, or 4 against 3 corrupt members. | A member that caught up from its only reachable peer on day 6 would be refused on day 8. That narrows P4. It would protect no share, because the corrupt member can pass on the records, which the expired one can open. |
| [An old roster](bug-stolen-member-keys.md) | Require 5 members that attest the roster. | It stops 3 stolen keys beside one member, and also every replacement after the loss of 3 machines (P5). |
| | Let the operator directory remember the newest roster that it has seen. | The thief needs only a roster that is newer than the last command. |

## Names

| limit | attempt | result |
| --- | --- | --- |
| [An earlier release's key, twice](bug-fork-gives-old-key-twice.md) | Apply no uncertified creation of an old format after the upgrade. | Members that are down may have certified and applied it, so the rule itself would fork the log. |
| [Two labels](bug-import-omits-names.md) | Restore the second label as a permanent `conflict`, so that it gives neither a shared nor an empty wallet. | Both users already have the address. One would lose the acknowledged name of a funded wallet, against P8, and nothing would be undone. |
| [The request ID of a change](bug-names-split-wallets.md) | Reserve the ID in its home group first. | It works, and does not depend on the quorum size. But an outage of that group would block a cancellation while the key's group completes the deletion. That trades a lost key for the detection of a caller's mistake. |
| | Scope the ID to its key, so that no reuse is a `conflict`. | It is consistent, but removes a documented check. |

## Three more known issues

| issue | verdict |
| --- | --- |
| [A withdrawn replacement can still apply](bug-withdrawal-applies-replacement.md) | It loses no data: the share check precedes the entry, and the former machine keeps its disks. It gives no wrong answer, because the command fails and names the cause. Four signatures cannot be revoked, so no rule cancels that entry. Only the remedy could be shorter, if the command went on to the reversal by itself. |
| [A corrupt member halts refresh and changes](bug-corrupt-member-halts-refresh.md) | It only refuses, with an alert, and the threat model allows it. No deletion completes against a cancellation meanwhile, and a revocation needs no log. The window for copies grows until the member is declared lost. |
| [Three corrupt ECDSA signers cause refusals](bug-three-corrupt-ecdsa-signers.md) | It only refuses, because a library verifies each signature before it is returned. |

## The arguments

[security.md](../docs/security.md#limits-without-a-fix) has the trigger and harm of each limit.

| limit | why it has no fix | test |
| --- | --- | --- |
| A device can keep erased shares | After a power cut of all 7, each must open its shares from its own disk. So a device that keeps its blocks keeps those shares. Only a hardware keystore avoids that. | None can read below the block device. |
| Changes wait for missing files | A move to another volume looks the same. A refresh on 4 members would make the moved shares useless, against P5. | `TestGroupSignsAfterARemovalOnFourMembers` |
| A recovery order undoes changes | The remaining disks are the same as if nothing had changed, and P9 requires that their keys sign again. | `TestDisabledKeyDoesNotSignAfterAnAdoption` |
| A false `declare-intact` signs against changes | These 4 cannot tell the restore from a reboot, after which the order must let them sign. | `TestDisabledKeyDoesNotSignAfterAFalseDeclareIntact` |
| A memory snapshot forks the log | The snapshot restores the witness, so the machine looks like one that was paused, and P6 requires that one to sign. | `TestRequestIDKeepsItsKeyAfterAnUnnoticedRestore` |
| A second machine of a seat can fork the log | The 4 see the same as if the others were down and no copy existed, when P6 requires them to sign. | `TestOriginalDoesNotSignWithTheMembersThatItsCopyAbandoned` |
| A fork that no member sees lets a deletion erase a key | The 7 disks are the same as after a power cut, after which a deleted key must be erased. | `TestDeletionAfterARestoreOfFourDisksErasesNoKeyOfTheLostBranch` |
| Corrupt members fork the log | Two sets of 4 may share only corrupt members, and each must continue as if the other 3 were down. Tolerating f corrupt members needs 4 + f acknowledgements. | `TestCorruptMemberCannotGiveARequestIDTwoKeys` |
| A corrupt member signs against a change with 3 that missed it | The 3 see the same as if the others were down and nothing had changed, when P6 requires a signature. | `TestCorruptAcknowledgerCannotSignAgainstAChange` |
| Abandoned members count as lost disks | The named members see the same as if those were only down, when P7 requires a refresh, and P3 the erasure of the earlier shares. | `TestRefreshAfterARecoveryOrderOutlastsOneLostDisk` |
| Corrupt members destroy a shard in a refresh | P7 requires each side to refresh, and P3 to erase its earlier shares. This holds for Shamir shares of degree 3. | `TestCorruptMemberCannotDestroyAShardInARefresh` |
| A fork gives a key of an earlier release twice | A tweak would change the public keys that those releases returned, and no later code runs under them. | `TestBranchesOfFormat2GiveNoKeyToTwoOwners` |
| A restored key can have two labels | Both labels were acknowledged. Dropping or refusing one would take a funded wallet from its user. | `TestImportGivesNoKeyASecondLabel` |
| The request ID of a change holds in one group | A group that is cut off cannot know the other's IDs. If it waited, another group's outage would block each disabling and cancellation. | `TestRequestIDOfAChangeConflictsInEveryGroup` |
| A replaced member key freezes its seat | The thief sends the same messages as a member that returns to a stolen seat, whose proof must freeze it. | `TestReplacedMemberKeyCannotFenceItsSeat` |
| A corrupt member readmits an expired one | P4 lets any one peer serve a catch-up, and the others cannot tell when it did. | `TestCorruptMemberCannotReadmitAnExpiredOne` |
| Reset clocks hide an outage | The first looks like 3 clocks that are ahead, which must not stop a quorum. The second looks like a timely catch-up from one peer. | `TestResetClocksHideNoOutage` |
| A replace order can name an old roster | That member and 3 stolen keys look like a quorum that returns from an outage, and must be able to replace its 3 lost machines. | `TestReplaceOrderWithAnOldRosterIsNotCertifiedOnABranch` |
| A recovery can have to trust one holder | No signature covers that state, or only keys that the checkpoint distrusts. A forged one looks the same, and P9 requires that the true one signs again. Earlier releases and lost disks cannot sign afterwards. | `TestStateWithoutVerifiableSignaturesNeedsAnExplicitOrder` and `TestSoleSurvivorCannotForgeAnOwnerAfterACheckpoint` show that only a flag permits it. |
| A possible fork postpones erasure | 4 members cannot tell whether the other 3 had a branch with one of them, restored since, that gave the slot to a live key. Erasing would lose that key (P5). A true conflict can have one witness, and that may have no proof: each branch rotates the member keys, and the entries since the fork may be compacted, or their holder gone. So one report must count. | `TestConflictThatHaltsTheLogStartsAnErasureHold` shows the hold. |

## The former table of limits

`security.md` had a second table, of 25 limits without a checked argument. A model sorted them, and another tried to refute the result, from its text alone.

| rows | outcome |
| --- | --- |
| Raft terms; a rebooted machine | They were known issues too, and are listed only there. |
| A leader fills the disks; only the leader heals; 3 round trips per refresh; ECDSA's search in a partition; unverified certificates of a rejoin; a name's home group | Open bugs with tests. The fixes to try are [a budget](bug-corrupt-leader-fills-disks.md), [a relay](bug-member-without-leader-link.md), [offers sent ahead](bug-refresh-stops-with-partial-links.md), signers that report their links before a request, certificates from several peers, and [a lookup in every group](bug-name-needs-its-route.md). |
| A recovery from snapshots; only the log and the snapshots record keys | Part of "A recovery order undoes changes". Each needs 4 lost logs, and any further copy on those machines can be lost with them. |
| An unsigned log; a missed checkpoint; a slot on another branch | The last 2 rows above. |
| A lost shard is never refreshed | An open bug. The argument was that a refresh voids each absent file. The review refuted it: a sharing of zero needs no share, and can be sealed to the absent seats. Such records would grow without a bound. |
| A stolen credential; a direct request; a flood; a client's checkpoint; the group key; a repair beside 3 failures; a corrupt member's view of creations | They break no promise, and are in the threat model. The checkpoint and the group key need 4 stolen members, and the repair is a fourth failure. |
| The 128 bits of a key ID; the random generator; intervals below 10 s | Assumptions, in the sections that they qualify. |
| A creation without its owners' signatures | A property of the API, which `api.md` states. |

A kill between the removal of a node's files and their rescue copy is a lost disk, and P5 covers up to 3. Unlinked files end with the process, so only a standing copy would help, and a removal can take that too.
A moved or defragmented keystore, later swap and an old rescue directory are devices that keep erased shares: a process cannot find blocks that it no longer owns.
