# Bug 1.3: an unfinished repair leaks an old share

A model found it on real processes. A corrupt recipient asked 4 helpers for ephemeral keys, and only 3 for parts. Epochs later, a copy of the
fourth helper's memory removed the masks, and gave the private key together with 3 earlier copies.

**Cause.** Only the recipient's next request, or a stop, erased the key. The participant of a refresh or generation had the same mistake:
if the leader went silent after the deal, its seeds stayed until another attempt displaced them.

**Fix.** `Member.Tick` erases a helper's key 4.5 s after its first round, and an exchange's seeds 50 s after the invitation. Both exceed the timeouts of an honest
recipient or leader. A first draft cleared the helper's whole attempt; the fix keeps the last response, so that a repeated request gets the same answer.

**Cost.** Two short loops per tick, and nothing on the signing path. No message or format changes. A later request is refused, and its sender starts again.

**Test.** `TestHelperErasesTheKeyOfAnUnfinishedAttempt` and `TestParticipantErasesTheSeedsOfAnUnfinishedAttempt` failed with the erasure disabled.
`unfinished_repair_leaks_old_share.py` and its control pass, once each.

**Not done.** Only that script and the planted bug `keep-repair-key` cover the call from `Member.Tick`, and only for repairs. The simulator's thief copies neither secret, the other rows of the
table of secrets were not examined, and no second model has tried to break the fix.
