# A client kept a topology that the nodes had refused

A model found this while it designed the [superseded terms](superseded-terms.md).

**How it showed.** A client whose profile had an outdated directory's move of the root, with version 9, ignored the nodes' version 2 and its next successors.

**Cause.** A client compares only versions, and a move of the root needs no certificate. Nodes send no document whose version is not higher.

**Fix.** While a client holds such a move, a poll or a lower version in a response makes it fetch the documents of the root that the move names, once per member and version.
If 4 of them have one body that the move does not supersede, it takes that body, and does not return to the move. The checks of the cluster and the operators still apply.

| rejected option | why |
| --- | --- |
| Take any conflicting document from one node | One corrupt member could give clients the losing side's addresses and CAs. |
| Count 4 members of any group | One captured group could do the same. |
| A digest in each response | Nodes of 82e9f125 send none, and the case is rare. |

**Cost.** Between a move of the root and the next order, a client's first poll fetches up to 7 documents.

**What remains.** With equal versions only a poll starts the comparison, as after `no_quorum` or for an unknown group.

**Tests.** All three cases of `TestClientDiscardsATopologyThatTheNodesRefuse` failed before. `TestThreeMembersMakeNoClientDiscardItsTopology` covers the threshold.

## A refused document with more groups

The client kept it, because its connections and calls index the groups without a check. Those now get an empty group, and the 4 members' body may have fewer groups.
That is as safe as before: the present operators have approved that body, and it is no ancestor of the client's. `TestClientDiscardsARefusedTopologyWithMoreGroups` failed before.

## A refused document with later operators

This stays a [known issue](../docs/known-issues.md). Four answers of the root do not suffice here, and neither do four of every group: an answer is authenticated only by TLS.
Former operators have their own keys and usually the CA's, so they could give both answers and take over the client, which is what a handover must prevent.
A fix needs the members' own keys to attest their topology, in every group. No release has that call, and it was not built.
