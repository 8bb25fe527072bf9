# Floods of sign-ups, changes and lists collapsed

A model found it with `scripts/benchmark/surge.sh`, which offers one group 10 times its capacity for 8 s, and then half of it.

**How it showed.** Through the Go SDK, with 7 nodes on 2 cores, one run each:

| request | capacity per s | goodput | 2 s later | another credential's `key disable` |
| --- | --- | --- | --- | --- |
| sign-up | 379 | 23% | 93% refused | up to 7.2 s |
| change | 548 | 14% | a median of 35 s | failed |
| list | 2,958 | 6% | `no_quorum` after 20 s | up to 1.1 s; a revocation took 8.4 s |
| lookup | 1,651 | 84% | normal | 0.3 s |

**Cause.** Only lookups had a queue in the client. Every other request was sent, and a change was repeated for 35 s.

**Fix.** That queue now serves each operation and group (`client/requestqueue.go`): 256 run, fewer while they are late, and a lasting excess gets `overloaded` at once.
A change counts as late from 1.65 s, not 0.8 s, because an idle group can need 1 s across regions or beside a lagging member. Its `no_quorum` reduces no credits, since another group may be the cause.
`GetKey`, `RefreshKey` and creations of several keys have no such queue. Test: `TestClientRefusesTheExcessOfAFloodOfAnyRequest`.

**Cost.** One client no longer has more than 256 sign-ups in flight per group. With 768 it had reached 3,387 per second, and with 256 about 2,100. That run was not repeated.
