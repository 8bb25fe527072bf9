# Files that go missing under a running node

## Problem

A running node holds the last copy of its shares when its files are removed. It used to write them back to their paths. But a move to another volume gives the same events as a removal,
so 540 lines guessed which had happened, from link counts, `/proc/self/fd` and a record beside the witness. Each [fix](bug-running-node-loses-files.md) left [another case](bug-move-to-another-volume.md). Four were open:

- Seven nodes whose data was renamed, and copied back without shard files, discarded the shares in their memory. Every key was lost.
- The shipped systemd unit made the parent directory read-only, so nothing could be written back after `rm -rf /var/lib/dilmun`.
- After a move, the files that were written back stayed on the old volume, with earlier shares.
- A removal on 4 members stopped signing until their restart.

## Decision

[One rule](../docs/storage.md#missing-files) replaces the guessing: missing files are a write that does not return. The node writes nothing at their paths, and keeps a rescue copy at a path that every start checks.

| option | result |
| --- | --- |
| Write back and resume, or exit so that systemd restarts the node | A refresh on 4 such members outdates moved files. Discarding the old volumes then loses the keys, as an earlier version showed. |
| Resume on the rescue copy | The same loss if the copy is on the old volume, or the node moves to another machine. |
| Stop signing until the files return | Safe, but a removal on 4 members stops the group. |
| **Suspend the member, and sign from memory** | Chosen. With up to 3 suspended, each set of signers has a member that applied any later change. With 4, the log cannot advance. |
| Always keep the copy | No protocol, but moving one node's whole directory would leave its shares on the old volume. |
| No copy at all beside 4 holders | A removed keystore would need `node replace`. So the member key stays. |
| Write the copy only after the proof has failed | A kill in those seconds loses the shares. So the node writes first, and erases when the proof arrives. |

A heartbeat is no proof, because its sender may have lost its files in the same instant. A peer answers only after a read that began after the query.
Each prover therefore loses its own files later than the asker, and only the first 3 members give theirs up.

The default directory comes from systemd's `StateDirectory=`. A fixed path would not be writable under the former unit or in a container, and `/var/tmp` is private to the unit and is cleaned.

## Review

A second model reviewed the design, and accepted signing from memory on two conditions: it ends at `max_absence`, and at a later topology, which may revoke a credential. It also required these:

- A copy that has only the member key, or that a crash has half erased, must not replace an intact keystore. The erasure now renames the file first.
- Every way of resuming erases the copy first, and every start checks the directory.
- No proof covers an archive or a shard that is ahead of the log. The query now names each epoch, and a node with an archive asks for none.

It suggested clearing the witness after a restoration. That was not done: after a removal on 4 members beside 3 that are down, the group would wait for an order.

## A full rescue volume

A second model removed the files of 7 nodes whose rescue volume was full. The remedy still advised a restart, and the stop logged its failed write and exited, so every key was lost.
The remedy now warns, and the stop repeats the write until it succeeds or 4 peers give the proof. Writing to the old paths as a last resort would bring back the earlier shares on an old volume.

## Cost

- A node whose keystore is missing waits for its restart even beside 4 healthy peers. It used to continue, which is what left earlier shares on the old volume.
- With 4 suspended members, changes and refresh wait for the files or a restart.
- A restart with the old paths after a renaming restores the files there, and outdates the renamed ones. It used to find an empty directory.
- While one node waits, its peers read all their shards every 3 s, or every 10 ms per shard if that is longer.
- A stop with missing files waits up to 3 s for the proof.

`storage/nodestore` has the fault sequences of the former tests, and `test/missingfiles_test.go` the rule on real processes.
