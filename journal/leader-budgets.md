# What a corrupt leader may consume

## Decoding

An entry of 8,000 empty commands took 357 times its size to decode, and nothing limited the rate. A budget of bytes would have to be so small that it delays an honest leader.
The cost follows the number of values, so `codec.CountValues` counts the CBOR heads without decoding, and the separators of JSON stand for a topology's values.
Each peer has 500,000 values per second for appends and restart answers. Ten costly appends took 107 times their size before, and now less than 40.

## Disk space

A leader could append entries without effect until the others' disks were full, and they stopped signing.

| option | verdict |
| --- | --- |
| Refuse entries without effect | Valid records and rejections fill a disk too. |
| Bound the retained log | An expired member's updates must stay, for any time. |
| A fixed reserve of free space | A second model noted that `log.db` never shrinks, so the reserve would outlast the compaction. It would also stop a small log on a shared disk. |
| A reserve of the retained log's size, up to 256 MiB | **Chosen.** It ends with the compaction. |

Within the reserve a member takes its own topology once, 4 small entries per tick period, and 100 bytes per second of others, from each peer.
Taking only orders was the first design. But a compaction needs ticks, and a new leader can inherit an entry that it must replicate before any order.
At the default tick period, one corrupt leader needs about 4 days for the reserve, by calculation, and an alert fires meanwhile.

The leader restricts itself only if fewer than 4 live members have space, so one full disk stops no change.
A member still fetches certified pages. Refusing them would keep it from the order, and it could not sign after the next refresh anyway.
