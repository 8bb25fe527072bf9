# Bug 3.1: `credential add` authorizes a leaked key again

A model found it on real processes. After `credential revoke --operator-key`, the same `credential add` took the key from its old
output directory, and the leaked copy signed again. The approvers saw an ordinary addition.

**Cause.** The command reused a directory unless the manifest listed the credential as revoked. A revocation by one operator never
reaches that list, and a restored manifest lacks later entries.

**Fix.** The command no longer needs evidence of a revocation, but evidence that there was none: the credential is in the reconciled
topology, or the directory's proposal adds this key and no order was approved since its base.
A first version also refused the repetition of a discarded order, which `TestRestoredOperatorDirectoryUndoesNoOrder` showed; the manifest now lists those keys until it learns of another copy's order.
Recording each credential that disappears
was rejected, because a backup from before the addition never sees it.

A model then found the same for a proposal that another had replaced; those keys are listed too, and the test covers it.

**Cost.** After another copy's order, a `credential add` that never took effect needs a new directory. `--public-key` still authorizes any key.

**Test.** `TestCredentialAddNeverReusesARevokedKey` failed without the fix. It also restores a backup that still has the proposal.
`credential_add_restores_revoked_key.py` and its control pass, once each.
