# What a node locks in memory

`mlockall` also pinned the memory maps of both log files: 518 MiB for a log of 200 MiB. They hold no secret.

| option | result |
| --- | --- |
| Lock only the buffers with secrets | Go copies values between stacks and the heap, so secrets would reach swap. |
| `mlockall` without `MCL_FUTURE`, repeated | A new heap arena is unlocked until the next call. |
| **Keep `mlockall`, and unlock each map** | Chosen. Every anonymous page stays locked. |

bbolt exports the map's address, but not its length. A longer range could unlock the adjacent heap, so the store unlocks up to the transaction's size, whenever that has changed.
For a log of 16 MiB, the locked part of the map fell from 22 MiB to below 2 (`TestFileIsNotLockedIntoMemoryWithTheHeap`).

Opening a file still locks the pages that bbolt scans, until the first transaction. Under memory pressure the kernel can now evict log pages, and a page fault on a stalled disk can delay a garbage collection.
