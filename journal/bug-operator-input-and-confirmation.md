# Seven faults of orders, installations and host lists

A model found them on real processes. Each test was expected to fail until its fix, and each script and its control then passed.

| symptom | cause | fix and cost | test |
| --- | --- | --- | --- |
| `declare-lost` stopped a group whose fourth signer only the operator could not reach. | It used the operator's view. | It also refuses if most answering peers reach the node. After a kill it waits until they notice. `retire-ca` still checks only the nodes that it reaches. | `TestDeclareLostRefusesANodeThatItsPeersReach` |
| Concurrent revocations took effect, but failed with `no_quorum`. | Only the pushed document counted. | A document with the same approved order and more revocations counts too; it is fetched once. A first version failed when a node changed its document between receipt and fetch. | `TestConcurrentRevocationIsConfirmed` |
| An order that waited for the directory's lock ignored an interrupt, and was saved later. | The wait did not watch signals. | It ends at a signal. `cluster` commands still wait. | `TestInterruptEndsTheWaitForTheOperatorDirectory` |
| After `replace-ca`, a node with its own `ca_file` could not start. | `node install` wrote only the host's files. | It also writes `topology_file`, and `ca_file` once an order names the CA. A model found that a first version failed every renewal if `topology_file` was not writable. That is now a warning, and only a `ca_file` that needs a change must be writable. | `TestInstallWritesTheConfiguredTrustFiles`, `TestUnwritableTopologyFileBlocksNoRenewal` |
| A node that awaited enrollment blocked its host's renewal. | All nodes were checked first. | The enrolled nodes are installed, and then the error is reported. | `TestUnenrolledNodeBlocksNoRenewalOnItsHost` |
| A host was accepted in a second zone. | Only the new list, or the same group, was compared. | The enrolled hosts count too. A first version exempted every loopback address, which the script showed. | `TestHostOfAnEnrolledNodeStaysInItsZone` |
| An empty cell between tabs shifted the columns, and two spellings of a host got two seats. | Runs of tabs were merged, and hosts compared as text. | A line with two valid readings is refused. A final dot and an IPv4-mapped address are ignored in comparisons. | `TestHostListIsReadAsWritten` |
