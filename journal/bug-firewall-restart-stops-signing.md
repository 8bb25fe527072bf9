# A restart of a firewall stopped a client for good

A model found it on real processes, also at 6f5d503. A TCP proxy passed HTTP/2 and closed other TLS handshakes, so the agent signed through a member.
After the proxy had been down for 2 s, that agent's signatures got `no_quorum` until its restart, while `GetKey` worked.

**Cause.** The refused dials marked all 7 members as down, and a closed handshake never cleared that. With 7 members down the SDK asks none of them, to spare a restarting group the handshakes.

**Fix.** If all 7 count as down, and 16 handshakes in a row with one of them were closed without a busy alert, the SDK signs through a member. That takes about 3 s.

**Not chosen.** Clearing the mark of each such member. An ordinary TCP proxy also closes the handshakes of a dead node, so with 4 dead nodes the other 3 would coordinate every request in vain.

**Cost.** If a whole group is down for over 3 s behind TCP proxies, its clients act like new ones when it returns, and open HTTP connections too.

**Test.** `TestClientSignsThroughAMemberAfterTheRestartOfAFirewall` fails without the fix. The finder's script passes.

## A firewall that drops the handshakes

A model found by reading that a handshake that timed out marked its member as down too. So 3 s after its first dials, a client behind such a firewall asked no member.
Such a timeout now counts as 16 closed handshakes. A connection attempt that times out does not, because HTTP uses the same port.
A client without connections to a group whose 7 members are paused now opens HTTP connections too. `TestClientSignsThroughAMemberIfOnlyItsHandshakesTimeOut` failed before. No real firewall was tried.
