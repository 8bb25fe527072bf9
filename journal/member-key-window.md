# The window of a stolen member key

**Problem.** At 5de5922 a member key lived 75% of the refresh interval. A copy with a valid key asks for repair, so a scheduled refresh
healed nothing. A member that is cut off also serves the keys of its old roster. In the simulator, at an interval of 90 s, the copies
that obtained one epoch were 137 s apart (`TestCopiesThatObtainRepairOfOneEpochLieInOneInterval`).

| option | result |
| --- | --- |
| Serve repair only after a log entry that names the recipient | A thief with the key can have that entry logged too. It would stop a cut-off helper, but not shorten the first half of the window. Not built. |
| Rotate with each refresh of a shard | 74 to 4,096 rotations per cycle, each with new connections. Not built. |
| Keys of a twelfth of the interval | Chosen. One epoch and two lifetimes are 220 of 240 minutes. |

A [later review](control-plane-review-2.md) found that the window has three lifetimes. Keys now last a twentieth of the interval; the figures below are those of a twelfth.

**What else had to change.**
- `refresh_overdue` fired at an age of one interval, so a corrupt leader could stretch the window by 40 minutes in silence. It now fires two lifetimes and 110 s earlier.
  Below an interval of 1 hour that would precede the end of a normal cycle, so the alert stays at one interval there.
- A key's age was measured in group time, the lower median of as few as 4 clocks. Two corrupt members could hold it back, and no key ever became old. The process's uptime now counts too.
- `RetiredKeys` kept the oldest and the newest 128 keys. A week now retires 504, so a thief could have rotated an absent member's key out of the list. It keeps 1,024 of each.
- An unproven member served repair, with a roster that may be as old as its backup. It no longer does.
- The chain of rosters grows by up to 504 links a day. Clients skip it with a roster proof; a rejoining member follows it from the last `fleet checkpoint`.

**Wrong guess.** I first used `max(interval/12, 7.5 s)` for all intervals. Below 90 s no lifetime makes the window fit, and the only effect was that a restored
keystore in a scripted test had a replaced key. Those intervals keep the former lifetime.

## Replacing a key without a refusal

A direct connection ends with the node's member key, because a copy of the node holds its traffic secrets. All clients were asked to renew at once, and the old
connections were closed 1 s later.

| option | result |
| --- | --- |
| Leave connections alone at `key refresh` | A thief could send requests in a client's name for 20 more minutes. Rejected. |
| A key exchange inside the connection | A second handshake protocol, for part of the cost of the first. Not built. |
| Each client picks a random time | It cannot know how many others there are, so the span is too long for one client or too short for 1,000. |
| The node asks one client per 10 ms, and rotates afterwards | Chosen. `key refresh` takes 10 ms longer per connected client. It replaced the separate timer of 10 to 20 minutes. |

A connection that has been asked to renew no longer counts against the limits, which 400 clients of one credential would have passed with their successors.

With 400 clients, 700 Ed25519 requests/s and a group on 2 CPUs of a machine of its own, one `key refresh` refused 2,056, 3,629 and 3,594 of 12,600 requests at 5de5922,
and failed twice. It now refuses none in 3 runs and takes 11 to 12 s, but the runs' p99 is 550 to 820 ms, because the handshakes still fill those CPUs. A gap of 10 ms
had refused 943 of 9,900 on a busy machine, so it is 20 ms. On a second, slower machine one later run refused 683 and the command failed, so the margin is thin.

## Resuming after a pause

Clients closed their connections at the fourth unanswered ping, so all needed handshakes when the nodes resumed. The load is the same, and all 7 nodes pause for 6 s.

| option | last second with a refusal, after the pause |
| --- | --- |
| 5de5922 | still refusing after 9 s, in 3 runs |
| Keep the silent connection while its successor is dialled | 7, 7 and 8. I had expected it to suffice, but the dials of the pause still arrived. |
| Let TCP decide (`TCP_USER_TIMEOUT` of 3 s), and close only after 30 unanswered pings | 2, 2 and 2, with 4 to 19 refusals in that second. Chosen: a paused process's kernel acknowledges, and a lost path does not. |

## BIP-445

The binding factor lacked the byte `share_negated`. Its position after the x-only key, and the signer ID in `NonceGen`, were found from the vectors of draft 0.14.1,
because the draft's text could not be opened. A new ALPN name would have made each released SDK repeat a failed handshake twice a second per node. The hello carries
the version instead, and such an SDK backs off to one handshake in 10 s.
