# A rejoined member cannot prove the roster

A model found this as a tester (bug 4.7). With a checkpoint of 6 days, one rejoined member and 3 members down, `key get` failed with `overloaded`.

A roster proof needs each member's endorsement by its key in the checkpoint. Only that member stored it, in its log, and had erased the key. After a rejoin no proof
had 4 parts, so the client followed thousands of links and missed its deadline.

Every member now keeps the 7 endorsements of the checkpoint. A heartbeat names those that its sender lacks, and the peers' heartbeats supply them. The receiver
verifies each against the checkpoint and its own group key. The keystore was not used, because a replaced machine loses that too. A model reviewed the design.

`TestRejoinedMembersProveTheRosterFromTheCheckpoint` fails without the fix. Its first version passed without it, because no member key had rotated yet.

The cost is 8 bytes per heartbeat, and 7 rows per checkpoint. A client still follows the links if it trusts another roster than the present checkpoint,
or if a member lost its log before any peer had its endorsement, as it may have under an earlier release. `fleet checkpoint` ends the second case.
