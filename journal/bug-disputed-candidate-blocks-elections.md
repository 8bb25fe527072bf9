# A candidate with disputed votes blocked every election

A model found this on real processes, also at 6f5d503. Four members were intact and fully linked, but had no leader after 60 s, and no alert.
A fifth member reached two of them and a sixth, which had restarted and reached nobody else. The leader failed with an entry on the fifth and on one of the four.

The fifth won each pre-vote, but its voters disagreed on the sixth's boot ID, so it never counted their votes. It campaigned again every 0.5 to 1 s.
Each vote restarted a voter's timer of 1 to 2 s, so the only member that could win never campaigned.

From its second disputed campaign since the last leader, a candidate now waits 2 to 4 s. No safety rule changes. A second model reviewed the design,
and refuted a first one that counted only consecutive terms: two such candidates could have taken turns.

`TestCandidateWithDisputedVotesBlocksNoElection` failed at 13 of 24 offsets before the fix, and at none after it; it keeps the first 4. The tester's script had a leader within 4.6 s in 8 of 8 trials.

If the disputed candidate is the only one that can win, its election takes up to 3 s longer once the boot IDs agree.
