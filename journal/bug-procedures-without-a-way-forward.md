# Three procedures had no way forward

A model tester found these by following the docs on real processes.

| how it showed | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| After a `fleet add-groups` that was never enrolled, `fleet enroll` refused a node's new TLS key. | It required the request of every planned node. | Requests of enrolled nodes alone leave the plan as it is. | `TestPlannedGroupBlocksNoNewTLSKey` |
| `fleet replace-ca` omitted a stopped group, and `retire-ca` then asked for `node install` for ever. | A machine that may have been replaced gets no certificate, and nothing said so. | `replace-ca` names those nodes. `retire-ca` certifies the ones that answer by then, so its remedy works. | `TestCAIsReplacedBesideAStoppedGroup` |
| Beside a waiting forced replacement of 9fe3d9d, each order blamed the root's group key, and advised a move of the root. | That release put the replacement into the body, so the log lacks the parent of the next version. One message covered both causes. | The error names the replacement, and both ways to end it. | `TestFirstVersionNamesAWaitingReplacementOfAnEarlierRelease` |

Certifying the stopped group's machines at once was rejected: a restored directory would then certify a machine that has been replaced.
In the third case the orders still wait, as they did under 9fe3d9d, and a revocation takes effect but exits with 1.

**Cost.** None.
