# The forms of an order made different checks

A model tester found three of these with real processes. Reading every order's command beside `fleet submit` found the others.

**How it showed.** `node replace --requests DIR` with a former machine's request froze the seat's healthy machine. `fleet submit` declared a fourth member lost
after another directory had declared three. `credential revoke --operator-key` did not print the key that undoes it.

**Cause.** Each check was in one command's path, and `repeatChecks` had copies of only some.

**Fix.** Each check is one function, which every form and the submission call.

| order | check that was missing | where |
| --- | --- | --- |
| `node replace` | The request is not a former machine's. | `--requests`, `--lost-group` |
| `node replace --force` that skips the share check | The node is still declared lost. | submission |
| `node declare-lost` | 4 members remain. | submission |
| `fleet declare-shards-lost` | 4 members still lack each shard. | submission |
| `fleet resume-erasure` | No later recovery order has begun another hold. | submission |
| `fleet move-root` | The group answers, and has its group key. | submission; the latter also for `--root` |
| `fleet set-operators` | No replacement, withdrawal or recovery waits for its log. | submission; at the proposal only this directory's replacements counted |
| `credential revoke` | It prints the public key. | `--operator-key`, submission |

Changed addresses and machines need no check of their own: they change the manifest, which voids the proposal.

**What remains.** The checks are the command's, so two submissions within the same seconds can both pass. A readmission undoes a fourth `declare-lost`.
A change of operators still drops the unlogged order of a group without a quorum. No node can take it, because former operators can sign any order, and waiting would
keep a stolen key valid in the other groups. That order's command has failed, and `fleet push` reports the loss.

**Cost.** A submission of `declare-shards-lost` asks for one more status.

**Tests.** `TestReplacementRefusesTheRequestOfAFormerMachine`, `TestSubmitRefusesAnOrderWhosePreconditionHasEnded`, `TestSubmitRefusesAFourthLostMemberAndAShardThatHasReturned`
and `TestHandoverDropsNoWithdrawalOrRecovery` failed before the fix. The third stopped at its first check.
