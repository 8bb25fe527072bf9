# A failed `key refresh` named no seat

A model found it as a tester, on real processes of which none reached all others. 3 of 4 failed calls ended after 35 s with "did not confirm the request in time",
or with `no_quorum` and "7 of its 7 members are reachable". S6 promises the name of the missing seat.

**Cause.** The first guess was that the members that the SDK asks later time out after its 35 s. A trace showed that all 7 had named the seat after 30 to 32 s.
The SDK repeated the request at each, and counted a member as usable again once that attempt was late. It [returned the members' error](bug-slow-fourth-member.md#the-members-timeout)
only if fewer than 4 were usable at once, which depended on the timing. In one trace, a repetition's "context deadline exceeded" replaced that error.

**Fix.** The SDK keeps the first `unavailable` of an attempt that lasted 30 s, and returns it in place of its own timeout or a `no_quorum`. This applies to every change.

**Cost.** A quorum that is lost in the call's last 5 s now gives `unavailable`, not `no_quorum`. Both are retryable.
One member decides the message, even one whose connection broke after 30 s. A second model read the change.

**Test.** All 4 cases of `TestRepeatedAttemptsDoNotHideTheTimeoutOfTheMembers` fail without the fix. With it, the tester's script named the seat in 3 of 3 failed calls.
