# A node missed a replaced certificate

A model found this by reading the code. The node compared only the size and the modification time of its certificate, key and topology files.
A renewed certificate has the same size, and tools that preserve or fix timestamps keep the time.

**Fix.** It compares a SHA-256 hash of the content, which costs one read of these cached files per second. The inode's change time would be cheaper, but misses two writes within one clock tick.

**Test.** `TestWatcherNoticesAFileWithTheSameSizeAndModificationTime`.
