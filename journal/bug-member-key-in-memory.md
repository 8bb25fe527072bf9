# Bug 1.13, second half: a replaced member key stays in memory

A model found it on real processes. Member keys were generated, stored and used outside `erase.Call`, and `crypto/ed25519` caches each expanded key with its seed.

## The first fix failed in 1 of 19 runs

It ran every use inside package `erase`, and forced two garbage collections after a change of keys: one to find the key unreachable and
queue the cache's cleanup, and one to free the entry. `TestMemoryHoldsNoReplacedMemberKey` then failed once in CI, with two expanded keys in
a follower. With 10 clusters on 6 cores it failed in 13 of 245 runs, with and without AVX-512.

The first guesses were wrong: a rotation that had not ended, two collections merged into one, and a stale pointer on a stack. A program
that only signed, dropped the key and collected kept no entry in 599 rounds. Memory dumps of the failed nodes gave the cause. The keys were
unreachable, their entries were still in the cache, and the cleanups were in the queue of a processor (the runtime's P) that no longer existed.

In Go 1.27.3, the sweeper queues the functions of `runtime.AddCleanup` per processor, and hands them over at the end of the sweep. `p.destroy`
does not hand them over. Package `processors` lowers `GOMAXPROCS` when a node becomes idle, and that call waits for the end of the mark
phase, so it tends to fall into a sweep. The cleanups then wait until a sweep ends while that processor exists again. A program that lowers
`GOMAXPROCS` during a collection still had cleanups pending after two more collections in 15 of 200 rounds.

| option | result |
| --- | --- |
| More collections | No effect while the node is idle. |
| Start all processors for each forced collection | Erasure would still depend on the library's cache and on the runtime's queues. |
| Sign again with the zeroed key, which replaces the entry | Depends on an undocumented comparison in the library, and needs a collection. |
| Sign with `filippo.io/edwards25519`, on the stack (`edsign`) | Chosen. Nothing is cached, and `erase.CollectCaches` is gone. It costs one more SHA-512 block per signature. |

The test now also requires that no expanded key is in memory while the key is current, which the first fix fails in every run.
With `edsign` it passed 138 of 138 runs, half without AVX-512. The other two memory tests passed 66 of 66 each, after a fault of the test
was fixed: it copied the directory of a running node, which failed in 6 of 128 runs.
Like every erasure in memory, the fix needs the release build.

No erasure may depend on `runtime.AddCleanup`. `runtime/secret` does not: the sweeper itself zeroes an object.

Two other packages used cleanups. `gcpacer` could stop adapting `GOGC`, and now uses a finalizer, whose queue is global. So does `volepool`, to unmap a batch.
It zeroes the VOLEs itself, so the delay had held only memory. `TestBatchesAreUnmappedWhenGOMAXPROCSDecreasesDuringACollection` failed 5 of 5 runs with the cleanup, and passed 10 of 10 with the finalizer.
