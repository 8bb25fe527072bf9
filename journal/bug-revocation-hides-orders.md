# Bug 5.7: one operator makes clients skip topology versions

A model found it by reading. Each revocation by one operator adds 1 to the version. A client to which a corrupt node alone showed such a document ignored approved orders up to that version.

**Fix.** A client takes a document with a later approved version, whatever its own version. Responses carry only one number, so it fetches once from each node that reports one above its approved version.

**Cost.** After such a revocation, and until the next order, a client fetches the topology once from each node that it uses. Released SDKs keep comparing one number.

**Tests.** `TestRevocationByOneOperatorHidesNoApprovedOrderFromAClient` failed before the fix. `TestVersionThatRevocationsMayHideIsFetchedOnce` is new.

A reviewing model also noted that anybody could pad a document's unsigned part to the size limit, so that no revocation fitted.
Adding one now drops the signatures that no check reads. `TestPaddedEnvelopeBlocksNoRevocation` failed before that.

With a corrupt leader, such a revocation also gave the log the version of a waiting order, which was then never logged. The members now merge the revocation into that order, which raises its version.
`TestRevocationByOneOperatorHidesNoApprovedOrderFromTheLog` failed before that.

**Released SDKs and resolutions.** A revocation that does not apply to the order, such as that of a credential whose addition a resolution discards, still kept the order out of the log.
A reviewing model proposed the fix for this and for released SDKs: an order skips every version that revocations can give its base or a discarded document. No log rule changes.
Versions now grow by the number of credentials. Approvers also accept the earlier number, so that waiting proposals stay valid.
`TestRevocationHidesNoApprovedOrderFromAReleasedSDK` and `TestRevocationOfADiscardedCredentialHidesNoResolutionFromTheLog` failed before that.
