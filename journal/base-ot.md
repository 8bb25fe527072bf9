# Cheaper base OTs

## Problem

Each refresh of a shard with ECDSA keys renews 21 pairs' setups, because a stolen setup must not outlive it. At 51e2c67 that added 1.0 ms to the
0.2 ms per refreshed key, against a target of 0.3 ms in all. Two thirds of a setup were the 256 variable-base multiplications and 384 hashes to
the group of 128 endemic OTs. The same work delayed a group's first signature.

## Options

| option | verdict |
| --- | --- |
| One generation of setups for several shards | A refresh would no longer heal a theft between that generation's start and its own. |
| Renewing a setup only when a session needs it | Every setup in use has served the refreshed shard and is erased, so signing would pause. |
| Faster trees | They were 3% of a setup. |
| Endemic 1-out-of-N OT | Its sender multiplies once per choice, so nothing is gained. |
| Naor and Pinkas's 1-out-of-2 OT | 128 multiplications instead of 256. |
| **Their 1-out-of-16 OT, for 4 bits each** | 33 multiplications, and 512 additions with one shared inversion. The response grows by 33 kB. |

The earlier objection to such OTs was that they are not endemic. Two things are missing: a corrupt OT sender can make one choice fail, and a
corrupt OT receiver can postpone its choice. Check 1 already handles the first. Hashing the leaf tags into the setup's transcript handles the
second without a message. `docs/ecdsa.md` has the argument, which is the project's own.

secp256k1 replaced ristretto255, whose encoding costs a square root per point. One hash to the curve remains per setup, on public input.
That removed the project's implementation of ristretto255.

## Results

Old and new ran alternately on a shared AMD EPYC at a load average of 17 to 35.

| measure | 51e2c67 | new |
| --- | --- | --- |
| one setup, both parties: minimum, median and maximum of 7 | 24.4, 32.3, 35.4 ms | 4.2, 5.2, 5.4 ms |
| slowest signature of a new group's first second, at 50/s on 7 nodes | 105, 117, 113 ms | 34, 35, 46 ms |
| the same in a later second | 23, 9, 7 ms | 7, 3, 5 ms |
| CPU per refreshed key with ECDSA keys, minus that with BIP-340 keys (one run each) | 1.24 - 0.23 = 1.01 ms | 1.66 - 1.18 = 0.48 ms |

**The target is missed.** In the nodes' profile the setups, reverse ones included, take 0.26 ms per key, and the first VOLEs of each about 0.06. Cold
caches and slices double a setup's cost. About 30% of it is SHA-256 for trees and keys, and most of the rest is curve arithmetic.
The refresh without ECDSA had become 5 times as expensive at that commit (`fc64238`), for reasons outside the OTs.
