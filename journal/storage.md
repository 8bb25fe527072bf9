# Storage and erasure

## Problem

Once a node acknowledges an epoch, its disk must hold no earlier share, whatever crashed and when.
It must also never lose the share that it acknowledged. Deleting a file or a database row erases
nothing: on an ext4 image, the previous shard file was still in a free block at the acknowledgement.

Times are from ext4 on a virtual disk of a shared AMD EPYC host (Go 1.26.8, Linux 7.3). Sync counts
are from `strace -c` over 1,000 operations.

## Where the shares go

| option | verdict |
| --- | --- |
| Shares in the database | Rejected unbuilt. B-trees with copy-on-write pages and LSM trees both keep old values. |
| Shard files overwritten in place | Rejected unbuilt. It puts the in-place requirement, and the ban on backups, on the whole data directory, and no TPM can hold 33 kB per shard. |
| **A sealed file per shard, its key overwritten in place** | Chosen. Only 32 bytes per shard need real erasure. A save costs 2 `fdatasync` and 2 `fsync`, 1.3 to 1.4 ms. |

The syncs for the new key and the new file could run concurrently. A group of 90 shards saves each
twice per 4-hour refresh, and a catch-up of 42 epochs spends about 5 s in saves, so they stay serial.

## Keystore layout

An early draft packed the sealing keys and the counter into one block. The counter is written after
every log commit on all members at once, so one power cut could tear the keys of 4 members. Now
every slot has its own 4 KiB block, and a counter update is one write and one `fdatasync` (0.16 ms).

Preallocating 4,096 shards takes 32 MiB per node, 9 GB for a local cluster of 280. The file grows on
demand instead. Erasure always targets an allocated block, so it works on a full disk.

## Recovery after a failed fsync

The first plan was that start-up syncs before it serves. That is not enough: Linux marks the pages of
a failed writeback clean. On ext4 over a loop device with one unwritable block, the page cache showed
4 keystore slots while the device had 3, and the next `fdatasync` succeeded. A node could see a new
member key that is only cached, erase the old one, and lose both at the next power cut.

| option | verdict |
| --- | --- |
| Rewrite every slot at start-up | A power cut during start-up could tear the only copy of every key. |
| Save interrupted shards again | Needs free space, and a full disk is the likeliest cause of the failure. |
| `O_DIRECT` | Not built. Needs aligned buffers, and would not cover bbolt. |
| **Sync, `POSIX_FADV_DONTNEED`, then read** | Chosen: recovery decides from what the device holds. One function serves all three file types. The call is advisory, so a test checks it on the real kernel. |

Recovery erases a key only after a file has opened with the other key and is synced. If no file
opens, both keys stay, because an empty directory may be a volume that failed to mount.

## ext4 with data=journal

ext4 is not copy-on-write, but with `data=journal` the image search recovered all 3 epochs from keys
in the journal. With `ordered` and `writeback` it found only the current one. The keystore therefore
reads the mount options as well as the file system type.

## Why bbolt

The log store holds public data, has one writer, commits rarely and is off the signing path. bbolt is
pure Go, one file, has no background compaction, and gives atomic commits of log and state together.
An LSM store or a write-ahead log would need 1 sync per commit instead of 2, saving about 0.15 ms. The
first adds compaction and caches to each of 280 processes; the second needs another store for the
state and recovery between the two. Neither was measured.

3,000 commits, each with one entry of 8 to 40 kB and a small state value, with a range delete every
50. The second case starts with a backlog of 100 MB, as after a member's long absence:

| freelist | written per commit | the same after the backlog | file size at 1,000, 2,000 and 3,000 commits |
| --- | --- | --- | --- |
| stored (bbolt's default) | 103 kB | 295 kB | 3,207 kB each |
| **rebuilt at open, array** | 99 kB | 99 kB | 3,203 kB each |
| rebuilt at open, hash map | 99 kB | 99 kB | 3,244 kB each |

The medians (0.5 to 1.3 ms) were dominated by other load on the disk and do not rank the options.
`NoFreelistSync` saves bytes, not syncs as its name suggests. Write amplification is about 4, because
a leaf holds several entries and is rewritten whole. `NoGrowSync` stays off: bbolt documents it as
unsafe on ext4, and a file in steady state does not grow.

bbolt has no checksums on data pages and trusts page numbers. The first idea was `recover` around
`Open` and `Tx.Check`, but both traverse the memory map in their own goroutines, where a fault ends
the process. So `kv/verify.go` checks the tree with ordinary reads before bbolt opens it (0.12 to
0.23 s for 100 MB). Per-value checksums miss a lost entry; their sum, kept in the bucket header that
every commit rewrites anyway, detects it with no further write.

## What the tests found

- Saving was explored in 1,072 single-fault runs and recovery in 3,180 double-fault runs, with no
  loss and no earlier share.
- 11 defects were planted one at a time: each missing sync, no cache eviction, no erasure during
  recovery, no zeroing of a torn slot, overwriting the newest slot, and others. The in-memory fault
  tests caught all 11.
- Fuzzing found that a slot with sequence 2^64-1 made the next update look older, so the update was
  lost at restart. Sequences are now compared modulo 2^64.

In memory, a counter update takes 2 to 4 µs, a 24 kB log commit 21 to 24 µs and a save of 1,024 keys
83 to 92 µs. The in-memory store keeps Go values rather than running bbolt, so the simulator does not
exercise bbolt's own crash recovery; a separate test tears the pages of a real commit.

## How erasure is tested

`go test ./internal/storage/...` injects a power loss with torn blocks, a process kill, `EIO` and
`ENOSPC` at every operation, also during recovery. After each, it decrypts every byte ever written
with every key still stored and expects exactly one epoch.

As root, with `mkfs.ext4` installed, it also loop-mounts an ext4 image, copies the device after each
step of a save, recovers each copy and searches the raw image, including free blocks and the journal.
A deleted plaintext share, a deleted keystore copy and `data=journal` each make that search find an
old share. The same search runs on XFS, Btrfs, an overlay and each journal mode of ext4, and must find an old
share exactly where the keystore is refused. Without root these tests are skipped.

## Cost

On ext4, on a virtual disk of a shared 32-core AMD EPYC host; the range of 3 runs of
`go test -p 1 -run '^$' -bench . -count 3 ./internal/storage/...`:

| operation | syncs | mean time |
| --- | --- | --- |
| Counter update | 1 | 0.16 to 0.17 ms |
| Log commit of 8 to 40 kB | 2, and 1 per MiB of file growth | 0.51 to 0.55 ms |
| Save of a shard of 1,024 keys | 4 | 1.3 to 1.4 ms |
| Open and load 90 shards (4,096 shards), shard files cached | | 10 to 11 ms (0.34 to 0.43 s) |
| Open a log store of 100 MB | | 0.12 to 0.23 s |

A shard takes 33 kB in the data directory and 8 KiB in the keystore. The log file reuses deleted
pages but never shrinks: it stays at 3.2 MB with up to 100 live entries of 8 to 40 kB.
