# Erasing a former machine's keystore

## Problem

After an abandonment or a skipped share check, `node install` kept the former keystore until an operator shredded it, because that machine may hold keys that the group lacks.
Its successor then acknowledged epochs beside earlier shares. An [earlier attempt](bug-former-keystore-stays.md) concluded that only the operator can decide.

## Decision

That was too broad. Key generation needs all 7 seats, so every shard that the group had at the replacement was generated with the former machine.
If 4 other members or the successor are current, the former's shares of those shards are redundant, whichever branch assigned their slots. The records of lost keys are in the log, which holds no secret and stays.

Only a shard beyond that count, or an archive, can be one that only lost logs had. Without either, the keystore is erased. Otherwise only its other sealing keys are, and a marker keeps a later replacement from applying a larger count.

`node install` takes the least count among 4 current peers. The successor counts the shards with a replaced epoch for its seat. It also erases an unmarked archive of an earlier release, but only after the seat's first replacement: a second model's review showed that it may precede a later one.

| option | result |
| --- | --- |
| Erase once the successor is current, without the count | It loses a share of a shard that only lost logs had. |
| Compare the public keys in the former log | Exact, but it needs a log that may be damaged, in any earlier format. |
| Erase each sealing key when the successor has repaired its shard | Rejected earlier: a reversal during the repair needs one whole keystore. |

## Limit

If 4 peers do not answer `node install`, the group may need the former shares, and they stay until the successor is current.
