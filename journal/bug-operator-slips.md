# Bug 3.10: an overwritten manifest, a killed `node init`, and a false alert

Models found all three on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `operator approve --out` overwrote `manifest.json` or the proposal. | It protected only private keys. | It overwrites only an approval or an empty file. | `TestApprovalOverwritesOnlyAnApproval` |
| After a kill, `node init` failed with "file already exists". | The keystore is written before the request. | A marker shows that the keystore is this command's, and a repetition uses its key. Removing the keystore was rejected, because a live node can lack its request. | `TestInitNodeCanBeRepeatedAfterEachInterruption` |
| A node that was declared lost raised `member_superseded` on all 7, and the status advised starting it. | Such a node reports `frozen`, and the alert counted every `frozen` seat. | The alert omits a seat that is declared lost, unless the log has frozen it. The remedy names the declaration. | `TestSubmitRefusesAnOrderAgainstANodeThatHasReturned` |

Each test failed with its fix disabled. The two scripts and their controls passed once each. The fixes have no cost.
The state keeps the name `frozen`, because released clients know no other. An `init` that a release left incomplete has no marker, and still needs `--replace`.
