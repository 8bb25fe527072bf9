# Bug 5.6: acknowledgements that do not hold

A model found it by reading. The simulator shows it; it needs corrupt members, so no script does.

**Cause.** A member compared only the index in a peer's heartbeat, so members of another branch acknowledged a change that they never had.
And a reply left at 4 acknowledgements, so one corrupt acknowledger and 3 slower members could still sign against it.

**Fix.** An acknowledgement counts only if the peer's certified hash is on this log. One that is ahead of the log is kept until the log reaches it.
A disabling, a deletion, a change of owner and a cancellation wait for every reachable member, for at most 500 ms after the fourth acknowledgement.
The plan was 2 s. A reviewing model noted that the released SDKs give up after 1.75 s, so one slow member would have failed each such change.

Branches that met also exchanged 35,000 Raft messages per second in the simulator, without end. A member now drops those of a peer whose certified hash contradicts its own.

**Cost.** Beside a reachable member that lags, each member's answer to such a change takes 500 ms longer. No format changes.

**Test.** `TestMembersOfAnotherBranchAcknowledgeNoChange` and `TestBranchesThatMeetExchangeFewRaftMessages` failed before. `TestRestrictionWaitsBrieflyForEveryReachableMember` measures the wait.

**Open.** With 3 members unreachable, 4 still acknowledge, as promised. Tolerating f corrupt members would need 4 + f acknowledgements.
`TestCorruptAcknowledgerCannotSignAgainstAChange` is expected to fail. A revocation is still confirmed at 4 receipts.

Another model checked that argument, and it holds. The corrupt member and the 3 stale ones see what they would see if the other 3 were down and nothing had changed, when P6 requires a signature.
A lease does not help, because the corrupt member renews it. A revocation needs no further wait: `PushTopology` already awaits each node's answer or timeout before it counts the receipts.
