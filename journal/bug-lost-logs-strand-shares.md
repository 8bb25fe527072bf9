# Bug 5.1, second part: lost logs leave intact shares unusable (partly fixed)

A model found it by reading, and another showed it on real processes. If 4 members lost `log.db` and the others lacked a refresh, a new shard or their member keys, no order recovered the group.

Each commit now also goes to `shards/log-copy.db`, and either file restores the other. A second model refuted the first design, in which the higher commit count won: counts restart with a rejoin. The keystore's counter now selects the file.

`TestGroupRecoversWithoutAnOrderFromTheLossOfEveryLogFile` fails without the copy, and `kv/mirror_test.go` covers the selection. `lost_logs_leave_intact_shares_unusable.py` passes in its three cases and its control, because it removes only `log.db`.
Scripts that remove `log.db` to provoke a rejoin or an adoption, such as `lost_logs_stop_key_generation.py`, must now remove the copy too.
The simulator has one log per member, and no test cuts power between the two real commits.

The copy doubles the log's space and writes. A commit took 1.5 to 3.3 ms instead of 1.2 to 1.9 ms, in 3 runs each on a busy machine.

## Both files lost

**A lost refresh** is fixed by a log rule of format 4. A member whose file is ahead of the log signs a claim, and 4 matching claims move the shard to that epoch.
Each claimant is corrupt or lacks the log's epoch, so at most 3 honest members held what is given up. An epoch never decreases, because that could revive stolen shares.

A reviewing model refuted the first design. Anyone can compute a fourth checksum from 3, so a corrupt leader could help to repair 3 claimants, and then complete their old claims.
A claim now counts only for one revision of the shard, and its signer starts no repair of the shard in that revision. No test covers that wait.

**A lost shard** blocked its number, because a member with shares refuses to generate it again. The member now archives them first.
Overwriting them would have been simpler, but they may control funds. Using them needs the public keys, chain codes and tweaks, which only the lost logs had.

`TestShardSignsAfterTheLossOfAllLogsWithItsRefresh` and `TestGroupGeneratesKeysAfterTheLossOfAllLogsWithANewShard` failed before. The two `shareclaim_test.go` files and `archive_test.go` cover the rules.
Both scripts pass in their default case, in copies that also remove `log-copy.db`.
The fourth claim costs each member one checksum of the shard's public keys. Archived shares are never refreshed, and no command reads them.

## Beside a dead machine

Another model showed on real processes that the group still stayed down if a fifth machine never returned. The later files vetoed its abandonment, and the runbook said to move them away.
Then the replacement's share check waited for the claims, and the leader proposed nothing before that order.

An epoch that 4 members can claim is no longer a veto, and the leader logs claims before the order. `TestLaterSharesSignAfterTheAbandonmentOfASilentMember` failed without the second change.
The script passes if the files stay, or are put back. The cost is that an operator can now abandon a machine that is only cut off and has later changes. The remedy warns of that, and the test imports its key.

## Lost rotations

The survivors refused a member whose key rotation they had missed. Keys rotate every 12 minutes, so this was the likelier case.

| option | verdict |
| --- | --- |
| Keep the member key that the absent members know. | A later copy of the keystore would obtain their shares, beyond the promised window. |
| A replace order with the machine's present key | Its entry needs 4 keys of the surviving roster, and at most 3 exist. |
| An entry that each member appends on an order, outside Raft | It would bypass the restart check, and drop the survivors' uncertified entries. |
| An order whose keys stand in for those of one roster | Chosen. It changes who speaks for a seat, and not which log counts. |

`node recover-keys` adds that order to the topology. Peers are authorized by its keys, and a certificate is valid wholly under the roster or wholly under one order.
The leader logs the keys before the topology, whose share check may wait for claims. Adoption, restart check and claims then run unchanged. If a later log returns, the order has no effect.

A reviewing model refuted the first design, which named only the rotated seats. A thief of 3 old copies could have passed for the survivors, and been repaired.
The order now names every seat that is not lost or being replaced, with a key that the operator reads on its machine. No status shows that key.
The reviewer also had the order bound to the roster's digest, and earlier orders kept valid for stored certificates, but not for new entries.
In the code it then found that members accepted an unknown order for a later roster, which a corrupt leader could have reached by its own rotation. `TestFollowersStoreNoKeyRecoveryThatTheirTopologyLacks` covers that.

