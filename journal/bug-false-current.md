# Bug 4.4: a stale or cut-off node reports `current`

Models found it on real processes, three times. A node without a peer, or one that could not fetch, was `current` with `/readyz` 200 while it lacked hundreds of entries.
Members whose shard had 3 holders stayed `repairing` without an alert or a remedy.

**Cause.** A peer's claim of a longer log was dropped after 4 failed fetches or 1 s of silence, and no claim meant no lag.

**Fix.**
- For the status, only 3 voting peers refute a claim, and not even they once 4 peers have claimed more and sent nothing. A node without a peer is `catching_up`.
- `/readyz` needs 4 members with a log.
- `dilmun status`, `fleet wait` and the SDK report a member without a quorum as `catching_up` if a member with a longer log does not reach it.
- A missing shard with fewer than 4 reachable holders has `waiting_for`, a remedy and the alert `shares_unavailable`.

The first design made every member without a quorum `catching_up`. Then an operator could not see that a catch-up from one peer had ended, so a member that has
all that its peers have stays `current` in its own view, and waits for "a quorum".

A reviewing model found that the first version also showed an `unproven` member as `catching_up` after a peer had claimed more and failed. `node replace` would then not have abandoned
that peer's log. Such a member stays `unproven` (`TestUnprovenMemberStaysUnprovenAfterTheClaimOfAFailedPeer`, which failed before).

**Cost.** While fewer than 3 honest peers vote, a corrupt member can make the others report `catching_up`. Signing does not depend on the state.

**Test.** The tests in `scenario/status_test.go`, `TestStaleMembersOfAMinorityAreNotCurrent` and the last step of the node's test failed with their fixes disabled.
`isolated_node_reports_ready.py` and its control pass, once each.
