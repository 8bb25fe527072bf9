# A denied request stopped the fallback to members

A model found it on real processes. An agent reached 3 members and signed through one of them. With one request for a disabled key every 4 s, 153 and 285 of 2,000 valid requests got `no_quorum`.

**Cause.** Any error of a fallback counted as an outage, after which only one fallback may start per request timeout.

**First fix, which was not enough.** A denial, a rate limit or a cancellation leaves the count of successes as it is. The finder's script still had 114 refusals, which looked like the effect of a busy machine.
But a denial needs 4 members and this client reaches 3, so the request for the disabled key ends as `no_quorum`.

**Second fix.** A failure is no outage if another fallback has succeeded while it ran. `overloaded` still resets the count. The script then had 0 refusals in each of 3 runs.

**Cost.** When a real outage begins, the fallbacks stop at the first failure of one that started after the last success, not at the very first failure.

**Tests.** `TestOnlyAnOutageEndsTheFallbacks` fails without the first fix, and `TestFailureBesideASuccessDoesNotEndTheFallbacks` without the second.
