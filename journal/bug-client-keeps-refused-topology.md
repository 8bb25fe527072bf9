# A client kept a topology that the nodes had refused

A model found this while it designed the [superseded terms](superseded-terms.md).

**How it showed.** A client whose profile had an outdated directory's move of the root, with version 9, ignored the nodes' version 2 and its next successors.

**Cause.** A client compares only versions, and a move of the root needs no certificate. Nodes send no document whose version is not higher.

**Fix.** While a client holds such a move, a poll or a lower version in a response makes it fetch the documents of the root that the move names, once per member and version.
If 4 of them have one body that the move does not supersede, it takes that body, and does not return to the move. The checks of the cluster, the operators and the number of groups still apply.

| rejected option | why |
| --- | --- |
| Take any conflicting document from one node | One corrupt member could give clients the losing side's addresses and CAs. |
| Count 4 members of any group | One captured group could do the same. |
| A digest in each response | Nodes of 82e9f125 send none, and the case is rare. |

**Cost.** Between a move of the root and the next order, a client's first poll fetches up to 7 documents.

**What remains.** With equal versions only a poll starts the comparison, as after `no_quorum` or for an unknown group. A refused document with more groups or later operators stays until the file is replaced: a client gives up neither.

**Tests.** All three cases of `TestClientDiscardsATopologyThatTheNodesRefuse` failed before. `TestThreeMembersMakeNoClientDiscardItsTopology` covers the threshold.
