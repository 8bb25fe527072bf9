# Placement of created keys

## Problem

At 51e2c67 each SDK derived a creation's group from `hash(request ID) mod number of groups`, and each group
remembered only its own requests. After `fleet add-groups`, 96 of 170 repeated IDs gave another key. Batches
were named `ID#1` and so on, so `CreateKeys(1025, "a")` and `CreateKey("a#1")` shared a key. A client with an old
profile never filled a new group, and a JSON client without `group` filled group 0.

An ID must name the same keys for good, whatever a client believes, with up to 3 corrupt members per group.

## Options

Only the chosen one was built. The others were rejected by reasoning, and their costs are counts, not measurements.

| option | outcome |
| --- | --- |
| Consistent hashing in the SDKs | Still moves the IDs whose share goes to a new group. Rejected. |
| Hash with a fence per topology: an old group refuses IDs that now hash elsewhere | One more lookup for each enrollment, for ever. The new group cannot see in its log that the old one was asked. A group without spare keys needs a second mechanism. Rejected. |
| One directory group for the fleet | Simplest, but every creation depends on one group. Rejected. |
| Home group, whose certificate the next group verifies in its log | No corrupt member could waste keys. But every log would have to track the rosters of all other groups: 42 links a day for each. Rejected. |
| Home group, with the SDK following the route | The route and the lookup of released IDs would exist in Go, in TypeScript and in the server for JSON. Rejected. |
| **Home group, with write-once steps that nodes follow** | Chosen. |

The groups of the first enrollment are the homes. The topology marks each group with its `generation`, so their
number is fixed. A step is a register that the log writes once: the keys, or the next group. The policy (even
shares, skip a group that is full or down) is only a proposal by a node, outside the state machine, so it can
change in any release and use health data that members disagree on.

The log of a later step cannot verify the earlier ones. So a member attests keys only after it has followed the route
from the home, with 4 attestations for each step of another group. Keys that a corrupt member has a group assign off the
route are never returned. To bound that waste, a group stores a batch's keys under a key without the step.

| creation | API calls without hedges | log entries |
| --- | --- | --- |
| SDK, keys stay at the home (the usual single key, and every batch without a request ID) | 4, as before | 1 |
| SDK, keys in another group | 1 + 4 + 4 + 16 | 2 |
| JSON, through a node of another group | 1 + 4 for each step | 1 or 2 |

The price: a caller's ID needs its home group even if it names another `group`. A fleet that starts with one group
keeps every such ID's first step in that group. An ID that the SDK generates is never repeated, so it carries its own
`home_group` and avoids both costs.

Labels use the same registers: the home and the placement key come from scheme and label instead of credential and request ID.
A lookup is a creation that the log rejects where it would have created. A read of its own would save a log entry per miss,
but would need a second route, a second attested "no", and both in each SDK.

A group that did not report its capacity within 500 ms first counted as down. Under the race detector on a busy machine, one of 3 healthy
groups then got no key of a bulk creation. Only a group that was down before now gets that short timeout.

## Request IDs of the release

Any group may hold such an ID, since the caller could name one. Asking all groups for each new ID would cost 640 calls
on 40 groups (4 members each ask 4 of every group), and would need every quorum. But a group's list is final from its first
entry of format 2. Each member of a home group therefore fetches its part of every list once after it starts. The lists
are only in memory: a member that starts while another released group has no quorum serves no caller's ID until that
group returns. [They are stored now](bug-format-1-request-ids.md), and the first case below is detected.

The release did not record a call's total count. The batch size is read from batch 0, and the last batch must match.
Cases that cannot be told apart get `conflict`; `docs/api.md` lists them. Two cannot be detected:

- A repetition with a smaller count that ends on a batch boundary gets the first keys of the earlier call. It looks like a released client's repetition.
- If batch 0 of a call never got keys, the ID counts as new, although later batches may exist.

The homes of an upgraded fleet are the groups without a generation. All nodes must know all of them at the upgrade, hence
`fleet push` in the changelog. Nothing enforces that step.

By hand, with the release's binary: 14 nodes, 20 single IDs, 2,049 keys under one ID and 100 in a named group; then the
upgrade and a third group. The new client got the same keys for all. The released client did too, apart from `conflict` for
the 2,049, whose batch size it now computes differently. Each client also got the other's 20 new IDs.

