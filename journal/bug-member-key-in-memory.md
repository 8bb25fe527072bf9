# Bug 1.13, second half: a replaced member key stays in memory

A model found it on real processes. Member keys were generated, stored and used outside `erase.Call`, and `crypto/ed25519` caches each expanded key with its seed.

Every use now runs inside package `erase`. A change of keys forces two garbage collections, because only the second frees the cache entry. Those are the cost, once per step of a rotation.

`TestMemoryHoldsNoReplacedMemberKey` searches the nodes' memory for the seed and the nonce prefix, and fails without the fix. The script and its control pass. Like every erasure in memory, the fix needs the release build.
