# Members of a lost branch counted as current

A model that tested other fixes found it on real processes. After a fork, 2 members of the lost branch reported `current`, because their log was the longer one.
`node install` counted them among 4 holders, and erased the fourth share of the present epoch. `fleet wait --all` succeeded too.

**Cause.** A member's state compared log indexes, and ignored the fork.

**Fix.** A member that sees a fork is `current` only with 3 authorized peers on its own branch. A corrupt peer's false claim therefore changes nothing for 4 honest members.
The remedy for a fork needs 4 reports, but no member keys, which each branch rotates. Another model reviewed the rule first, and found that a machine under a replace order must not count as agreeing.

**Test.** `TestMemberOfABranchWithoutAQuorumIsNotCurrent` fails without the fix. The finder's script passes with it.

**Cost.** None without a fork. A branch that reaches no member of the other one cannot know of it, like any minority in a partition.
