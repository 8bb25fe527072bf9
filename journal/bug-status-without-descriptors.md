# The status called healthy nodes unreachable when it lacked file descriptors

A model tester saw it on real processes. The remedy then advised to start or replace each of those nodes.

**Cause.** `GetStatus` took every failed dial for the node's failure, also one for which the client could open no socket. The checks of `fleet recover`, `node replace` and `node declare-lost` read the same status.

**Fix.** After `EMFILE` or `ENFILE` the call fails, and names the limit.

**Cost.** Such a process gets no partial status. A name lookup that lacks a descriptor still shows as a failed lookup.

**Test.** `TestStatusWithoutAFileDescriptorCallsNoNodeUnreachable` failed before.
