# Delays ran while nobody could cancel (bug 5.4, and the delays of 5.3)

Models that did not write the code found both at 6f5d503. A deletion or recovery whose delay passed during an outage completed at the first tick after it.
After `adopt-state` had undone an acknowledged cancellation, that tick deleted the key or gave it away before anybody could repeat the cancellation.

The cause: a deadline was a date, and a tick compared it with the clocks alone.

The rules of log format 4 are in `groupstate/delay.go`:

- A tick counts for at most the tick period and 3 s. The rest of a gap moves each deadline, but never beyond the whole delay from now. So a jump of the clocks ends no delay either.
- If the clocks return from far ahead, a deadline is cut to the whole delay and the longest lifetime of a request.
- A recovery order marks each pending delay as recent, and the existing rule for late requests starts it again. For this the state stores the delay of each deletion.
- A member that knows an order which the log lacks sends no report while a deadline is due. Otherwise a corrupt leader could end a delay before it logs the order.

Another model reviewed the design first. The design had added the whole gap, and it showed that ticks which are always late would then postpone a delay for good. So only the excess is added.

The tests are `groupstate/delay_test.go` and `scenario/delay_test.go`. All 7 failed without the fix.

The cost: a deletion or recovery completes later by the length of each outage. A simulator seed with a due deletion must run its group for 5 minutes, and takes about 10 s instead of 2.5.

What remains: each outage still counts for up to 33 s. To the group, an outage of the backend looks like an owner who does not object.
Earlier formats did not store a deletion's delay, so one that is pending at the upgrade restarts with the time that it had left then, and at least 5 minutes.

Until 9fe3d9d, 3 corrupt clocks could replay an outage of 5 minutes as 10 punctual ticks beside one honest clock.
Measuring the gap on the latest clock instead would let one clock that jumps back and forth extend each delay without a bound, in ticks of 4 reports.

Another model tried a bound per seat: a tick counted only the time by which 4 reporters' clocks had each advanced since their own last report.
A leader that used the 4 honest members in turn still had 120 s of the outage counted, against the test's limit of 33 s. That gain was not worth a further log rule, so it was not kept.

The fix is a member's rule, because every tick needs an honest report. While a delay is pending and its clock is over 3 s beyond the counted time, a member reports only a monotonic tick period, less 1 s, after it applied the last tick.
In `TestCorruptClocksCountNoOutageTowardADelay`, 25 s of ticks counted 217 s without the rule, and at most 33 s with it.
Corrupt members can still have 33 s counted per 29 s in which the log runs, and so can log a cancellation.
An unconditional wait would delay each new leader's first tick. Counting the elapsed time that the reports state would move every deadline at every tick, by the latency of a commit.
