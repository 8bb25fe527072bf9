# An idle group that could not sign answered `overloaded` (bug 4.9)

Models that did not write the code found two cases on real processes. The scripts of both pass now.

- **No links between the members.** The refusal counted members that answer probes. It now also needs a set in which no signer has reported another as silent within the last timeout.
  A peer that is only slow does not count, and a signature clears its set's links. `TestIdleGroupWithoutPeerLinksAnswersNoQuorum` failed before.
- **Three holders of a shard.** The member's `no_quorum` was due at the caller's own deadline, so the caller guessed. A node now ends a signature up to 100 ms before that deadline.
  `TestIdleGroupWithThreeHoldersAnswersNoQuorum` failed before.

The opposite error, `no_quorum` from a client that was itself stalled, was not reproduced. A coordinator whose timer is 300 ms late no longer counts that time as the members' silence; no test shows it.

**Cost.** A caller's timeout below 1.82 s leaves the node up to 100 ms less.

**A regression of this fix,** which `TestForcedReplacementIsRepairedWhenTheOtherMembersReturn` showed now and then. A member that the client asked late now also answered in time, but had not waited long enough to count a peer as silent, and its `overloaded` came last.
In the second half of its timeout, the client now prefers another member's `no_quorum`. On real processes, 9 of 14 runs gave `overloaded` before, and none of 14 after. `TestMemberThatWasAskedLateTurnsNoOutageIntoOverload` failed without the change.

**An overloaded group answered `no_quorum`.** A model found it on real processes while it checked another fix: with 4 members up and refreshes running, up to 1,105 of about 6,000 refusals in 4 s had that code.
One declined attempt left its request with 4 missing members, which counted as an outage for every waiting request and cut the credits to 1. Declines now count once a request has tried again and waited 300 ms; silence counts as before.
`TestOneDeclineTurnsNoOverloadIntoAnOutage` failed before. The same load then gave no `no_quorum` in 6 runs, and the SDK of 6f5d503 gave it in 3 of 6.
