# Splitting the member

## Problem

`member.Member` scheduled refreshes, supervised the leader, fetched pages and rejoined, all through one receiver. Any method
could read any field, and a rule such as "overdue before requested" could be tested only by simulating 7 nodes.

## Options

| option | verdict |
| --- | --- |
| Types that point back to `Member` | Fewer methods on paper, and the same coupling. |
| A `Host` interface per type, as in `exchange` | Right for a protocol that calls out. A decision that only reads would need a mock of 8 to 10 methods per test. |
| Plain values in, a decision out | Chosen: `refresh.View`, `catchup.Logs`, `supervision.Conditions`. `rejoin` also gets the store that it fills, and a send function. |

## Result

| | methods of `Member` | lines of `member` |
| --- | --- | --- |
| 51e2c67 | 128 | 2,850 |
| before the split, with the start-up rule, absence proofs and healing | 151 | 3,192 |
| after it, with `adopt-state` and roster proofs added meanwhile | 128 | 2,645 |

| package | type | lines without tests |
| --- | --- | --- |
| `refresh` | `Scheduler` | 317 |
| `catchup` | `Fetcher` | 142 |
| `rejoin` | `Attempt`, `Server` | 425 |
| `supervision` | `Supervisor` | 113 |

The split only paid for the features that were added since the release, and the total grew by the inputs and their comments.
`Member` keeps what gathers those inputs, and the peer table, authority, member keys, requests and status. The peer table and
authority (`peers.go`, `absence.go`, `authority.go`) are the next candidate.

One detail would have changed behaviour unnoticed. The counts of failed fetches were in the peer table, and so outlived an abandoned
rejoin. `Fetcher` therefore belongs to the member and not to its replica, and `ResetProgress` keeps them.

## Second split

`Member` had 129 methods, and now has 89. No new type points back to it.

| type | state that it owns |
| --- | --- |
| `requests.Tracker` | Clients' pending changes, their admission and their healing |
| `proposal.Queue` | The commands that wait at the leader |
| `memberkey.Keys` | The private member keys and the steps of a rotation |
| `groupclock.Clock`, `Collector` | The uptime since the last tick, and the reports for the next |
| `peerTable`, `authority` | The peers' heartbeats; the proofs of the entries that they hold |
| `topologyStore`, `snapshotPolicy` | The newest topology; the cost of a replay |

The last four stay in `member`, because they share its message and status types. The simulator's checksum of all packets and their times was equal before and
after for seeds 1 to 300. One difference was found by reading, before that run: an error without a log index would have been answered without a quorum, because
an absent member's index of 0 counted as an acknowledgement.
