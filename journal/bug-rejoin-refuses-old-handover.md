# Bug 3.7: no remedy ends a rejoin after a handover of 5de5922

A model found it on real processes. A node without its log fell back to the topology of its installation, and refused its peers' one, because a handover of 5de5922 names no cluster.
It stayed `rejoining` with an unrelated remedy, and logged the cause only at level `debug`.

**Fix.** The remedy names `node install`, which is also a step of the upgrade now. `TestNodeRejoinsAfterAHandoverOfRelease5de5922` failed before that.

**What remains.** Without that step the node needs its operator, so the script, which omits it, still fails. The refusal must stay: the handover may be another cluster's.
Only TLS authenticates peers to a node without a log, so believing 4 of them would give the CA's key authority over it. The test's last assertion is expected to fail.

A reviewing model confirmed this only for what a node learns from its peers. One that has run this release with its log could keep the verified authority outside the log,
and would then need `node install` only after the loss of all its disks. That is possible, and not built: it needs a new stored file, and the upgrade already has the step.

**The second fix.** Both arguments missed that the node trusts its checkpoint, as a client does. It now asks its peers for a roster proof, and accepts the topology that 4 members of that roster hold, each on a connection that proves its key.
That stores nothing, and also helps a node that never saw the handover. A second model reviewed it. The test's last assertion now holds.
If fewer than 4 peers still have their endorsement by the installed checkpoint's key, the remedy remains `node install`.
