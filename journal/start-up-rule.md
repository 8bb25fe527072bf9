# When a started member may act on its disk

[recovery-orders.md](recovery-orders.md) has since replaced the order as a proof, and the answers of new machines.

## Problem

Release 51e2c67 let a member sign as soon as it had caught up with its reachable peers, and vote once 4 peers that believed
themselves intact had answered. A marker file's inode and change time were meant to reveal a copied keystore. Four faults were reproduced:

| input | result |
| --- | --- |
| 2 restored members beside 3 stale ones | Each answered the other as intact. A second request received the first request's key. |
| 1 restored member beside 3 stale ones | An old epoch, a disabled key, a former owner and a revoked credential all signed. |
| 4 members up and one process restarted; or a restart with 1 down and 2 wiped | No refresh, no `key disable`, no repair. |
| 4 members started once with empty data directories | The empty store advanced the keystore's counter, so the intact directories read as rolled back for good. |

The first two need a stricter rule and the third a weaker one. Nothing on a disk can tell them apart, since a restore copies it.

## Options

| option | verdict |
| --- | --- |
| A better marker | Overwriting the `keystore` file, or restoring blocks, changes no inode. Removed, with `vfs.FileID`. |
| Only peers: `silent + min(3, unproven) <= 3` | Safe. Alone it stops signing at every process restart with 3 members down. |
| A TPM counter | Survives reboots, but is slow, wears out, and is missing or snapshotted in virtual machines. Not built. |
| The kernel keyring | Container runtimes block `keyctl` by default. Not built. |
| A witness on tmpfs, the peers' rule, and an order | Chosen. |

The peers' rule is the same as "4 proven peers, or all 6". Expired, frozen, vacant and lost seats count as silent: the view in
which they are excluded may be the restored one. A new machine that answers counts as wiped even before its order is in the log;
otherwise 4 rebooted members could never enroll 3 replacements.

## What the witness holds

The design had the write counter, with "at or beyond" as the test. That fails for two copies of a directory. The original is at 200. A copy at
100 starts, is proven by its peers, and acknowledges a change at 150. The original is put back, is beyond 150, and lacks the change. So each commit has a random
tag, and the test is equality with the last tag or, for a crash between the two writes, the one before it.

With tags, a mismatch need not void the witness. An unproven copy promises nothing, so the original is still proven when it is put back. The
witness is cleared before the first vote, and before a rejoin command: a proven member would take that entry for a thief's and freeze its seat.

The default is `/dev/shm/dilmun-UID`, not systemd's `RuntimeDirectory`. A node that ran once from a shell would have used another
file, and the first would then prove an outdated copy. The same holds for a second machine, which no local witness can see; [start numbers](start-numbers.md) now cover both.

## Details that the rule alone misses

- **The order names the process's start, not the machine's boot.** It stays in the topology, and would otherwise cover a restore later in that boot.
- **Adopted entries.** A member may have applied and acknowledged an entry whose certificate its peers do not yet have. After a restore it
  adopts that entry uncertified. It therefore votes first, and signs only when the entry is certified or replaced.
- **Shares during catch-up.** Old shares stayed in the key ring while their records were being applied. They now do so only if the member already serves.
- **Answers of unproven peers expire after 1 s.** The bound of 3 is on disks lost at one time, and answers collected over hours could be from 4.
- **The topology.** An answer from a newer topology is dropped until that topology is adopted, so a revocation precedes the proof.
- **`declare-lost` proves nothing.** The lost members may be exactly those that hold the change. It remains as a revocable refusal of one machine.

## A start that invalidates the intact directory

A store that does not match the keystore now changes neither counter, and the mismatch is not written down. It takes the keystore over only
when 4 members have certified its rejoin. If 4 members have only older directories, no rejoin can be certified, so `declare-intact` also resumes a
mismatched log that is whole. That recovers the groups that 51e2c67 left in this state. It cannot help a member whose log is gone, or is older than every peer's retained log.

## The model

`startup/model_test.go` follows one change through stores, restarts, reboots, restores, orders and every partition, with the production predicate
and at most 3 disks restored at a time. It has 42,973 states up to a permutation of seats, and takes 0.15 s. In none do 4 proven members lack an acknowledged change.

All 24 weakenings have a counterexample of 12 to 18 steps: each of the 18 pairs of counts that the rule refuses, a fourth restored disk, trust in a missing or in any
witness, an order that outlives a restore, answers that are not adopted, and acknowledgements by unproven members. The check and the acknowledgement
are single steps in the model; their interleavings are left to the simulator.

## Cost

One `open`, `write` and `close` on tmpfs per log commit, beside three syncs. A group waits for the operator when rebooted and absent members are 4
together and any is absent, as after a power failure of all zones with one machine dead. 51e2c67 signed in that case, and could be wrong.
