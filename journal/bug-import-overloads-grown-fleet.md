# A bulk import overloaded a fleet that had grown

A model tester found it. After `add-groups`, half of the keys have their home in one group and their slot in another.

**Cause.** Each member of the home that the SDK asked sent each key by itself to 4 members of the slot's group, whose endorsers asked the home again.

**Fix.** The SDK sends a creation to the slot's group, and a home refers earlier SDKs there. A member of that group asks the home through the batches that sign-ups with two names use, whose proof spares the endorsers their queries.
A call of 64 keys reaches the logs in 9 calls instead of 257. The referral alone left 257.

| 4,000 keys, 14 nodes on 4 cores, one run | import | repetition | slowest `key disable` |
| --- | --- | --- | --- |
| 3b50f466 | 1,068 keys stored when it was stopped after 60 s | unfinished after 60 s | 1.8 s |
| with the fix | 9.7 s | 11.6 s | 0.9 s |

The lookup of an existing key in another group still takes calls of its own between the groups, which is why a repetition is no faster.

**Test.** `TestImportCallPassesToAnotherGroupAsOneBatch` fails without either part.
