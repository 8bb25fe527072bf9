# One flipped bit discarded both log files

A model tester found this on real processes. After one bit of a row's key was flipped in `log.db`, the node moved both files aside. Beside 3 lost disks, no remedy made the keys sign.
The tester also showed that a running node never read the copy, and that a restoration filled the disk if it lacked the space of a third file.

**Cause.** bbolt misses a row with a damaged key without an error. The caller reported invalid content, which named no file, and so condemned both.

**Fix.**

- Closing the store moves nothing. The reopening verifies each file, as at a start, and restores the one that fails.
  Both are moved only if the same error occurs twice in a row although both pass, so that it is in their common content.
- A row is absent only if both files lack it. That also covers rows whose absence is no error, such as certificates.
- A goroutine verifies both files once per minute, in up to 60 key ranges, and compares their checksum totals. It only fails the store; the reopening decides.
- If the copy gets ENOSPC and its source matches the keystore, the corrupt file is truncated. Unlinking is not enough, because the node holds a descriptor of it.
- Found while writing the scrub: if the newest meta page of an open file is damaged, bbolt reads the previous commit without an error. Each transaction now checks its ID.
  A wrong guess was that the next commit would make that loss permanent: in the test it failed already before the fix.
- The opening compares the totals of two files with one version, so that it resolves every difference that the scrub reports.

**Options for the scrub.** Verifying a whole file in one read transaction blocks a commit that enlarges the memory map, for up to a gigabyte of reads.
Cursors would read through the map, where a page fault blocks one of the node's 2 processors. So it uses the verifier of the start, with `pread`, on one range at a time.

**Cost.** A node reads its retained log twice per minute, and its next commits read their pages from the device again. An absent row costs a second lookup. Damage in the copy stops the node for one reopening, about 3 s.

**Tests.** `TestInvalidContentDiscardsOnlyTheDamagedLog`, `TestScrubFindsDamageInEitherFile`, `TestMirrorReportsAnEntryThatOnlyTheFirstFileMisses`,
`TestMirrorReadsNoEarlierCommitAfterDamageToTheNewestMetaPage`, `TestDamagedLogIsRestoredOnAFullVolume`.
