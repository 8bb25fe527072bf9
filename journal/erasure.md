# Erasing deleted keys, overwritten blocks and copies in memory

## Deleted keys

At 51e2c67 a deleted key's shares were refreshed with the rest of the shard for good.

| option | result |
| --- | --- |
| Zero the share when the deletion completes | Two share vectors for one epoch, and repair would fail between members that have and have not done so. |
| Give the slot weight 0 | Checksums verify, but say nothing about whether the share is gone. |
| Make the slot the zero polynomial from the next epoch on | Chosen. The key leaves the key checksum, so a member that keeps its share has a wrong checksum. |

The state stores the first erased epoch of each slot, because a member that catches up verifies intermediate epochs. The
keys are subtracted from the stored checksum: recomputing it takes tens of microseconds for each of 1,024 keys, per shard,
inside a tick. Every tick of format 2 looks for deleted keys without an erasure, which also covers those of format 1.

## File systems

The release read `/proc/self/mountinfo` and had a list of refused types. The mount table omits an option that is the
superblock's default, and no list covers overlays. The check now accepts a list, and looks at the open file before each
write of a key. Epochs that a search of the raw image decrypts after three saves:

| volume | earlier epochs | accepted |
| --- | --- | --- |
| ext4 `data=ordered` or `data=writeback`, ext3, XFS | none | yes |
| ext4 with `fast_commit` and `inline_data` (the keystore has at least 24 KiB and is never inline) | none | yes |
| ext4 `data=journal`, by mount option or by `tune2fs -o journal_data` | found | no |
| Btrfs; an overlay whose lower layer has the keystore | found | no |
| XFS while a reflinked copy exists | not searched; none after the copy is deleted | no |
| `chattr +j`, set or inherited | not run: the test machine lacked `CAP_SYS_RESOURCE`, and the tests skip | no |

## Memory

A test searches the writable memory of real nodes for both halves of each earlier secret, in four byte orders. Without
`runtime/secret`, 15 s after a refresh, the leader held 25 matches of the seeds' AES keys, 16 of its offered key and 3 of
a sealing key. With it, all 7 nodes hold none.

`secret.Do` erases heap objects only when the collector frees them, which on an idle node takes up to 2 minutes. So
`erase.Call` schedules one collection within a second: about two per refresh. Wrapping the whole control loop was rejected,
because the stack is erased only on return and every allocation would pay.

`BenchmarkRefreshExchange` (7 members, 1,024 keys), alternately on a busy machine: 20.3, 24.7 and 22.5 ms without, and 26.7,
34.0 and 28.4 ms with it. That is about 1 ms per member and refresh. The forced collections of a full node were not measured.

## Signing

At first signing did not run under `erase.Call`. With 20 Ed25519 signatures before the refresh, an earlier share remained in 2 of 37
runs, and without signatures in 0 of 30. The ring returned the share by value. Later calls usually overwrite a stack, which
made the fault rare after a refresh. Right after signing it is certain: a node held 16 matches of the used share, and 2 of an unused one.

| option | result |
| --- | --- |
| Fill a share that the caller owns, and zero it afterwards | Leaves the scalar library's copies on the stack, and each caller can forget it. |
| Erase only around the use of the share | A nonce gives the share together with the partial signature, and a VOLE together with the round messages. |
| Lend the ring's own bytes to a callback, and erase around that, nonce generation and ECDSA's computations (at first every task of the signer; see [ecdsa-tickets.md](ecdsa-tickets.md)) | Chosen. No type outside the ring has a field for a share. |

The callback holds the ring's read lock, so a share that was replaced after the session's checks is not used, and the attempt is retried.
These calls force no collection: the refresh that ends the epoch does. The test searches for shares and their Lagrange multiples, with all three
schemes and both kinds of coordinator. It cannot search for nonces or VOLEs, which it does not know.
