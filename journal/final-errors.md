# Final errors of changes

## Problem

At 51e2c67 the leader checked a change against its state and sent a refusal to the members that had forwarded it.
Nothing recorded the refusal. The SDK hedges, so a paused member often held a second copy, which was judged anew
when it resumed: `key enable` got `conflict` and took effect after `cancel-deletion` in 22 of 40 rounds. Sending the
same signed bytes twice shows the fault without any pause (`TestChangeWithAFinalErrorNeverTakesEffect`).

Reading the path found more of the same kind:

- A member's API refused a missing role or an unknown key from its own, possibly old, state.
- An SDK returned the most frequent error at its timeout, even from one member.
- `unauthenticated` and `request_expired` were also the answer to a repetition of an applied request.
- Group time follows the clocks backwards. A forgotten request was then unexpired again, and applied twice.
- A retry with a later expiry was answered from an outcome that was discarded before the retry expired.

## Options

| option | result |
| --- | --- |
| The leader remembers its refusals. | Lost at an election, and a corrupt leader decides alone. |
| A change names the revision of the key that it expects. | Needs a read before each change, breaks every client, and covers neither roles nor creations. |
| Store the rejection as the outcome of the request ID. | A creation that met `no_capacity` or a missing role would burn its ID, and IDs are permanent names such as user IDs. |
| Store it by the hash of the whole signed request. | A P-256 owner signature is malleable, so a changed copy would be judged anew once that signer owned the key. An earlier attempt with another expiry would stay live too. |
| **Store it by the body, for all expiries up to the rejected one.** | Chosen. Signing again is a new attempt, which the released SDKs already do after `no_capacity`. |
| Log unauthenticated requests too. | Whoever reaches the port could fill the log. They are reported with the outcome `unknown` instead. |

The code of an error cannot carry finality: `unauthenticated` is the most useful name for a wrong credential and is
never final, while `no_capacity` is final for one signed request and retryable. So `outcome` is a separate field.

## Bounded state

Discarding a record is safe only if its request can never be applied, and group time is not monotonic. A single
floor for the group would let one credential block all others, by flooding rejections with the latest expiry. The
floor is therefore per credential. It never passes the credential's latest logged expiry, so a jump of the nodes'
clocks alone blocks no client. Only rejections count toward the limit of 1,024: counting successes would let a bulk
change void a request that waits for a phone's signature.

A rejection stores its code but not its message. Members sign snapshots, and a reworded message would make them differ.

## Costs that remain

- A refusal takes a log entry and a quorum, like a success.
- A corrupt member can remove the owner's signature from a request that it receives, and so get that attempt
  rejected. The client is told the truth, and can try again.
- A credential that is refused more than 1,024 times while one of its requests is on the way voids that request.

## Deletion delay

A delay under 5 minutes counted from group time, and the leader held such a request for up to 5 s to get a fresh
tick first. With 5 minutes as the minimum, every delay counts from the signed expiry, and that code is gone.

The first version stopped there, which was wrong. After an outage, group time is old, so a request that expired during the
outage is still admitted, and the next tick could make its deletion final before anybody had seen it pending. Now
the next two ticks move `delete_at_ms` to at least their time plus the delay. The second is needed because a leader can
collect the reports of the first before it applies the request. With the SDKs' expiry of 150 s and a tick every 30 s,
nothing moves unless the group stalls.
