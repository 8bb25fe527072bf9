# An outage refused requests that did not need it

Model testers found the first three on 82e9f125, on real processes. The others were [leads](open-leads.md).

## Lookups beside a stopped group

At 15 lookups per second of a key in a stopped group, 147 of 225 lookups of another label of the same home got `overloaded`.
The home's member waited for the key's group, and the client took that delay for congestion of the home.
The home now [refers the client](bug-concurrent-bulk-creations.md) at once, so the lookup waits in the queue of the stopped group. All 225 succeed, in 3 of 3 runs. Nodes of 82e9f125 still wait.
Test: `TestLookupInAnotherGroupDoesNotWaitInTheHome`.

## Signed creations

With one of 2 groups down, half of TypeScript's creations with `newOwnerSigner` failed. The owner signs the request ID, whose hash selected the home.
`BuildStatement` now selects a group with a quorum, and generates the ID `generated:home-N:...`, from which every agent derives the signed `home_group`. TypeScript takes that ID, and still builds the statement itself.
A new response field would have broken callers that copy only the authorization. Drawing IDs until the hash fits would fail whenever the first groups, which are the only homes, are down.
16 of 16 succeed, in 3 of 3 runs. It costs TypeScript one more call to its agent, in a fleet of several groups. Test: `TestSignedCreationSucceedsBesideAStoppedGroup`.

## Nodes that wait for an upgrade

Such a node sees no voting member, and answered a JSON client's change with `no_quorum` while 4 others served. It now forwards the request if 4 members answer within 400 ms that they serve and reach each other.
Forwarding after every `no_quorum` would have delayed a true one beyond 2 s. That still happens, by reading, in a group that signs but does not vote. The forwarded request first waits 1.3 s.
Test: `TestNodeThatWaitsForAnUpgradeForwardsAChange`. The script passed 5 times. In 2 further runs on busy cores, the upgraded nodes stayed `catching_up` beside 9fe3d9d, before any request. Nobody has traced that.

## The leads

| lead | outcome | test |
| --- | --- | --- |
| A read got `overloaded` at 200 ms beside 3 paused members. | Fixed. A failover had selected a paused member before the probes' answers, and that attempt counted as one of the 3 further confirmations. It failed about 1 of 300 simulated reads of a new client. | `TestNewDistantClientReadsBesideThreePausedMembers` |
| A short call reported a silent group as `overloaded`. | Fixed from the second call on: a call that times out starts the probes. The first has seen too short a silence. | `TestCallsThatEndBeforeAnyFailoverReportASilentGroup` |
| `no_capacity` beside a healthy group and two full ones. | Fixed, if this was its cause: each group passed the batch to the first of one order, so two that wrongly reported capacity passed it back and forth. A route now continues in that order. | `TestRouteTriesEachGroupBeforeItReturnsToOne` |
| `invalid_argument` between groups of different releases. | The error is now retryable, and names the upgrade. The creation still fails until then. | `TestStepThatAnotherReleaseRefusesIsNotTheClientsFault` |
| A lookup may fail if another group pauses for 1.2 to 1.5 s. | Not reproduced in virtual time, for pauses of 1 to 1.6 s. The client asks another member after the first one's `no_quorum`. | `TestLookupOutlastsAPauseOfAnotherGroup` |
| `no_quorum` with all 7 paused for 400 ms in every 500. | Not reproduced: 231 changes and lookups succeeded, and 253 on 82e9f125. | |
| 128 concurrent `RefreshKey` calls time out. | Not reproduced with 128 shards of 16 keys: two bursts succeeded within 15 s. Of 512 calls with 5 members, 128 at a time, none timed out, but 3 got `no_quorum` on saturated cores. Large shards were not tried, and only the limit of 4,096 requests bounds these calls. | |
