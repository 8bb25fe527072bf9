# A denied request stopped the fallback to members

A model found it on real processes. An agent reached 3 members and signed through one of them. With one request for a disabled key every 4 s, 153 and 285 of 2,000 valid requests got `no_quorum`.

**Cause.** Any error of a fallback counted as an outage, after which only one fallback may start per request timeout.

**First fix, which was not enough.** A denial, a rate limit or a cancellation leaves the count of successes as it is. The finder's script still had 114 refusals, which looked like the effect of a busy machine.
But a denial needs 4 members and this client reaches 3, so the request for the disabled key ends as `no_quorum`.

**Second fix.** A failure is no outage if another fallback has succeeded while it ran. `overloaded` still resets the count. The script then had 0 refusals in each of 3 runs.

**Cost.** When a real outage begins, the fallbacks stop at the first failure of one that started after the last success, not at the very first failure.

**Tests.** `TestOnlyAnOutageEndsTheFallbacks` fails without the first fix, and `TestFailureBesideASuccessDoesNotEndTheFallbacks` without the second.

## The second fix was not enough either

A model found this with the same 3 members. With 1 request per second for a disabled key, 4 of 8 valid requests at 0.4 per second got `no_quorum`. With 20 per second, 89 and 119 of about 198 did.

**Cause.** The denied request held its fallback until its timeout, although each member had answered at once. It took the only trial, and unless a valid request succeeded meanwhile, its `no_quorum` reset the count.

**Third fix.** The first denial by a member ends the fallback as a success. The call itself still needs 4 denials. `internal` is no denial. Both loads then had 0 refusals, of 8 and 196, in one run each.

**Cost.** A denial that needs no quorum, such as that of a revoked credential, or a corrupt member's, lets one more fallback start during a real outage, until the next failure resets the count.

**Test.** `TestDenialEndsAFallbackBeforeItsTimeout` covers the budget. Only the runs on real processes cover the SDK's call of it.
