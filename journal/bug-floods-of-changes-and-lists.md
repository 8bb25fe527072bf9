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

**Cost.** One client no longer has more than 256 sign-ups in flight per group. With 768 it had reached 3,387 per second, and with 256 about 2,100. That run was not repeated. The limit also refused bursts, and has [changed since](bug-client-refuses-bursts.md).

## After the fix

Two runs of each, on a host whose other work shared these cores at times. The SDK's group had 2 cores and its client 2; the agent's group had 1, and the agent and its caller 3.
A batch is one call for 256 keys. The last two columns are the worst of both runs.

| request | capacity per s | goodput | refused from 2 s later | `key disable`, s | revocation, s |
| --- | --- | --- | --- | --- | --- |
| SDK, sign-up | 459, 440 | 91%, **73%** | 0, 0 | 1.3 | **2.1** |
| SDK, change | 538, 390 | 129%, 114% | 0, 0 | 1.3 | **2.1** |
| SDK, lookup | 1,157, 915 | 89%, 102% | 0, 0 | 0.6 | 1.1 |
| SDK, list | 2,683, 1,644 | 81%, **18%** | 0, 0 | 0.5 | 0.8 |
| SDK, batch | 9, 9 | 85%, 91% | **2 of 14, twice** | 0.5 | 0.7 |
| agent, sign-up | 195, 285 | 98%, **68%** | 0, 0 | 2.0 | 1.8 |
| agent, change | 285, 250 | 105%, 146% | 0, 0 | 1.7 | 2.0 |
| agent, lookup | 769, 530 | 91%, 100% | 0, 0 | 1.3 | 1.5 |
| agent, list | 1,866, 957 | **19%, 37%** | **92%, 35%** | 1.5 | 0.6 |
| agent, batch | 7, 5 | **73%**, 96% | **9 of 10, 4 of 8** | 0.8 | 1.2 |

Bold figures miss the target of 75%, no refusal and 2 s. A goodput above 100% means that 256 workers had not reached the capacity, so less than 10 times was offered.
The oldest share stayed within the refresh interval of 10 or 20 s; batches ran with the default interval. No run left an unclaimed key.
Two runs counted 4 and 256 keys too few, probably because the script read one node's metric at once. It now waits 2 s, and the 10 later runs were exact.

**What stays open.**

- **The agent's refusals cost too much CPU.** Lists were offered at 9,600 and 18,700 per second, beyond its [known limit](cost-of-a-refusal.md). With only 2 cores for the agent and its caller, which saturated them, sign-ups kept 13%, lookups 35%, and changes 89% without recovering in time.
- **Batches recover late.** Each member admits 3 shards of work, which took these groups 5 to 10 s. A lower limit would refuse sign-ups beside one bulk creation, by reading.
- **One run of lists through the SDK collapsed,** with refusals after 1.4 s and false `no_quorum`. Its client was probably short of CPU time. Nobody has traced it.
- Creations of several batches wait for each other [by design](bug-concurrent-bulk-creations.md), and were not run at 10 times the capacity.
