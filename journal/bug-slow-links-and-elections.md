# Open: very slow links prevent or cause elections

Model testers saw both on real processes, and another model reproduced them in the simulator. No fix was built.

**The only member with all links is not elected.** It led after 5, 9 to 12 and 10 s at round trips of 100, 400 and 520 ms, in 3 runs each, and after 77 s at 700 ms, in one. Until then its peer with one link is not healed.
By reading, a challenger ignores the leader's heartbeats for only 500 ms, and repeats its campaign within 1 s, so later pre-votes find it following again. The election timeouts would have to follow the round trip.
`TestOnlyFullyLinkedMemberIsElectedAtALongRoundTrip` is expected to fail.

**One follower at a round trip of 3 s changes the leader.** At a refresh interval of 20 s, 6 runs of 200 s had 9 or 10 new terms, with `member_omitted`. That member was healed in each.
By reading, the followers replace a leader that omits a live member, and cannot tell that every leader would. Without that rule a corrupt leader could omit it for good.
`TestFollowerWithARoundTripOfThreeSecondsCausesNoElection` is expected to fail.

A follower with 35% packet loss caused no election in 6 runs of 200 s. The simulator loses single messages, where TCP would stall.
