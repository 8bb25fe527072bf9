# Client errors named a wrong cause (the rest of bug 2.15)

A model in the role of a new user found these.

| how it showed | cause | fix |
| --- | --- | --- |
| A failed `FindKey` said that a change may have taken effect. | A lookup has the operation of a creation. | It is a read, and has no unknown outcome. |
| A new client on old nodes was told to check its private key. | An old node drops a new field, and verifies another statement. | If the signature is valid in the client's topology, the error names the nodes' release. |

`TestLookupFailsLikeARead` and `TestMismatchOfAValidSignatureBlamesTheRelease` failed before the fix. The second uses a scripted error. The cost is one verification per such error.
