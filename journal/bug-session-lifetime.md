# The 30 days of a session certificate

Model testers found both faults at 82e9f125.

## The longest lifetime allowed no clock offset

A client 10 s ahead of the nodes got `permission_denied` for a certificate of 30 days, because each signer applies the limit by its own clock.
A tolerance on the nodes would fix every client, but lengthens the promised 30 days. So the SDKs and `key delegate` end a certificate at least 150 s before that, the margin that requests have.

The agent's `Delegate` keeps the caller's absolute time, because its two calls must give the same statement. Its caller leaves the margin.

`TestLongestSessionAllowsForAClockOffset` failed without the fix. `session.test.ts` signs on real nodes with a client that is 120 s ahead.

## A postdated certificate becomes valid later (open)

An application can have an owner sign a certificate that expires in a year. Signers refuse it at first, and accept it in its last 30 days. The SDKs sign no such certificate, but a passkey does not show what it signs.

| option | verdict |
| --- | --- |
| A signed start time | Useless: the application chooses it too. The same holds for any stateless rule, because every signed field is known in advance. |
| Signers remember refused certificates | Useless: the application need not present it early. |
| A beacon in the generation | It would work, and is not built. |

The beacon: the log keeps one unpredictable value per day, for 31 days. A record's `session_generation` is the hash of the key's generation and the newest beacon, still 16 opaque bytes, so released SDKs work.
A signer finds the day whose beacon matches, and requires an expiry within 30 days of that day's end. A plain generation counts only with an expiry within 30 days of the upgrade, which keeps existing certificates.
It needs a log rule, rules for snapshots and recovery orders, and an answer to a new day between the agent's two calls. A certificate could still start one day late.

`TestPostdatedCertificateNeverBecomesValid` is expected to fail.
