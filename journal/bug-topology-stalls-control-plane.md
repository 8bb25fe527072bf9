# Bug 1.8: one `PushTopology` stalls a control plane

A model found it on real processes. A document of 3 MiB with a million empty handovers, sent without a credential, occupied a node's
control plane for 5 to 12 s and added 337 MiB. Four senders stopped all changes.

**Cause.** The control plane's goroutine parsed the document, and `Parse` decoded and hashed every handover twice before the first signature check.

**Fix.**
- `ParseReceived` counts the values outside the signed body before it decodes them. Nodes and clients use it for each document from the network.
  The operators' own lists reach the size limit before that count, so they cannot sign a document that it refuses.
- A link of the chain is hashed only after the previous one is verified.
- A client's document is verified on its handler's goroutine, one at a time. The control plane gets only verified ones.
- Each peer may have 1 MB of documents parsed per second. Heartbeats make it repeat one that was ignored.

Stored documents and log entries have no bound on the count, because releases accepted padded ones. Instead, once its log has format 4, a follower stores no entry with a padded document,
a second document or tick, or more than 7 reports. `TestFollowerStoresNoEntryWithPaddedLists` failed before.

A catch-up page needs only a TLS key, and one with a padded document of 3 MB took 0.2 to 0.6 s and 343 MB in the simulator. Refusing such entries could stop a catch-up for good, because a certified entry may hold a document that a release stored.
So each peer may have 100 kB of invalid pages decoded per second, after a burst of 500 kB. `TestMemberDecodesFewInvalidPagesOfAPeer` failed before.

**Open.** An authorized peer's appends and restart answers have no such budget. An append that does not continue the log is normal in Raft, so a budget could delay an honest leader.
A model tried a budget for the topology documents in appends that differ from the member's own. It cut the test's allocation from 107 to 13 times the bytes sent, which meets the test's limit.
But an entry of 8,000 empty commands took 357 times its 8 kB, with and without that budget, so it was not kept. A fix must charge the decoding of every list.
`TestMemberDecodesFewInvalidAppendsOfAPeer` is expected to fail.

**Cost.** Two more scans of each received document. A peer's second document of 3 MiB can wait for 2 s.

**Tests.** `TestUnsignedListsAreBoundedBeforeTheyAreDecoded` and `TestEachPeerHasABudgetForTopologyDocuments` failed without their checks.
`TestInvalidTopologyDoesNotReachTheControlPlane` covers the handler; it does not compile against the old code.
`unauthenticated_topology_stalls_control_plane.py` and its control pass, once each: the slowest of 330 pushes took 0.4 s, and no change failed.

**A second attempt at the open part,** by another model's reading. A follower could skip the entries of an append that does not continue its log, and charge refused ones to the budget of pages.
That would pass the test and fix nothing: the same entries are decoded if they continue the log. The harm is a delay of refresh and changes, which that member can [halt anyway](bug-corrupt-member-halts-refresh.md).

**The same mistake in a later fix.** A reviewing model found that each topology receipt of an added group verified up to 5 signatures on the control plane, for a caller without a credential.
It now does so only until the group's first key. That has no test.
