# Bug 1.11: rejoin and catch-up do not complete on a slow link

A model found it on real processes. At 10 Mbit/s a rejoin of 13 MB had not ended after 138 MB. At 3 Mbit/s a catch-up of 5 MB had not ended after 32 MB.

**Cause.** Each request had 500 ms. Then the member asked again and discarded the late answer, so duplicates filled the link. After 5 s a rejoin started again with nothing.

**Fix.** `deadline.RequestTimer` sets the timeout to 3 times the duration of the last useful response, from 0.5 to 60 s. A late answer counts. A peer whose heartbeats wait
behind its response is not asked again. An attempt's timeout does not run without a reachable peer, and doubles after each stalled attempt. Verified roster links
and public keys carry over, and peers keep their snapshot while the member is reachable. A chunk has 256 KiB instead of 1 MiB.

**Cost.** Until the first response has been timed, each of the 6 peers may send one copy of it. A rejoining member keeps a partial snapshot per source.

**Test.** `TestCatchUpAndRejoinCompleteOnASlowLink` runs both at 0.8 Mbit/s, bounds the bytes received, and failed with a fixed timeout.
`rejoin_never_completes_on_slow_link.py` and `catch_up_collapses_on_slow_link.py` (one peer, all peers) pass, and so do their controls, once each.

**Repair.** A second model then found the same fault in the next phase: at 700 kbit/s, 26 of 26 repairs failed. A round had 1.5 s, and its request was repeated every 250 ms.
`repair.RoundTimer` doubles the timeout once no 4 holders remain that have kept it, so a corrupt helper that can be avoided does not extend it. The request for the parts is then repeated only once.
`TestRepairCompletesOnASlowLink` failed with a fixed timeout. `slow_link_blocks_repair.py` repairs 4 shards in 32 s, with 3 failed attempts; its control passes.

**Not done.** Links with long round trips and loss. A snapshot is not kept across a restart of the rejoining member.
