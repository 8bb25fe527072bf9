# A corrupt member could have an owner's change rejected

This was listed as a limit. A model that reviewed the design saw that creations and two other operations already had the fix.

**Cause.** A credential that signs only the statement does not cover the owners' signatures. A member removed them from a copy, the log rejected that, and a rejection holds for every copy.

**Fix.** From format 6, such a denial decides nothing unless the credential has signed those signatures. `TestCopyWithoutTheOwnersSignatureVoidsNoChangeOfOwner` shows the fault under format 5, and the fix under format 6.

A missing role for a first owner depends on no signature, and is still rejected. The first version missed that, and two tests on real processes caught it.

**Cost.** That `permission_denied` has the outcome `unknown`. The review had expected no change for the SDKs. But they cover the signatures only if there are any, so their change without any owner gets that outcome too. It looks exactly like a stripped copy.
