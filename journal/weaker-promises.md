# Where the documents promised less, or disagreed

A model listed 15 weaker promises and 11 contradictions in the documents of 6f5d503. Another model checked each against the code and the later documents.
"Known issue" means a row of the [known issues](../docs/known-issues.md) at the time of that check. A row that is gone has a file `bug-*.md`.

| weaker promise | verdict |
| --- | --- |
| 1. Rebooted members wait. ECDSA is refused after failed checks. | The wait is a known issue. The refusal needs a faulty member among the only 4. |
| 2. `SignBatch` can take 14 s. | No violation: each input has the timeout of `Sign`, and they take turns. The page says so now. |
| 3. A false `declare-intact`. | Known issue. |
| 4. SSDs and snapshots keep erased keys. P3 omits restarts. | Added as a known issue. P3 is corrected. |
| 5. Expired members are admitted. | The corrupt peer is a known issue. The [reset clock](bug-wrong-clocks.md) is added as one. |
| 6. A repaired member counts as lost until its update key is logged. | No violation: it is `repairing` until then, so its loss has not ended. |
| 7. A corrupt member stops refresh. | Known issue. |
| 8. A replaced member key freezes a seat. | Known issue. |
| 9. Signatures against a change; forged owners. | Known issues. |
| 10. Forks. | Known issues. |
| 11. Orders undo changes. | Known issue. |
| 12. Four intact shares are unusable. | Lost logs, a deletion before an import and a wrong owner are known issues. The [forced replacement](bug-forced-replacement-loses-keys.md) is fixed. |
| 13. An old roster in an order; intervals below 1 hour. | The first is a known issue. The promise is for 4 hours, and holds from 1 hour. |
| 14. Three corrupt signers cause refusals. | Known issue. |
| 15. Retries prolong an overload; clocks in the future. | Retries are load, so the cause has not ended; floods are a known issue. The [clocks](bug-wrong-clocks.md) are added as one. |

| contradiction | correction |
| --- | --- |
| 1. "The one exception" to P2 and P8. | There are others, so the words are removed. |
| 2. Unconditional promises beside open bugs. | The promises stay. "Open violations" refers to all known issues. |
| 3. A shortest interval of 1 hour or 10 s. | They are two promises. P7 concerns each key and member, and holds from 10 s. The threat model's window combines copies of several members, and needs 1 hour. |
| 4. A revoked `admin` reads the status. | It does, and the API page says so. |
| 5. `chown` looks like a restore. | No code detects it. The sentence is removed. |
| 6. A keystore copy "more than 12 minutes old". | Any copy from before the last rotation. |
| 7. Never use `--force`, and use it. | Only where the runbook says so. |
| 8. Seven states or ten. | The schema lists all ten. |
| 9. Each batch input fails by itself. | Nodes and SDKs both give a group's refusal to its inputs that have not started. The schema says so. |
| 10. A deletion takes at most 3 minutes longer. | Its delay does not run during an outage. |
| 11. Two meanings of `no_quorum`. | No 4 members can work together. |

## Statements that became weaker after 6f5d503

A model compared the README, the manual and the schemas of 6f5d503 with those of 5f0d896, word by word.

| statement | result |
| --- | --- |
| P7 holds under failures from an interval of 10 s. | Restored. |
| A creation needs a quorum only in its home group and that of its keys. | Restored. The other groups on its route are a known issue. |
| The first refresh after a deletion erases the shares. | It stays. The postponed erasure is a known issue. |
| Only a corrupt peer passes the log to an expired member. | A [peer with a reset clock](bug-wrong-clocks.md) does too, which is added as a known issue. |
| A later shard file prevents an abandonment. | Not if 4 members have that epoch, because the group then [stayed down](bug-lost-logs-strand-shares.md). The changes that this can undo are a known issue. |
| Each share ends at its shard's next refresh. | Archived shares of a shard that no log has are never refreshed. They stayed on disk before too, and are part of the known issue on lost logs. |

## Contradictions in the documents of 82e9f125

A model listed 14, and another checked each against the code. No promise was reworded.

| contradiction | outcome |
| --- | --- |
| 1. Any 4 sign, but 6 rebooted members wait, and failed checks refuse ECDSA. | The wait stays a known issue: signing without the seventh can answer wrongly. The refusal needs a corrupt member among the only 4, and accepting it would leak a setup's secret. |
| 2. 2 s, or 14 s for `SignBatch`. | Each request has the timeout of `Sign`, and they take turns. The page says so. |
| 3. Unconditional promises beside the limits. | The promises stay. Each of those limits has its [argument](limits-without-a-fix.md) and a test that is expected to fail. |
| 4. Every 4 hours, but a corrupt member stops refresh. | The code gives less. It is an open bug in the known issues. |
| 5. No process holds a key, but an importer does. | The importer has that key before it calls. No server learns it. The README says so beside the imports. |
| 6. No mistake locks a key, but a mistaken owner does. | The code gives less for a creation that no owner signs. Requiring that signature would break every program that creates wallets for offline owners. It stays a known limit. |
| 7. Three corrupt members cannot stop signing, but cause refusals. | The code gives less. It is an open bug in the known issues. |
| 8. No refusal 2 s after an overload, but the measurements have some. | The code gives less. The known issues on floods and reconnecting clients are open. |
| 9. `refresh_overdue` at 3 h 22 min, or at 4 h. | The first is the node's alert, and the second the Prometheus rule. The runbook names both. |
| 10. A topology of 3 or of 8 MiB. | The second is the size of a file, which may be UTF-16. The SDK's page says so. |
| 11. The outcome `unknown` is always retryable. | The code was wrong, and now decides by the error's code in both SDKs. |
| 12. `new_owner_signatures` in creations. | The schema's comment was wrong. |
| 13. `CompareBranch` needs a credential. | The page was wrong. |
| 14. A label holds for every credential. | Within its namespace, as the page and the schema now say. |
