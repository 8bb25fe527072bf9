# Bug 1.12: a corrupt member blocks a catch-up or a rejoin

A model found three faults on real processes, and two more by reading. They are partly fixed.

| fault | cause | fix |
| --- | --- | --- |
| One commit of 9 MiB blocked every catch-up. | A page ends at a certificate, and nothing bounded the entries between two. | Voters stop at each 32nd entry and each entry above 64 KiB. A page ends earlier rather than exceed a message, and a member refuses a page that it could not pass on. |
| A snapshot that arrived byte by byte stalled a rejoin. | Any length counted as progress, and the first source was kept. | Chunks must be whole, and equal sources alternate. |
| A rejoined member held invalid certificates, or lacked some. | Those of the retained log were stored unverified. | It takes those of roster changes from its verified links, verifies the last one of each page, and drops the rest. |
| A false `Page.Start.Term` made honest pages fail. | No hash covers it. | Comparisons ignore it. |
| A corrupt leader fills the others' disks. | Nothing bounds the sum of its entries. | **Open.** |

An attempt also starts again when the member adopts a later checkpoint, whose earlier links the peers have deleted. That has no test of its own.

**Cost.** One more round of votes for each 32 entries of one commit; an honest leader commits one at a time. One certificate is verified per page of the retained log.

**Test.** The first three tests in `grouplog/page_test.go` failed with each of the five checks disabled in turn. `oversized_page_blocks_catch_up.py`,
`slow_snapshot_blocks_rejoin.py` and their controls pass, once each. Only the script covers whole chunks.

**Open.**
- Certificates from before the roster checkpoint stay unverified, because no member keeps those rosters. A member that has been absent since then needs another peer
  (`TestRebuiltLogServesACatchUpFromBeforeTheCheckpoint`). Two models checked three designs, and built none.
  Verifying the links backwards is unsound, because a replacement does not authenticate the key that it ends. The state's retired keys do, but a replacement, `max_absence` or the list's limit removes them.
  Verifying forwards needs the previous checkpoint in the state, 840 more links a day, and another phase of the download. It must also fall back to unverified pages if no source has the links, or bug 1.1 returns.
- The full disks (`TestLeaderCannotFillALogWithEntriesWithoutEffect`, `padding_entries_stop_signing.py`). Refusing malformed entries would only change the padding, because valid ticks also have no bound.
  A reserve of free space would halt the log and keep signing, but must count bbolt's free pages and still admit the replace order.
  A reviewing model refuted two designs. With a bound on the uncertified entries, a corrupt leader fills it, and the next leader's first entry is refused for good.
  A model then tried a bound of 4 MiB that exempts that empty entry. The test's follower kept 5 of 20 MiB, which meets the test's limit.
  But if the leader sent the padding to all followers and committed it, they certified it and kept all 20 MiB, so the bound was not kept.
  A rate limit on a nearly full disk would stop refresh in ordinary use, after a long absence of one member.
