# Open: a start maps its whole log

A model calculated it from [the runs at 2.5 million wallets](repair-pipeline.md), and another showed it on a small file.

**How it shows.** Opening a log with 47 MiB of values raised the peak resident size by 65 to 66 MiB, in 5 of 5 runs. So a retained log above about 1.1 GiB takes a start beyond the target of 1,536 MiB.

**Cause.** The store keeps no list of free pages, so bbolt reads the whole tree through its map as it opens the file. The node releases those pages only afterwards.

**Not fixed.** A stored list would change the file's format, and add a write to each commit. Releasing pages during the opening needs the address of a map that bbolt has not yet returned.

**Test.** `TestOpeningMakesOnlyAPartOfTheFileResident` is expected to fail.
