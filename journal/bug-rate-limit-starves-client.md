# A client above its rate limit got almost nothing (bug 4.8)

A model that did not write the code found that a client which asked for 5 times its limit of 100 per second got 6 per second, and that `FindKey` then took 14 s.

A signature needs a token on 4 signers at once. Each token went to an attempt that other signers refused. After 4 signers have answered two requests within 2 s with `rate_limited`, the client
now refuses that credential's new requests of the scheme itself for 100 ms, so that the buckets refill together. The pause doubles up to 1 s while it yields no signature.
`FindKey` waited like a change, and is now a read.

`TestFlowPausesAfterARateLimit` and `TestLookupFailsLikeARead` failed before the fix. The cost is that a request in a pause is refused although a token may exist.
A first version paused after every denial, and so hid the next request's error in `TestSignersCheckEveryRequestOfAClient`.
Several clients of one credential do not pause together, and that case was not run.
