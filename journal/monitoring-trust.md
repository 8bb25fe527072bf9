# Monitoring that believes no single member

## Alert rules and the status

**Problem.** Both took a group's figures from the member with the highest log index, or took the best value. One member could silence `DilmunRefreshOverdue`.
A generated test then silenced or falsely raised 17 rules. A value of 2 defeated `max(alert) == 1`, and two series that differ only in a label made a rule fail for every group.

| figure of a group | verdict |
| --- | --- |
| The worst | One stale or isolated member pages. |
| The second best | Two members silence it, and the threat model has 3. Hiding a halted refresh gives them time to steal a fourth share. |
| The median | PromQL interpolates it for an even count, so an infinite value decides. |
| The fourth best, or the worst of fewer | Chosen. 3 members can neither improve it, nor worsen that of 4 others. |

An alert that one member raises stays so. `DilmunGroupMetricsMissing` fires below 4 members, who would otherwise speak alone.

**What remains.** A request counts on one member, which can omit its own refusals. It can no longer dilute those of another, above one per second.
A node names its group itself, so corrupt members of several groups can vote in one. A `group` label on the scrape targets prevents that.
While fewer than 4 up-to-date members answer, the status shows a stale member's figures.

## Figures that are not measured

A client reports all its requests to one member. When that one stopped, the dashboard showed 100% refused for a true 2%, and 1 per second for 18.
Reporting to several members would change the signing protocol, and still miss the released SDKs. So each node says which peers it has heard in the last minute, and for how long it has counted, and a figure with a missing part is unknown.
An SDK under a rate limit refuses most requests itself. The nodes therefore count only their denials, which show that the refusals are unknown.

## The role `monitor`

The dashboard's credential had `read`, which lists every key. A new name in `roles` would make released SDKs refuse the whole topology, and change how entries of earlier log formats replay.
So the role is a field of the credential, which they ignore, and only the API's check of `GetStatus` reads it.

## Expired certificates

Open connections outlive a certificate, so the nodes stayed `current` and ready while no client could connect. A node now verifies its own certificate as a client would, which also covers a retired CA and a wrong clock.
The status cannot reach such a node, so it takes the remedy from the type of its own TLS error.
