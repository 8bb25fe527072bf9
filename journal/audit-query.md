# Querying the audit logs

An auditor asks "who signed with this key last March?". The lines lacked the signer, and a signature was 4 lines on 4 machines.

| decision | reason |
| --- | --- |
| The query reads copied files, and no node serves them. | A node keeps minutes of sign lines under load, and an auditor should need no credential of the cluster. |
| It merges by time and joins within a window, without an index. | Memory does not grow with the number of signatures. Clocks that differ by more than the window give one signature two objects. |
| Changes are compared with all earlier ones, by a hash of 16 bytes. | A member that was down records them days later. A mark of the highest `log_index` would drop changes, because a recovery order can lower it. Memory grows by about 40 bytes per change of the selected keys. |
| Unknown fields pass through. | A new field needs no change of the query. |
| A signer records the owner and the session key only after it has verified them. | A denied request could otherwise name anyone. |
| A node verifies each approval again before it records the name. | A document is valid with a quorum, so anyone can add a forged approval to it. |
| The format version stays 2. | The fields are additions. |

`scripts/benchmark/audit-query.sh` read 10 million generated lines of 7 nodes in 18.2 s and 101 MB, on 4 cores, with 46 s of CPU. Each series is decoded by one goroutine, so one node's files alone are slower.

Each line of a change has the number of groups, so that a query without a key can report a group whose files are all missing. The groups that it has read would show only lower numbers.
