# A running client kept the roster of an abandoned branch (the agent's part of bug 4.7)

A model that did not write the code found that after `adopt-state` a running agent confirmed no key, while a new client did.
The agent had followed rotations that the survivors missed. The links of the adopted branch did not follow that roster, and it asked for a proof only beyond 8 links.

A client now asks for a roster proof when a member's links or attestation contradict its roster, and takes a proven roster of the same or a later version.
`TestRosterOfAnAbandonedBranchIsReplaced` failed before the fix. A corrupt member can cause one proof per second and client.

That left the case in which the survivors missed more rotations than the adopted branch has made. A proof cannot move a client to an earlier version, whose keys may have been stolen since.
A signed recovery order can: at each new adoption or abandonment in the topology, clients and nodes drop that group's cached roster and start from the checkpoint, as a new client does.
A second model reviewed the rule. The test's case for it failed before. The cost is one proof per order.
A copy of the finder's script that also removes the log's copy, and reads for 12 s, passed twice, once with an adopted version below the agent's. In 3 other runs it got no further than `adopt-state`.
