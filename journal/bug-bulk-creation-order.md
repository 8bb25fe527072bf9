# Bug 2.11: a repeated `key create --count` printed another order

A model found it: 6 runs with one request ID printed 6 orders, so a script that gives row i to user i swapped wallets.

**Cause.** The command printed each batch when it arrived.

**Fix.** With a request ID it holds a batch until all earlier ones are printed. After an error the output is a prefix of the whole list.
Without one it still prints at once, since no repetition could print a withheld batch. The cost is memory for the batches behind a slow one.

**Test.** `TestRepeatedCreationPrintsItsKeysInTheSameOrder` failed without the fix. `repeated-bulk-creation-reorders-keys.sh` and its control pass.
