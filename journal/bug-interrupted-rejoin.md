# Bug 1.1: an interrupted rejoin truncates the retained log

A model found it on real processes. A member that was cut off for 7 s during its rejoin became `current` with part of the retained log.
After two such rejoins and 3 lost disks, no disk had the records that two absent members needed, and the keys were lost.

**Cause.** A timeout during the download of the retained log counted as completion, and nothing fetched the rest.

**Fix.** An attempt now fetches only what a replica needs, and no timeout completes it. The running member fetches the retained log (`rejoin.Backfill`) whenever
its log starts after the group's compaction index. Its progress is in the log store, so it survives restarts and also completes the logs that 6f5d503 truncated.
Meanwhile the member votes and signs, but is `catching_up`, so a replacement does not count it as a holder.

A first draft waited for as long as any peer claimed the entries. A reviewing model noted that one false claim would then last for good. The member now
stops waiting if no page has arrived for 30 s and 3 voting peers lack the entries too, which takes a false claim or more than 3 failures. It keeps asking, and raises `retained_log_incomplete`.

**Other timeouts.** We read the list of the control plane's timeouts and retry limits. Those of exchanges, repairs, reports, requests and the share check end in a failure, or continue with a quorum.
Two more had this mistake in the status: 4 failed fetches, or 1 s of silence, voided a peer's claim of a longer log ([bug 4.4](bug-false-current.md)). They still do so for signing and repair, where
each signer checks its own state and a false claim must not stop the member. A certificate of 4 is still accepted after 2 s without an answer to a check; that is the known limit of forks.

**Cost.** A rejoined member is `current` no sooner than before. No message changes.

**Test.** `TestInterruptedRejoinFetchesTheWholeRetainedLog` and `TestFalseClaimOfRetainedEntriesRaisesAnAlertAndBlocksNoMember` failed with their fixes disabled.
`interrupted_rejoin_truncates_retained_log.py` (outage, pause) and `interrupted_rejoin_drops_retained_log.py` pass, and so do their controls, once each.

**Not done.** The truncated log in the test comes from this code; none that 6f5d503 truncated was upgraded.
