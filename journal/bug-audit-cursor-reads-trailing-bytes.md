# The audit cursor read bytes that it never overwrites

**Found** by the new `FuzzLoadCursor`, in its second minute. It needs a `.last-log-index` that something else has lengthened.

**Cause.** The node overwrites the first 41 bytes of that file, and read all of it. A digit in byte 42 extended the sequence: a stored 1 was read as 14, at every start.
A start skips the stored batches up to that sequence, so after a crash their lines would be missing. That consequence was read from the code, and not run.

**Fix.** `loadCursor` reads only the 41 bytes.

**Test.** The last seed input of `FuzzLoadCursor` failed without the fix.
