# The 30 days of a session certificate

Model testers found both faults at 82e9f125.

## The longest lifetime allowed no clock offset

A client 10 s ahead of the nodes got `permission_denied` for a certificate of 30 days, because each signer applies the limit by its own clock.
A tolerance on the nodes would fix every client, but lengthens the promised 30 days. So the SDKs and `key delegate` end a certificate before that: by 5 minutes.

The agent's `Delegate` first kept the caller's time, because its two calls must give the same statement. It now subtracts those 5 minutes from an expiry within 5 minutes of the limit.
Its second call takes whichever of the two expiries the owner has signed, so another agent can answer it. `TestLongestSessionOfTheAgentAllowsForAClockOffset` failed before.

`TestLongestSessionAllowsForAClockOffset` failed without the fix. `session.test.ts` signs on real nodes with a client that is 120 s ahead.

## A postdated certificate became valid later

An application could have an owner sign a certificate that expires in a year. Signers refused it at first, and accepted it in its last 30 days. The SDKs sign no such certificate, but a passkey does not show what it signs.
A second model reviewed the fix.

| option | verdict |
| --- | --- |
| A signed start time | Useless: the application chooses it too. The same holds for any stateless rule, because every signed field is known in advance. |
| Signers remember refused certificates | Useless: the application need not present it early. |
| A daily beacon, and an expiry within 30 days of its day's end | A certificate could sign for 31 days. |
| An expiry within 30 days of the beacon's start | Signers would refuse the longest certificate of the released SDKs at once. |
| A beacon per 50 minutes, and no signature later than 30 days after its start | **Chosen.** The bound is exact, and such a certificate only ends early. |

A tick of format 6 adds 16 bytes of the log's hash as a beacon, with a time that is not after an honest clock. The record of a key with an owner has its earlier generation XOR the newest beacon, so released SDKs work.
A signer reverses the XOR and searches up to 866 beacons, without a lock or an allocation. It also refuses an expiry beyond 30 days and one period after the next beacon, so a certificate that is postdated by more never signs.
A generation without a beacon counts only with an expiry within 30 days of the first beacon. That keeps the certificates of 82e9f125, and with them those that were postdated to that month.
Beacons are removed by count: by age, one tick with clocks far ahead would end every session.

A signer that lacks the newest beacon denies the request. That is harmless, because 4 members have confirmed the record, and a client needs 4 denials.

**Cost.**

- A stored record serves only sessions that end within 30 days of its reading.
- The agent remembers the generation between the two calls of `Delegate`. With an agent of 82e9f125 or another instance, [at most one beacon](bug-delegate-across-a-beacon.md) may fall between them.
- The core of a snapshot grows by up to 23 KB.

**Tests.** `TestPostdatedCertificateNeverBecomesValid` failed before. `groupstate/sessionbeacon_test.go` also covers the upgrade and wrong clocks, and the files of that name in `scenario` and `client` cover restarts and the agent.

## The fix ended honest certificates early

A certificate of 30 days from the SDK of 82e9f125 stopped signing up to 50 minutes before its expiry, which the documents promise.
A beacon dates a signature only to within its period, so a signer must either end an honest certificate early or accept one that is postdated by as much.

**Fix.** Signers no longer stop 30 days after the beacon's start. The two limits on the expiry stay, so a certificate signs for at most 30 days, and until its expiry. Two models reviewed that.

**What remains.** A certificate that is postdated by up to 100 minutes, or by more after a time without ticks, is refused at first and accepted later. The earlier rule accepted it too, and only ended it sooner.
A beacon in each tick would reduce that to a minute, at 1.4 MB in each snapshot's core. It is a [known issue](../docs/known-issues.md).

**Test.** `TestSessionSignsUntilItsExpiryAndNoLongerThan30Days` now has a certificate of the full 30 days, and failed before.
