# `node install` resets the ports of a node behind port forwarding

A model found it by reading, and a test confirmed it. Each installation, such as for a new certificate, gave the listeners the topology's ports. The node was unreachable after its next restart.

**Cause.** The command compared the listener with the topology, and so took a deliberate difference for a `node set-address`.

**Fix.** `nodes/I/topology-port` records the port for which the listeners are configured, and they move only when that changes. For a node of a release, the installed topology supplies it.
That file alone would not do: a local cluster's orders overwrite it, and it is installed while a replacement is still pending.

**Cost.** One small file per node. `TestInstallationMovesListenersOnlyAfterAChangeOfPort` failed before the fix.

**A fault of this fix.** A model saw `TestFixturesOpenWithCurrentBinary` fail for all 3 releases: after `node set-address`, a node of a released local cluster kept its old ports.
That cluster's orders replace the installed topology at once, so the file did not show the former port. Its listeners now move too.
