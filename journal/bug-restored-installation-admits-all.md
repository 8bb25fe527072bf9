# A member that is restored to its installation admits an expired one

**Found** by simulator seed 9101314 on 1b93c905: "seat 5 admits itself after a stop beyond the maximum absence". It was not tried on real processes.

**How it showed.** Seat 5 had been stopped for 8.2 s, with a limit of 6.3 s, and its peers refused it. After a power cut of all 7, seat 0 was restored from files whose log was empty.
Its first heartbeat admitted all 7 seats, with evidence that was 12 ms old. It still admitted seat 5 after its own catch-up to index 58. Seat 5 then got from index 9 to 58, and admitted itself, without an order (P4). The status at that moment showed it as expired again.

**Likely cause.** A member with an empty log takes its start for that of the group, and counts every seat as present. `listStartingSeats` adds that evidence before the member has heard any peer, and its catch-up does not remove it.

**Open,** with no fix tried. `TestMemberThatIsRestoredToItsInstallationAdmitsNoExpiredOne` shows the catch-up with a limit of 6 s, and not without the restore. A first form, with `expirySettings` and a restore 2 s instead of 0.5 s after the others had started, did not show it. To try: a member with an empty log admits no peer once a heartbeat has shown a later index.
