# A version at the size limit blocked all later orders

A model tester found it on real processes. The `credential add` that took the topology past 3 MiB failed, and so did every later order, revocations included.

**Cause.** The log accepted a candidate of up to 3 MiB, whose certificate then did not fit. It takes no second candidate for a version. Revocations and orders for seats also grow the document, and had no room.

**Fix.** `topology/size.go` has three limits, and one function checks a version for the command and for the log. A version that adds a credential or a group has 3 MiB with its certificate, any other 3.25, and a document with its orders 3.75.
Entries before the barrier of format 6 keep the earlier limit. A blocked candidate now fits, so the root certifies it after the upgrade. `restore-keys` sizes its parts by the room that is left. A second model reviewed the design.

| option | result |
| --- | --- |
| Take the room from the 3 MiB, and drop a blocked candidate at the barrier | Released SDKs could read every document. But it lowers a stated limit, and a version could have had two candidates that members signed. |
| Add the room above it (chosen) | Released SDKs cannot read a document above 3 MiB, which arises only where that release was blocked. It needs the roster to know the barrier, because replacements apply ahead of the state. |

The test found a second fault: the check for a repeated namespace was quadratic. A credential with 450,000 namespaces took more than 9 minutes to parse, on every node.

**Cost.** A node reserves 17 MiB instead of 13 for `PushTopology`.

**Tests.** `TestFullTopologyBlocksNoOrder`, `TestVersionSizeIncludesTheCertificate` and `TestDocumentAboveTheLimitOfFormat5AppliesOnlyAfterTheBarrier`.
