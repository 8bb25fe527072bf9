# Requests for a missing group delayed signatures

A model that tested the [confirmation of a missing group](bug-old-topology-denies-keys.md) saw 1,500 concurrent reads of such a group delay a signature by 1.2 s.

**Cause.** Each request asked up to 21 members for a probe and their topology, on clients and on nodes.

**Fix.** Requests share a poll, and polls start at least 20 ms apart. A request never joins a poll that has started, which may have missed an order. Each keeps its own timeout.
The cost is up to 20 ms for such a request, and at the end of a list of keys.

**Test.** `TestConcurrentLookupsOfAMissingGroupSharePolls` counted 10,500 requests for the topology before the fix, and allows 14.
