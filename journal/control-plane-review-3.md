# Third review of the control plane

A model that had written none of the code read the changes from bfb5007 to 8f88c1f, and parts of what the [second review](control-plane-review-2.md) had not examined.
The attacker moves between members and runs up to 3 corrupt ones, the leader among them. This is a model review, not an audit.

## Fixed

Each test was seen to fail before its fix. For the first, that was a variant which followed the remedy and obtained a signature.

| finding | attacker | fix | test |
| --- | --- | --- | --- |
| After 4 lost logs, a survivor described a snapshot without a key's owner. The remedy named it, although 2 honest survivors described another. All 7 became `current` without an alert, and the key signed without its owner. | 1 member, an outage, and a credential | The remedy lists the states, and names no order while they differ. Honest survivors catch up with each other. | `TestRemedyNamesNoStateThatAnotherSurvivorContradicts` |
| A rejoining member signs whatever incarnation a heartbeat names. A leader kept a command for the next one, let the attempt time out, and committed it after the rejoin. The member froze its own seat. | 1 leader, no stolen key | The command signs the nonce of the incarnation that it ends. No earlier attempt knows the last nonce. A second model reviewed this design. | `TestCorruptLeaderFencesNoSeatWithTheRejoinOfAnEarlierAttempt` |
| `node replace` believed any member's remedy. By reading, it then sent the order to that member alone and exited with 0, or abandoned a log of a healthy group. | 1 member | Such an order goes to every node. No log is abandoned while 4 members are `current`. | `TestOrderReachesTheGroupWithoutItsWaitingNode` and `TestRemedyOfOneMemberAbandonsNoLogOfAGroupWithAQuorum`, which check the two parts without a corrupt process |
| Since bed0b7d a member refused to store an unbound handover that its own topology contains, once a later handover had reached it. By reading, members then disagree on an honest leader's entry, and with 2 of them down the log can stall. | none | A prefix of the member's own chain is trusted. | `TestHandoverStaysAcceptedWhenALaterOneArrives` |
| While fewer than 4 members were `current`, one member's remedy decided an abandonment and its index. Its report could also mark `current` members `frozen`, and so hide a quorum. | 1 member | No answering member may contradict it within 5 s, and each member's state is its own report. The index is the median. A contradicted order is an ordinary replacement, and members that an order refuses are not heard, so a liar blocks nothing for good. | `TestContradictedRemedyAbandonsNoLog` and `TestOneMemberDoesNotChooseTheIndexOfAnAbandonment`, on forged statuses |
| One remedy made `node replace` report "stored" without awaiting the log. An abandonment took its roster from the member that asked (fixed in df5798d). | 1 member | Only uncontradicted abandonments of other nodes skip the log. | `TestRemedyOfOneMemberSelectsNoOldRosterAndSkipsNoConfirmation`, on forged statuses and real members |
| Found by `test/independent`: `node replace` took a seat's abandonment of an earlier outage for a present one, awaited a log without a quorum, and failed. | none | Only an unconfirmed replacement counts. | `TestReplacementAwaitsASeatWhoseEarlierLogWasAbandoned` |
| One receipt confirmed an order without a quorum. | 1 member | It needs 2 members and all that answer, and the output names them. | `TestOneReceiptConfirmsNoReadmission` |
| `import-keys` reported success for a key that arrived as `deleted`, or that it could not read. `fleet submit` checked no key. | none | Both name such keys and fail. | `TestImportFailsAndNamesAKeyThatArrivesAsDeleted`, with a single operator. It imports the deleted record, because an erasure takes 5 minutes. |

**Options that were rejected on paper.**

| option | result |
| --- | --- |
| Adopt the state with the most holders | It discards the later state of a survivor that its peers cannot follow. |
| Refuse a replacement whose abandonment is contradicted | Two corrupt members could block each other's replacement. |
| Refuse only two states with one index | The corrupt survivor claims the next index. |
| Sign only an incarnation that 4 peers name | A rejoining member authenticates no heartbeat, so old TLS keys suffice. |
| Remember the own nonces, and rejoin again without freezing | A restart forgets them, and the leader can force rejoin after rejoin. |

## Open

All of these rest on reading alone.

| finding | what would close it |
| --- | --- |
| A sole survivor's state is taken on trust. So is one that a thief describes with the survivors' TLS keys. | A digest of the state that 4 members sign at each snapshot, and a replay of the certified entries after it. |
| Heartbeats need only a TLS key while their seat is silent. With 4 such keys and a partition, a thief can make an intact member sign a rejoin. The member resumes its log after 5 s, and a corrupt leader can then freeze it. | Nothing was tried. That thief can already freeze seats with old member keys. |
| A corrupt member that tells everyone that it is `unproven`, beside 3 `current` members and no other, still obtains an abandonment of the node that the operator replaces. It looks exactly like a rebooted member. | Nothing was tried. The command names the members that asked. |
| The log given to `import-keys` can add a record with any owner to any slot but the group key's. That record keeps the slot from being erased, and the import can bind an unused label. It signs for no key that the group has. | The same signed digest. The runbook asks for a trusted machine. |
| Since bb8f848 a prepared reply is not rebuilt after an adoption, so it can name a creation of format 2 that the adoption has just forgotten. | The known limit on keys without a tweak covers the effect. |

## What held

These attempts were made on paper. I wrote no test for them.

| attempt | why it failed |
| --- | --- |
| Convert a signature between two tweaks of a slot, or from an imported key without a tweak | As in [key-binding.md](key-binding.md). A ticket on request is still a commitment that opens after the digest is fixed. |
| Sign with an erased slot, whose key would be the public tweak | A zero share is not tweaked. |
| Import the group key's slot, a slot past the shard, or a known digest under another scheme or owner | Each is refused. A request ID is added only if all its records were. |
| Panic a member with hostile bindings or ranges in an import | The slot is checked after its lookup, and each range is mapped through the added records. |
| Race on the cache of public keys, or fill it from a proposal | Each element has a `sync.Once`, records never move, and only an applied entry fills it. |
| Keep a format 2 creation through an adoption | It precedes `Format3Index`. |
| Readmit an expired seat by a rejoin, as the leader | It works, but that leader could already do so with the seat's report in a tick. |
| Use a spare ticket or token in a later epoch | Both carry their generation, which is checked at their use. |
| Relay or replay a proof of a member key | It signs the TLS exporter, both seats, the group and the channel. |
| Keep a connection whose traffic secrets were copied | Each message is checked against the keys that were proven on it, so it ends with their rotation. |
| Displace an authorized peer's connection or heartbeat with a TLS key | Both rank the authorized key first. |
| Change which keys a request ID names with an unsigned route | A recorded step precedes the group's final placement in every lookup. |
| End a deletion's delay at once with an expiry that overflows | The next tick postpones it by the whole delay. |

## Changed tests

I read 1db6d90, fb9c95c, 3fe1926, 8f88c1f, 060cae5 and 0b869da. Two were not as strict as before.
060cae5 had dropped the check for reused secrets, which is [restored](test-changes.md#third-review-of-the-control-plane).
After fb9c95c only an honest leader refuses an expired seat's rejoin, as specified.

## Not examined

The signing protocols and the VOLE pool beyond the issue of spare tokens, the direct listener, connection limits, framing and sockets, certificates, the storage layer, the curve arithmetic,
placement of format 1 creations, and the three unit tests that cbefab1 changed. A forged snapshot may also panic the members that adopt it; I did not try.
I ran no fuzzer and no race detector. The simulator's thief has no deviation for these findings.
