# Operator orders

## Problem

At 51e2c67 `credential revoke` succeeded with 1 of 7 nodes reached, and a node answered before its write. A node kept
the highest version that it had seen, so a restored operator directory that signed twice while offline undid an
acknowledged revocation. `node init --replace` erased shares before any check.

## Acknowledgement

| option | result |
| --- | --- |
| 4 members of each group have stored it | Enough for signing, because any 4 signers include one. From reading: a leader that lacks the order can still have a revoked credential's change in flight. |
| 4 proven members have applied it from the log | **Chosen.** It orders the revocation against key changes, and it proves that a replacement has been applied. It needs a working log, which 4 proven members provide. |

A receipt carries a digest, so two documents with one version are never taken for each other.

## Two operator directories

| option | result |
| --- | --- |
| Read from a quorum before signing | Forbids orders while the nodes are down, and two concurrent operators need promises as in Paxos. |
| Merge field by field | Needs a stamp per field and a rule for each conflict. |
| Each document names its ancestors | **Chosen.** Nodes refuse a document, and the messages of a peer, that do not descend from theirs. At most 256 entries of about 45 bytes. |

A first rule discarded a branch when 4 members lacked it. That is wrong: members at the common ancestor can still accept
it afterwards. They must hold a document that conflicts with it. Serials, checkpoints and groups of a discarded branch are
kept, because a group may have applied them. A branch that is more than 256 orders ahead is not detected.

Withdrawal of a replacement keeps its serial. Lowering it would race with the log, and the next order would be ignored.

## Every command

| command | can it destroy a needed share? | withdrawal |
| --- | --- | --- |
| `node init` | No: it never overwrites a keystore. | - |
| `node init --replace` | Did. Now it writes new keys beside the old ones, and refuses a keystore that the node's configuration does not name. | Do not use the request. |
| `node install` | Erases a stopped node only if the manifest records that the group applied its replacement. | - |
| `node replace` | Did with `--force` or with a stale status. Now the leader logs it only while 4 other members hold every shard. | `--withdraw`, until logged |
| `node declare-lost`, then `node replace --force` | Yes: the one deliberate exception, without which a group that has lost a shard could replace nobody. | `--withdraw`, until logged |
| `node declare-lost` | No. | `node readmit` |
| `node readmit` | No. | `node declare-lost` |
| `node declare-intact` | No, but a false declaration can undo a change. | None: the node acts at once. |
| `node set-address` | Put two shares on one host. Refused now, by name only: two names of one machine pass. | The former address. |
| `node drain`, `fleet wait`, `credential list` | Read only. | - |
| `fleet init` | Never overwrites a directory. One host in two zones was a warning, and is refused now. | - |
| `fleet add-groups` | Only plans. | Plan again. |
| `fleet enroll` | No. | **None.** A group may hold keys as soon as it runs. One that never runs makes each later order exit non-zero, although the order takes effect elsewhere. |
| `fleet configure` | No: expiry leaves 4 members. | The former value, and `node readmit`. |
| `fleet renew` | No. Expired certificates are replaced through files. | Renew again. |
| `fleet checkpoint` | Deletes roster links only, up to a roster that was verified. | None needed. |
| `credential add`, `credential revoke` | No. | Each other. An old directory does not restore a revoked key by accident. |
| `cluster up`, `down`, `start-node`, `stop-node` | No: a cluster cannot shrink. | - |
