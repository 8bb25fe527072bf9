# New clients of a saturated group get `no_quorum` (open)

A model found it on real processes. With a healthy group on one core, 132 to 235 of 300 new clients got `no_quorum` for `GetKey`, and 175 to 294 for `EnableKey`. With 50 clients none did.

**Cause.** By reading, a listener sends its busy alert only once it has read the handshake. Until then it looks like a paused member, whose kernel also accepts the connection.

**Failed attempt.** The start of a member's TLS handshake counted as a busy alert too. In one run `GetKey` still had 51 such errors and `EnableKey` 300.
Some of those came from the members themselves, which no longer heard their peers in time.

A second attempt counted a waiting handshake as busy while another member had sent the alert. That passes the test below, and not the real case: of 300 new clients, 86 and 119 got `no_quorum` for `GetKey`,
against 56, and over 280 for `EnableKey` either way. Most had no alert from any member within their timeout. So it was not kept: only the kernel answers such a client, as it does for a paused member.

**Test.** `TestLateHandshakesOfABusyGroupAreNoOutage` is expected to fail.
