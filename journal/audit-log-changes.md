# What the operator is told: hung disks and the audit log

## Hung disks

With 3 disks frozen, status said "7 of 7 nodes are current". Peers already saw those nodes as unreachable, because
heartbeats come from the stuck loop. But status takes each node's word for itself, and a node served its last snapshot,
with only an alert added after 10 s.

Letting the peers' view override a node's own would repair `status` and leave `/readyz` and the metrics wrong. Instead the one
reader of the snapshot turns any that is 3 s old into `stalled`, and discards its view of the peers and the leader. The loop
renews it at least every 250 ms, so 3 s is 12 missed periods. A separate write probe was rejected: the log's tick already
writes every 30 s. `TestHungDisksAreReported` freezes three loop volumes with `fsfreeze`.

## Changes in the audit log

| question | options | choice |
| --- | --- | --- |
| Where do changes of keys come from? | The API handler sees a request on few members, and not its fate. The state machine sees each once, on every member. | The effects of an entry. |
| How are orders described? | A case per kind of order misses the next kind. A difference of the JSON forms cannot. | The difference, with nodes by number and credentials by ID. |
| What happens at a restart? | Silent replay loses the changes of the last 250 ms, and those certified but not yet applied. Recording the replay repeats up to 3,000 entries. | A cursor beside the file: the last log index and the last topology. It also shows an order that arrived by file while the node was stopped. |
| What if signing floods the queue? | One queue drops changes with the sign records. | A queue for each. |

A change can still be lost on one member: if the process dies within 250 ms of applying it and has saved a snapshot
in between, or if power fails and the cursor reaches the disk before the line. The other members have it.
That was wrong for a [power cut of all members](bug-power-cut-loses-audit-lines.md).

## A removed file

The rotation library kept its descriptor, so records went to an unlinked file and counted as written. Comparing inodes
before each write needs a descriptor that the library hides. Closing the file after each write costs 4 opens a second, and
handles removal, renaming and truncation alike. `SIGHUP` then has only to flush and to say so.
