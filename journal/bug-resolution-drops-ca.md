# A resolution drops the CA of running nodes

A model found it on real processes, with two copies of the operator directory. A group had installed the certificates of an unconfirmed `replace-ca`, and stopped signing when a resolution discarded that order.
If no node had the order, the manifest kept its CA as the issuer, and every `node install` failed.

**Cause.** The resolution took the CAs only from the order that it kept.

**Fix.** It also trusts the CAs that the discarded document lists before one that both have. The kept side cannot have retired those, as it could with a plain union.
They become the issuer unless the kept side has added one too, so that a later `retire-ca` retires the CA that the operators replaced.

**Cost.** The other directory lacks that CA's key, and needs `replace-ca` before it issues a certificate. By reading, the CA is still dropped if either side has also retired every common one.

**Test.** `TestResolutionKeepsADiscardedAuthorityButNoRetiredOne` failed without the fix. Both cases of the finder's script passed once each.
