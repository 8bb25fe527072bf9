# A failing fsync deletes the durable audit history

A model tester found it on real processes, with ext4 on a thin-provisioned device whose pool was full. Another model fixed it.

**How it showed.** After 30 s without space, the series `changes` had 0 of 5,000 durable creations, and 22,528 lines for 6,024 changes.

**Cause.** With buffered I/O the write succeeds, and only the sync reports the device's error. Each retry appended the batch again, 4 times per second. Rotation saw full files, and deleted the oldest.

**Fix.**

- A failed write, sync or close is followed by a truncation to the former size. Nothing else is written until that has succeeded. A file that a tool has replaced or shortened meanwhile is left alone.
- A rotation deletes nothing. The first write after it is synced, also one of sign lines, and only then do the oldest files go. Truncation alone would still have let unsynced sign lines replace the whole series `audit`.

**Cost.** One sync per 16 MiB of sign lines, and one `stat` per write. A series can exceed its limit by one write of 256 KiB.

**What remains.** A restart repeats the changes that one series has synced while another or the cursor failed, once per start.

**Tests.** `TestFailingSyncDeletesAndRepeatsNoChange` and `TestSignLinesThatCannotBeSyncedDeleteNoFile` failed before.
