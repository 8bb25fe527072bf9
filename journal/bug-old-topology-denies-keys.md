# An old topology denied keys and ended lists (bug 2.6)

Models that did not write the code found this at 6f5d503. A client or node that had missed `add-groups` gave a final `key_not_found` for a key of the new group, and `key list` omitted that group.

The cause: the known topology decided if a poll failed or reached only stale nodes. Nodes and lists did not wait for a poll at all.

`Router.FindGroup` now reports a group as absent only if 4 serving members of one group have no newer topology. An acknowledged order is on 4 members of every group, so one of them has it.
Otherwise the error is `no_quorum`. The SDK, the agent and a node's forwarding use it, and a list uses it for the group after its last. `SignBatch` looks up once for all inputs.
Returning the poll's error, as first suggested, is not enough: one stale node would still decide.

Another model reviewed the design's text while it was being built, and found it sound. It asked that the group be checked again after each adoption, and that an unverified claim of a newer version not end the call. Both hold.

The cost is 2 round trips to up to 21 nodes and the seeds, at the end of a list and for an unknown group. If none of the 3 polled groups has a quorum, a list gives its keys and then `no_quorum`.

The tests are in `client/stale_topology_test.go`.

What remains: one corrupt and 3 stale members can confirm an old topology.
