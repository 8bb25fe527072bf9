# A restart repeated audit lines

A model found it [in the journal](journal-only-bugs.md). While the cursor could not be written, each start appended all waiting changes again.

**Cause.** Only the cursor said which of the stored changes the files had.

**Fix.** Before its first write, each series looks for the restored lines in the files that were modified since the oldest. It writes the same bytes over those that it finds, syncs, and appends the others.
Merely skipping them could lose lines: after a failed sync and a kill, the page cache shows lines that the disk lacks.

**Cost.** A start with waiting changes reads at least the current file of a series, 16 MiB by default. A change that a crash has kept from the log store is derived again with another time, and still repeats once.

**Tests.** `TestRestartBesideAnUnwritableCursorRepeatsNoChange` failed before. `TestRestartAppendsOnlyTheChangesThatTheFilesLack` covers a rotated file and a partial line. No failing device was used.
