# A compaction kept the deleted log resident

A model tester saw the peak resident size rise from at most 671 MiB to between 1,303 and 2,215 MiB, when a group of 1.6 million keys compacted 961 MiB after a long absence.

**Cause.** A range deletion reads each value's checksum through the memory map, and did not count those reads towards the release of the pages.

**Fix.** It counts them. bbolt reads the pages again during the commit, so one deletion of 96 MiB still left 97 MiB resident. A member deletes at most 1,024 entries per commit, which bounds that part.

**Test.** `TestRangeDeletionsLeaveOnlyAPartOfTheFileResident` failed before. The run with 1.6 million keys was not repeated.
