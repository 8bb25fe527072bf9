# Each status parsed an uncertified topology

A model found it in a CPU profile of `TestOneClientPushesSeveralPartsOfTheLargestSize`, which took 85 and 90 s under the race detector on 4 cores.

**Cause.** While a peer is unreachable, a member's status asks whether the uncertified entry holds a withdrawn replacement, and so does each election timeout.
That parsed and verified the entry's whole topology, in the control plane. A member that parses an import of 2 MiB sends no heartbeat, so its peers found it unreachable, and parsed too.
It was 21% of the nodes' CPU time.

**Fix.** The entry is parsed only if the member's topology withdraws an order that the log has not applied. The result is the same. The test then took 78 s on the same cores, beside a second cluster, in one run.

**Cost.** None. A member still parses each large order several times, and [the client waits for that](bug-large-order-gives-up.md). It also parses as before while such a withdrawal is in the topology.

**Test.** `TestEntryIsParsedForAWithdrawalOnlyWhileOneIsPending` fails without the fix.
