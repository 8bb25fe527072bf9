# Endorsed steps, shortcuts and the conversion of early names

## Problem

A group's log could not verify what another group had decided. Three open bugs and much code followed from that.

- One corrupt member claimed that a route had reached its group, and so gave an unused label a new key, or the key of a rejected creation.
- A name [needed every group](bug-name-needs-its-route.md) that it had ever passed, because no home could log where the keys were.
- The request IDs of 51e2c67 stayed outside the logs. Each member [fetched and stored lists](bug-format-1-request-ids.md), and each request searched them.

## Options

Only the chosen one was built.

| option | outcome |
| --- | --- |
| Each log tracks the other groups' rosters | 42 links a day for each pair of groups. Rejected, [as before](key-placement.md). |
| Each member sends its own signature to the leader, which collects 4 | No further call, but an SDK asks one member first, which would wait for the others. Rejected. |
| Endorse only steps of two names | Leaves the key of a rejected creation in a group that a later route can reach. Rejected. |
| **Endorse every step after the first** | Chosen. The log records nothing off a route. |

The proposer asks 4 members of its own group, and each follows the route with queries. A creation at its home costs nothing more.
One in another group takes 45 calls instead of 25, and a shortcut one more log entry.

Eight callers created keys with a label and a request ID for 10 s, on 14 nodes that shared 3 cores of a busy machine. The two binaries alternated, for two runs each. No call failed, and each label was found again.

| | 9fe3d9d: creations, median in ms | now |
| --- | --- | --- |
| all members up | 419, 184; 410, 177 | 323, 231; 330, 266 |
| 3 members of each group killed | 668, 98; 628, 106 | 556, 113; 453, 134 |

So such sign-ups cost about a quarter more. Only those whose two names have different homes need an endorsement.

A claim names no entry or time, and its verification reads only the roster. So one signature can later cover a list of claims, and the proposer
could pass on the attestations that it has, which would save 16 of the 20 calls.

A lookup could also ask every group while a home is down, since new keys are now known to be on their route. That was not built: it would spread one group's outage as load on all.

## Conversion

The conversion to format 5 turns each creation of format 1 into the placement of its request ID. Each home then logs endorsed pages of 256 hashes from every other group of that release.

The first plan deleted all handling of those IDs from the request path. That cannot keep P8: the release stored a bulk creation as `ID`, `ID#1` and so on, and the state has only their hashes.
So a node still queries the later batches, but only after the ID's own record has shown itself as converted (`placement/format1batch.go`).

Labels wait for the conversion too, although that release had none. The pages are also how a group learns that another counts fewer home groups, and a refusal is better than a second key.
A fleet of that origin therefore needs each of its first groups once more after this upgrade.

On real processes, 14 nodes of 51e2c67 made single, named-group and bulk creations, and 9fe3d9d added labels to them. After the upgrade, and again after a third group, the commands of 9fe3d9d or of this version got the same keys for all.

## Owners' signatures of a creation

They are optional, because an owner may be offline, and documented programs send none. Each one that is present must verify. This [reverses](bug-unproven-owner.md) the advice to sign a test message afterwards.

An owner's change whose credential signs only the statement can still be rejected through a copy without the owner's signature. Leaving such denials out of the log would stop that,
but no client with that signature would then get a final refusal for a missing owner. It stays a limit, and no SDK sends such a signature any more.

## Review

A second model reviewed the design, and found four defects before it was built. Each has a test.

- An invalid owner's signature that a member appends would have rejected any creation. It is now a rejection only if the credential has signed it.
- A shortcut led to step 255, but a pass that format 4 recorded could be found there. It leads to step 256.
- The design did not say that keys of format 1 prevail over the home's own steps.
- A shortcut skipped a rejection on the long route, so a rejected creation could still link its second name. Endorsers of two names ignore shortcuts.
