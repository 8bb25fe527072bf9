# Attempts waited for nonces that nobody had requested

A model tester found it by reading aed8653c. No release has it.

**How it showed.** In a simulated group with a round trip of 16 ms, 40 new clients each sent 3 to 12 requests for a missing key, and then a valid one. That one took up to 590 ms, and over 100 ms for 3 clients. With 82e9f125 it took at most 27 ms.
It did not show on real processes, with a disabled key, 4 or 7 members, and no delay or a relay of 16 ms. The reason is not known.

**Cause.** The first waiter of a pool requests 7 nonces, so those at the positions 2 to 6 requested none. They also did so after the first had requested only 3, or after its nonces had arrived and the queue had advanced.
They then depended on the nonces that replies bring back. A denial or a refusal brings none, so they waited for the failover timeout.

**Fix.** The pool counts the waiters that the first request still covers. The valid request now takes at most 38 ms: one round trip each for a credit, the nonces and the signature.

**Cost.** Up to 5 more small messages per signer in a burst. On 10 further seeds each, `400-kill` and `20-partition` passed 20 times with the fix, and 19 times without it.

**Test.** `TestRequestAfterDeniedOnesWaitsOneRoundTripForNonces`, which failed with 205 ms.
