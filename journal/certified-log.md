# Certificates, entries and the refresh record

## Problem

Raft tolerates crashes, not lies. A member erases a share because of what the log says, and an absent
member must be able to trust entries from one peer. So each applied entry needs a proof that stands alone.

## When a certificate is enough

Two sets of 4 can overlap in just one corrupt member. Two sets of 5 and 4 cannot.

| option | verdict |
| --- | --- |
| Always require 5 | No refresh with 3 members down. |
| Halt on any vote with another hash | One liar halts every log. After a tolerated Raft fault, 3 members with an uncertified commit halt it too. |
| Apply at 5; at 4, ask each reachable peer for a conflicting *certificate* | Chosen. A peer that has none later takes the certified entries in place of its own. |

With 5 or more members the fifth vote follows at once, so the question is rarely asked. The first version did not ask
the certificate's own signers, and had each asked peer remember one promise. That missed forks whose certificates
end at different indexes; see `control-plane-review.md`.

Members must sign the same index. Signing every entry costs a signature per entry and member during
bursts. Keeping one entry in flight makes all members stop at the same index, batches commands with no
timer, and lets the leader check each command against the state that it will meet.

A certificate names the roster after its entry, and that roster depends only on the previous roster and the entry.
So a member can sign before it applies, and a client can follow the member keys without the log.

## Size of a refresh record

A member that is absent for 42 epochs of 90 shards needs 3,780 records, and the limit is 100 MB.

| option | size with one member absent | retained |
| --- | --- | --- |
| Each participant seals to all 7 and lists its commitments (original design) | about 21 kB, calculated | about 80 MB, before the store's overhead |
| Each seals to itself and to absent members; commitments once per record | about 8 kB | about 31 MB |

A participant already holds all its seeds in its own ciphertext, so copies from the others add nothing. An absent member
still gets at least 2 copies of each seed.

## Only seals are signed

The first design signed every message. But all participants sign the same plan, which contains the offers, and
all holders of a seed sign the same commitment. A leader that substitutes an offer loses that member's seal.
One that substitutes a deal makes the holders' seeds differ, since each includes its own secret
contribution. Dropping the other signatures saves 13 verifications per member and refresh.

## Acknowledgements

A query per request would cost 12 messages. Members instead announce the index through which they have
applied everything, with the list of shards that they lack. One announcement covers a whole batch, and a
member with one damaged shard still acknowledges the rest.

## Group time

Group time first only moved forward. Then one excursion of 4 clocks into the future would have suspended
refresh and key rotation until that date, and expired every client request. It now follows the median in both directions.
