# Bug 5.7: a corrupt member halts refresh

A model found three ways by reading. One is fixed.

| way | state |
| --- | --- |
| A follower registers its update key again during each exchange, which voids that without a failure or a suspect. | **Fixed.** The leader logs one `Repaired` per seat, shard and epoch in 10 s. `TestCorruptMemberCannotHaltRefreshWithRepairedCommands` failed before. |
| A member claims ever higher Raft terms. | **Open** (`TestCorruptMemberCannotHaltRefreshWithHigherTerms`). `refresh_overdue` now names the leader, and `declare-lost` excludes it without the log. |
| A member reports a conflicting certificate while only 4 others vote. | **Open** (`TestCorruptMemberCannotHaltRefreshWithAFalseConflict`). The status names it. |

**The remedy was defective.** A later model's review found that `declare-lost` refused any running node, and a corrupt member runs. It now accepts one that 4 current members
outside the order blame (`TestRunningNodeIsDeclaredLostOnlyIfFourCurrentMembersBlameIt`, on statuses and not on processes). In the simulator, all 4 honest members name a false conflict within 30 s.
A model tester then had a healthy leader accepted after an outage, so `refresh_overdue` counts only if no refresh advances for 4 s. Higher terms raise no alert before `refresh_overdue`, so until then the member must be stopped or replaced.

**Cost.** A member that loses one shard twice within 10 s registers the second repair later.

**Not built.** Terms that need a proof, with a fixed rotation of leaders, would be a new consensus protocol. A local ban lets a corrupt follower have honest leaders banned.
An objection could carry its certificate, but an honest one may lie many entries and rosters past the fork, and the same member could still use the terms.

**Verdict of another model,** from reading.

| attempt to refute | result |
| --- | --- |
| Ignore a higher term while a leader's lease runs, and ignore a distrusted leader. | A Raft heartbeat proves no election, so a corrupt member takes over whenever the lease has lapsed, and can make different followers accept different leaders. Signed votes would end that. So a fix exists, and it is a new election protocol. |
| Ignore an objection without a certificate. | It would keep changes going, but not refresh. Beside only 4 others, the same member can stay live and refuse each exchange. The others must then refuse a plan of 4, because that is what a corrupt leader would propose to destroy a key (T4). |

**A failed attempt.** That model let each peer's heartbeats and appends raise a member's term only once in 10 s. The test of higher terms passed.
A member that raised the term only after it had lost the leadership still halted refresh in the same test, so the limit was not kept.
