# Four states that a node did not notice

Models that tested earlier fixes reported them as leads. Each test below failed without its fix.

| fault | cause | fix | test |
| --- | --- | --- | --- |
| A restarted member with a truncated log was `current`. | Only a heartbeat made a peer a source, and a restart forgets them. | An unheard peer counts, unless the log shows that it lacks the entries. | `TestRestartedMemberWithATruncatedLogIsNotCurrent` |
| A forced replacement whose machine never started stopped compaction without an alert. | A vacant seat is neither absent nor repairing. | It raises `repair_stalled` while its records are kept. | `TestForcedReplacementWhoseMachineNeverStartsRaisesAnAlert` |
| A `rejoining` node ignored a data directory that was put back. | It compared its log file with the path only after a write or in the scrub, and ran neither. | It compares them with each query. | `TestRejoiningNodeOpensItsDataDirectoryWhenThatIsPutBack` |
| A node ran with another node's keystore. | A keystore named no node. | A node writes its identity there, and exits for another's. | `TestNodeExitsWithTheKeystoreOfAnother` |

A node writes its identity at a start or a stop, and only if its log has that member key in its seat. Writing it at the first start was rejected, because one wrong configuration would then lock the owner out.
So a keystore of an earlier release is unprotected until its first start, and that of a replacement until its first stop or restart.

If the entries are lost for good and a peer is down, a restarted member is `catching_up` for 30 s, and then raises `retained_log_incomplete`.