It was a wrong guess to refuse the order while 4 members vote. An uncertified rotation on the survivors ends the named roster, and the members that then vote need a second order. It is refused while 4 are current.
The first version also left a machine refused whose replacement only the lost logs had. The order now carries the serials of confirmed replacements. `TestKeyRecoveryCoversASeatThatOnlyTheLostLogsReplaced` failed before that.

`TestGroupSignsAfterTheLossOfAllLogsWithFourMemberKeys` was an expected failure, and passes with the order. The `keyrecovery_test.go` files and `TestOrdersRecoverTheMemberKeysOfFourLostLogs` are new.
One covers a group whose only log is an old copy. The script's case `rotation` passes in a copy that gives the order, and waits 2 s for the erasure of the former keys.
Without that wait it can pass by a race. That may explain a tester's 2 of 7 runs in which no remedy named `adopt-state`, which survivors offer only to a key that they know. Those runs were not traced.

It costs one more order, and access to each machine. SDKs up to 6f5d503 cannot verify the link, and need a checkpoint. Rotation no longer bounds how old an adopted state can be.
An omitted seat keeps the key of the surviving roster, which may be stolen, so it must be replaced and not readmitted.

## Open

A key whose creation no log has cannot sign, although its shares exist (`TestGroupSignsAfterTheLossOfEveryLog`). That covers a lost shard, and the loss of every log. A second model checked this argument, and nothing was built:

- The private key is the slot's secret plus a tweak, which hashes the creation's name and owner. Shares and key ID do not give it. Derived keys also need the shard's chain seed.
- A customer's records could supply the tweak. But nothing could show the key's present owner and state, so such a recovery could sign for a former owner.

A third model reviewed that again. It shows only that no recovery from today's files keeps every acknowledged change: a history with a later `SetOwner` or `DisableKey` leaves the same shard files and keystores as one without.
An order that rebuilds a log from the customers' records, and gives up the later changes as `adopt-state` does, is possible. It was not built, because it would return a key to its former owner.

### Attempt: the records in the shard files

A model built a prototype of about 450 lines with its tests, and a second model reviewed the design. Before it acknowledged a change, each member wrote the shard's public keys, key records and names into the shard file.
A member without a log rebuilt a state from its own files, and `adopt-state` named that state's hash. `recover-keys` and the share claims then ran unchanged. It ran only in the simulator.

| case after the loss of all 7 logs | result |
| --- | --- |
| `TestGroupSignsAfterTheLossOfEveryLog`, with those two orders | The group signed, refreshed and created keys. |
| A disabled key, and a repeated request ID | Both held. |
| A replay of an earlier `EnableKey` | The disabled key signed. Storing each credential's latest expiry fixed that. |
| All members stop during creations | At least 4 rebuilt the same state in 20 of 20 runs. The reviewer had expected fewer. |
| 3 members missed a `DisableKey`, and a fourth has its earlier data directory | **The disabled key signed.** The earlier file still opens, and no log shows its age. |
| The same, with a new sealing key for each change | The key stayed disabled. But each change then **destroyed the shares** in an earlier copy of the data directory, which today last until the refresh. |
| 3 disks are lost, and one of the other 4 members missed a creation | **Nothing signed.** Only 3 states matched, and nothing proves one member's records to another. |
| The 3 members that missed a change adopt first | The remedy of the other 4 offered that stale state, as an unsigned one. |

The reviewer also found, by reading, that the rebuilt roster revives the checkpoint's old member keys until `recover-keys`.
The prototype did not cover an old surviving log or a lost shard, and added a write with 2 syncs to each acknowledgement. It was not kept, because it could revive a disabled key and still left 4 intact shares unusable.

This does not show that no fix exists. A next design would have 4 members sign each shard's records with every change, and put the recovered member keys into the rebuilt state. That needs new formats of the log and the shard file, and was not built.
