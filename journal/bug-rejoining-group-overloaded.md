# A group of rejoining members reported overload

A model found it on real processes. All 7 members ran, but had lost their data directories. `dilmun sign` on the idle group got `overloaded`, 25 times of 25, where S7 requires `no_quorum`.

**Cause.** A member that lacks a key probes its peers for it. `findKey` counted the answer of a peer that is not in service as a success, so the router took all 7 for responsive, and explained the timeout as overload.

**Fix.** Such an answer is a failure, unless the peer has the key. The router's own probes already treated it so. A member that only lags or is slow is in service, so it causes no `no_quorum`.

**Cost.** A member that signs by an operator's order may not say that a key does not exist. After the lookup of a key that it lacks, it counts as unresponsive at the asking node until the next call probes it.

**Test.** `TestGroupWhoseMembersAreAllRejoiningHasNoQuorum` fails without the fix.
