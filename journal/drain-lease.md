# A lease for `node drain`

**Problem.** The command only read the status. Four concurrent calls in one group all succeeded, and stopping their nodes cost the quorum. `TestConcurrentDrainsKeepFiveMembers` failed before.

| option | verdict |
| --- | --- |
| A lease in the group's log | The first plan. The role `read`, which drains today, would write to the log. The lease would depend on group time, need a second command to end at a restart, and fail while the log is halted. |
| A lease in the drained node's memory | Chosen. It changes no log rule, and ends with the process, which is when the status starts to show the node as down. |

A call takes the lease, reads the status again, and counts only members that say that they are current and have no lease. Of all calls that succeed, the one with the last lease sees all others, so 5 members remain.
The signed request names its node, so a member cannot replay it at another. That field has no log encoding, so the request is invalid in every log format, as its operation was before.

**Concurrent calls can all see each other.** The lowest node then keeps its lease, and the others yield for a random time.
The first rule let a call keep its lease if it passed without the leases of higher nodes. Two calls then blocked each other beside a third that had succeeded; `TestConcurrentDrainsLeaveExactlyFiveMembers` found that.

**A second model's review** required that only a node's own answer counts, and that a node without a lease is never told that it may stop. A node that only its peers hear is refused.

**What remains.** A node that restarts and is current again before its operator stops it has no lease. A lease in the log has the same limit, because a rolling restart must end it.
A credential with `read` can hold leases and so delay every drain, until it is revoked and 7 minutes have passed. The message names the leased nodes.