## Bulk creation

150,000 Ed25519 keys on 28 nodes with 1 spare shard, alternately, on 32 shared cores at a load average of 95 to 122:

| | seconds | CPU seconds of the nodes |
| --- | --- | --- |
| 51e2c67 | 15.3, 13.6, 11.0 | 93, 93, 87 |
| now, without a request ID | 12.8, 12.4, 11.3 | 91, 94, 88 |
| now, with one | 16.0, 10.8, 8.8 | 105, 92, 96 |

One run with a request ID on 140 nodes made 400,000 keys in 13.1 s at 0.50 ms of CPU each, with 19,456 to 21,120 per group.
3 million keys on 40 groups were not repeated.

## Overload

A member queued up to 4,096 creations. Once their wait passed the SDK's quorum timeout, clients gave up with `no_quorum`,
and the log then assigned keys to generated IDs that nobody could repeat. Their hedges starved the heartbeats.

Now a member refuses a new creation while 256 wait, or 16 and one of them for over 200 ms. It never refuses a copy of one that
is pending or decided. The SDK gives up at once only if no member can have admitted its request, and otherwise waits for the
keys. A fixed small limit was rejected because it would refuse a burst on an idle group. The SDK no longer retries
`no_capacity` before its first success: the leader already waits for key generation while that is possible.

A count does not bound the wait. Under the race detector on 8 cores, a group admitted 103 creations of a whole shard each, and
54 of them took keys although their clients got `overloaded`. The cause was inferred from the code and from a passing run of 32 s:
key generation outlasted the members' 30 s, and the next member refused the retry. Now a member also refuses a creation while
those that wait need 3 shards beyond the spare keys, so a group owes about 21 shards. The SDKs count every failure but a refusal as a
possible admission, and report `unavailable` if such a change times out.

`bench --create-rate 1000` for 10 s, one group on 2 CPUs of a busy machine, three runs each. Times are p50 / p99 in ms.

| | acknowledged | keys used | refusals | further log lines on the leader | time to the key |
| --- | --- | --- | --- | --- | --- |
| 51e2c67 | 4,619 | 8,099 | `no_quorum`, 8,125 / 10,826 | 8 | 1,033 / 11,465 |
| | 10,000 | 10,000 | none | 0 | 3,304 / 8,964 |
| | 5,384 | 9,028 | `no_quorum`, 9,699 / 11,947 | 8 | 1,284 / 10,287 |
| now | 5,009 | 5,009 | `overloaded`, 31 / 280 | 0 | 334 / 928 |
| | 5,499 | 5,499 | `overloaded`, 29 / 235 | 0 | 306 / 729 |
| | 4,971 | 4,971 | `overloaded`, 31 / 194 | 0 | 345 / 676 |

The release's second run served every request, but with a backlog that it worked off after the load had ended.
A lower limit of 64 instead of 16 served no more (5,994 against 5,949) at twice the latency (662 against 304 ms).
On 26 CPUs the group served all 10,000, at 25 / 104 ms.

With a member down and 1,023 spare keys, one run each: the release answered 8,957 requests with `no_quorum` and 20 with
`no_capacity` after 20 s. Now 4,460 got `no_capacity` at 431 / 1,522 ms, and 4,517 `overloaded` at 39 / 465 ms.

### One backlog

The three limits (256 creations, 16 once one is delayed, 3 shards) are now weights in one sum with the limit 256: a creation counts 1, or 16 once it has
waited 200 ms, and each shard beyond the spare keys counts 86. Each extreme admits what it did before, and a mixture is now limited by its total.
Two purer measures were rejected on paper. The sum of the waiting times is 0 for a burst of any size, and an expected wait needs an estimate of the group's rate.

One group on 2 CPUs of a busy machine, at 723afb7 with either rule: `key create --count 30000` took 7.2, 7.0, 6.9, 6.8 and 6.8 s with the three limits, and
7.8, 7.8, 6.0, 5.8 and 6.3 s with the backlog, in alternating runs. Shortly before that commit, three runs of `bench --create-rate 3000` for 8 s with the backlog used 2,384, 3,036 and 2,607 keys,
equal to the acknowledged ones. Every refusal was `overloaded`, and node 0 saw no election. That overload was not run with the three limits on the same commit.
