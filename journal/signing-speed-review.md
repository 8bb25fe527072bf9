# Review of the reserve, the yields and the cheaper connections

A model that wrote none of them read the changes to the signing plane after b20b8cc8. It found [one bug](bug-nonce-waiters-without-a-request.md), and no way to use a VOLE, ticket or nonce twice or in a later epoch.

- A merged batch has one setup and consecutive indices. Its parts are erased, and it has no spare capacity.
- The pooled send buffers hold only ciphertext, and each has one owner.
- An ended session's hash lasts as long as the session did. A collision drops only the later session.
- Yields happen inside `erase.CallFrequent`. Go 1.27.3 erases the registers when it parks such a goroutine, and the old stack when it moves one. A yield waits for no other goroutine's lock but that of its budget.

## On real processes

The host was saturated, so no latency was judged. `check-history` found no violation in the first, second and last row, and no signature was invalid in any.

| case | result |
| --- | --- |
| 90 ECDSA signatures/s, mostly with 4 members, a refresh every 2.3 s, and pauses, restarts, isolation and returns | 12,930 signatures. Refusals only around the loss of the quorum. The number of descriptors did not grow. |
| 2 members of b20b8cc8 and 2 new ones, whose reserves OT filled to 20,480; then a busy key and 7 refreshes | 45,318 signatures, none refused |
| The SDK and agent of 82e9f125 with new nodes, and the new SDK with its nodes: a first burst, 3 paused members, a returned member that is needed after 0.3 s | None refused |
| 1,000 clients in one process, 3 members paused for 42 s, and a restart of a fourth | None refused |

## Not confirmed

A paused member's kernel accepts connections, so each of its handshakes holds one of the process's 64 slots for 250 ms. From about 770 such links on, healthy members' handshakes queue behind them: for 9 s at 3,000, by calculation.
The members coordinate meanwhile. One client has at most 429 such links with 1,001 nodes and a quorum in each group, so that takes a process with many clients, such as `dilmun bench`.
