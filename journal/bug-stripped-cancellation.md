# Bug 5.5: a corrupt member has an owner's change rejected

A model found it by reading. A member removes `owner_signature` from a change and passes that copy to the leader first. The log rejects it, and with it the owner's own copy.
If that is repeated for each `CancelRecovery`, the recovery takes the key.

**Cause.** A rejection holds for every copy of a statement, but depended on a field that the credential does not sign.

**Fix, in part.** From format 4 the log does not decide a `CancelRecovery` whose owner's signature fails. A member answers `permission_denied` from its state, after a [read barrier](bug-unconfirmed-refusals.md).

**Cost.** That refusal has the outcome `unknown`. The request can take effect only if its signer becomes an owner before it expires.

**Test.** `TestCopyWithoutTheOwnersSignatureVoidsNoCancellation` failed before.

**The other changes.** The refusal of `SetOwner`, `StartRecovery` and `ScheduleDeletion` must stay final: otherwise a refused change of owner could apply once the owner has changed.
So the SDKs now make the credential's one signature over the owners' signatures too, and an altered copy is not authentic. Only entries of format 4 accept that form.
If 4 members answer `unauthenticated`, as earlier releases do, the SDK repeats the change with the plain signature. A node verifies such a request twice.
`TestCredentialSignsTheOwnerSignaturesUnlessFourMembersRefuseThat` failed without the SDK's part, and `TestCopyWithOtherOwnerSignaturesVoidsNoChange` covers the log.

**Open** for clients that sign only the statement; `TestCopyWithoutTheOwnersSignatureVoidsNoChangeOfOwner` is expected to fail. Two designs for them were dropped:

- A rejection that holds only for copies that fail the check. A reviewing model refuted it: a would-be owner can add its own signature to a copy that 4 members have attested as rejected.
- No decision on any failed owner check. Released clients would lose the final outcome in plain use, to gain only against a corrupt member.
